//! The hash of the insertions that an edit log retains, at a cost that follows its changes.

use std::collections::{BTreeMap, BTreeSet};

use ring::digest::{Context, SHA256};

use super::change_codec::pack_changes;
use super::page::EditChange;

const VERSIONS_PER_BLOCK: u64 = 128;

/// A hash tree of two levels.
#[derive(Default)]
pub struct LogDigest {
    /// Has no entry for a block without insertions.
    block_hashes: BTreeMap<u64, [u8; 32]>,
    changed_blocks: BTreeSet<u64>,
}

impl LogDigest {
    /// Records that the change with `version` was added or deleted.
    pub fn record_change(&mut self, version: u64) {
        self.changed_blocks.insert(version / VERSIONS_PER_BLOCK);
    }

    pub fn compute_hash(&mut self, changes: &BTreeMap<u64, EditChange>) -> [u8; 32] {
        while let Some(block) = self.changed_blocks.pop_first() {
            let first_version = block * VERSIONS_PER_BLOCK;
            let entries = changes.range(first_version..=first_version + (VERSIONS_PER_BLOCK - 1));
            let insertions =
                pack_changes(entries.filter(|(_, it)| matches!(it, EditChange::Insert(_))));
            if insertions.is_empty() {
                self.block_hashes.remove(&block);
            } else {
                let bytes = crate::message::append_postcard(Vec::new(), &insertions);
                self.block_hashes.insert(block, hash_parts([&bytes[..]]));
            }
        }
        hash_parts(self.block_hashes.values().map(|hash| &hash[..]))
    }
}

fn hash_parts<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> [u8; 32] {
    let mut context = Context::new(&SHA256);
    parts.into_iter().for_each(|part| context.update(part));
    *context.finish().as_ref().first_chunk().expect("SHA-256 has 32 bytes")
}
