//! Compares the hash of the administrator's token in the replicas' group files.
//!
//! A group file returns with its machine's disk image, and may then hold a token that was replaced.

use super::membership::is_majority;
use super::replica::Consensus;
use super::types::{ReplicaId, ReplicatedState};

impl<S: ReplicatedState> Consensus<S> {
    pub(super) fn observe_token_hash(&self, peer: ReplicaId, token_hash: [u8; 32]) {
        let is_equal = token_hash == self.inner.config.token_hash;
        if self.inner.token_agreements.lock().insert(peer, is_equal) != Some(is_equal) && !is_equal
        {
            tracing::warn!(replica_id = %peer, "a group file has another administrator_token_sha256");
        }
    }

    /// Returns whether a voter has another token, and no majority is known to have this replica's.
    pub(crate) fn is_token_disputed(&self) -> bool {
        let agreements = self.inner.token_agreements.lock().clone();
        if agreements.values().all(|is_equal| *is_equal) {
            return false;
        }
        let membership = self.get_membership();
        let get_agreement =
            |id| (id == self.replica_id()).then_some(true).or(agreements.get(&id).copied());
        membership.voter_ids().any(|id| get_agreement(id) == Some(false))
            && !is_majority(membership.voter_ids(), |id| get_agreement(id) == Some(true))
    }
}
