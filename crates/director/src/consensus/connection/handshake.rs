//! Challenge-response proof that both ends hold the group key, which is never sent.
//!
//! Each end also states when its group was restored, under a key that its predecessors have too.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use anyhow::Context;
use ring::hmac;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::group::GroupFile;

pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct GroupKey {
    proof_key: hmac::Key,
    /// Derived from the TLS key, which a restore keeps.
    restore_time_key: hmac::Key,
    /// 0 in an operator command, and until the group has formed.
    own_restore_time: Arc<AtomicI64>,
    latest_peer_restore_time: Arc<AtomicI64>,
}

/// Part of each proof, so that a proof cannot be reflected to its sender.
#[derive(Clone, Copy)]
pub(super) enum Role {
    Initiator,
    Responder,
}

impl GroupKey {
    pub fn new(group: &GroupFile) -> Self {
        let tls_key = &group.tls.get_private_key().0;
        Self {
            proof_key: hmac::Key::new(hmac::HMAC_SHA256, group.group_key.0.as_bytes()),
            restore_time_key: hmac::Key::new(
                hmac::HMAC_SHA256,
                format!("restore time {tls_key}").as_bytes(),
            ),
            own_restore_time: Arc::default(),
            latest_peer_restore_time: Arc::default(),
        }
    }

    /// Call it once the group has formed.
    pub fn announce_restore_time(&self, restored_at_us: i64) {
        self.own_restore_time.store(restored_at_us, Ordering::Relaxed);
    }

    /// Returns when the latest group that has connected to this replica was restored.
    pub fn get_peer_restore_time(&self) -> i64 {
        self.latest_peer_restore_time.load(Ordering::Relaxed)
    }

    pub(super) async fn authenticate_peer(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        role: Role,
    ) -> anyhow::Result<()> {
        let own_nonce: [u8; 32] = rand::random();
        let peer_nonce = exchange_values(stream, &own_nonce).await?;
        let (peer_role, nonces) = match role {
            Role::Initiator => (Role::Responder, [own_nonce, peer_nonce]),
            Role::Responder => (Role::Initiator, [peer_nonce, own_nonce]),
        };
        let create_transcript = |role: Role| [&[role as u8], nonces.as_flattened()].concat();
        let own_proof = hmac::sign(&self.proof_key, &create_transcript(role));
        let own_time = self.own_restore_time.load(Ordering::Relaxed).to_be_bytes();
        let create_statement = |role, time: &[u8]| [&create_transcript(role), time].concat();
        let own_tag = hmac::sign(&self.restore_time_key, &create_statement(role, &own_time));
        let own_values = [own_proof.as_ref(), own_tag.as_ref(), &own_time].concat();
        let peer_values: [u8; 72] = exchange_values(stream, &own_values).await?;
        let (peer_proof, peer_tag, peer_time) =
            (&peer_values[..32], &peer_values[32..64], &peer_values[64..]);
        let statement = create_statement(peer_role, peer_time);
        if hmac::verify(&self.restore_time_key, &statement, peer_tag).is_ok() {
            let restored_at_us = i64::from_be_bytes(peer_time.try_into()?);
            self.latest_peer_restore_time.fetch_max(restored_at_us, Ordering::Relaxed);
        }
        let verification = hmac::verify(&self.proof_key, &create_transcript(peer_role), peer_proof);
        verification.ok().context("the peer has a different group key")
    }
}

async fn exchange_values<const LENGTH: usize>(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    own_value: &[u8],
) -> anyhow::Result<[u8; LENGTH]> {
    stream.write_all(own_value).await?;
    stream.flush().await?;
    let mut peer_value = [0; LENGTH];
    stream.read_exact(&mut peer_value).await.context("the peer ended the handshake")?;
    Ok(peer_value)
}
