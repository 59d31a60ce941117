//! The message that carries a part of an edit log.

use serde::{Deserialize, Serialize};
use trackmesh_protocol::edit::AppliedEdit;
use trackmesh_protocol::ids::{EditId, Incarnation, TrackId};
use trackmesh_protocol::keys::Signature;
use trackmesh_protocol::time::SessionTimestamp;

/// The changes that a log retains from `base_version`, exclusive, to the last one listed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EditPage {
    pub track: TrackId,
    pub incarnation: Incarnation,
    pub head: LogHead,
    pub base_version: u64,
    /// Each with its version, in increasing order. Never empty.
    #[serde(with = "super::change_codec")]
    pub changes: Vec<(u64, EditChange)>,
}

/// Describes a whole log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogHead {
    /// Counts the changes.
    pub version: u64,
    /// The hash of the insertions that were not removed.
    pub digest: [u8; 32],
    /// Removed edits may have applied to earlier timestamps.
    pub min_timestamp: SessionTimestamp,
    /// The publisher's, over `encode_signed_fields`.
    pub signature: Signature,
}

impl LogHead {
    pub fn encode_signed_fields(&self, track: TrackId, incarnation: Incarnation) -> Vec<u8> {
        let fields = (track, incarnation, self.version, self.digest, self.min_timestamp);
        crate::message::append_postcard(Vec::new(), &fields)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum EditChange {
    Insert(AppliedEdit),
    Remove(EditId),
}

impl EditPage {
    pub fn get_last_version(&self) -> u64 {
        self.changes.last().map_or(self.base_version, |(version, _)| *version)
    }

    pub fn is_well_formed(&self) -> bool {
        let versions = self.changes.iter().map(|(version, _)| *version);
        !self.changes.is_empty()
            && std::iter::once(self.base_version).chain(versions).is_sorted_by(|a, b| a < b)
            && self.get_last_version() <= self.head.version
    }
}
