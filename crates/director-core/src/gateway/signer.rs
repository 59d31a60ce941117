//! Signs what a host may later present as evidence that the directors have lost state or time.

use ring::hmac;
use serde::{Deserialize, Serialize};
use trackmesh_protocol::codec::encode_wire;
use trackmesh_protocol::control::{Checkpoint, ClockReading};
use trackmesh_protocol::keys::Secret;
use trackmesh_protocol::time::SessionTimestamp;

use crate::HostCredentials;

/// The HMAC key of a group, or one derived from it for a host.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointSigner([u8; 32]);

impl std::fmt::Debug for CheckpointSigner {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("CheckpointSigner(redacted)")
    }
}

impl CheckpointSigner {
    /// `group_secret` must be the same after a restore.
    pub fn new(group_secret: &Secret) -> Self {
        Self(Self(group_secret.compute_hash().0).compute_tag(&"trackmesh checkpoint key 1"))
    }

    pub(crate) fn derive_host_signer(&self, credentials: &HostCredentials) -> Self {
        Self(self.compute_tag(credentials))
    }

    pub fn sign_checkpoint(&self, checkpoint: &Checkpoint) -> u64 {
        let Checkpoint { incarnation, revision, manifest_version, timestamp, .. } = checkpoint;
        let fields =
            (incarnation, revision, manifest_version, timestamp, checkpoint.proof.start_id);
        u64::from_le_bytes(self.compute_tag(&fields))
    }

    pub(crate) fn sign_timestamp(&self, timestamp: SessionTimestamp) -> u64 {
        u64::from_le_bytes(self.compute_tag(&timestamp))
    }

    /// Returns `checkpoint` if it is authentic, without its clock reading unless that is too.
    pub(crate) fn verify_checkpoint(&self, mut checkpoint: Checkpoint) -> Option<Checkpoint> {
        let ClockReading { timestamp, signature } = checkpoint.clock_reading;
        if signature != self.sign_timestamp(timestamp) {
            checkpoint.clock_reading = ClockReading::default();
        }
        (checkpoint.proof.signature == self.sign_checkpoint(&checkpoint)).then_some(checkpoint)
    }

    fn compute_tag<const LENGTH: usize>(&self, message: &impl Serialize) -> [u8; LENGTH] {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), &encode_wire(message));
        *tag.as_ref().first_chunk().expect("SHA-256 has 32 bytes")
    }
}
