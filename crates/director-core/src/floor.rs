//! The decisions of the start-up floor, which the Raft driver and the simulator share.
//!
//! A restarted replica assumes that its disk was rolled back. Its floor bounds all that it may have
//! granted or acknowledged before. `journal/startup-floor.md` has the protocol and the argument.

use std::collections::{BTreeMap, BTreeSet};

/// What a polled replica has stored.
pub struct StorageSummary<Vote, LogId> {
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    pub is_voter: bool,
}

pub struct Floor<Vote, LogId> {
    pub vote: Option<Vote>,
    pub log_id: Option<LogId>,
}

/// The progress of one start of a replica.
pub struct FloorState<Address, LogId> {
    /// `None` before the floor is known and after the log has reached it.
    pub log_id: Option<LogId>,
    /// The voters that did not answer the last poll.
    pub missing_addresses: BTreeSet<Address>,
    /// The voters that were missing when an operator stated that this disk was not rolled back.
    waived_addresses: BTreeSet<Address>,
}

impl<Address, LogId> Default for FloorState<Address, LogId> {
    fn default() -> Self {
        Self { log_id: None, missing_addresses: BTreeSet::new(), waived_addresses: BTreeSet::new() }
    }
}

impl<Address: Ord, LogId: Copy + Ord> FloorState<Address, LogId> {
    /// Returns the floor of a group without a leader, or `None` unless `summaries` covers each of
    /// `voter_addresses` that is not waived.
    pub fn compute_floor<Vote: Copy + PartialOrd>(
        &mut self,
        voter_addresses: impl IntoIterator<Item = Address>,
        summaries: &BTreeMap<Address, StorageSummary<Vote, LogId>>,
    ) -> Option<Floor<Vote, LogId>> {
        self.missing_addresses = (voter_addresses.into_iter())
            .filter(|address| !summaries.contains_key(address))
            .filter(|address| !self.waived_addresses.contains(address))
            .collect();
        self.missing_addresses.is_empty().then(|| Floor {
            vote: (summaries.values().map(|summary| summary.vote))
                .fold(None, |max, vote| if vote > max { vote } else { max }),
            // A learner cannot campaign, so no leader would reach an entry that only it holds.
            log_id: (summaries.values().filter(|summary| summary.is_voter))
                .filter_map(|summary| summary.last_log_id)
                .max(),
        })
    }

    /// A polled floor can be an uncommitted entry whose only copy is then lost. No candidate would
    /// ever reach it, so the `log_id` of a later complete poll may lower it, as a restart would.
    pub fn lower_floor(&mut self, log_id: Option<LogId>) {
        self.log_id = self.log_id.min(log_id);
    }

    /// Fails with the floor if a candidate with `last_log_id` may lack an entry that this replica
    /// acknowledged.
    pub fn check_candidate(&self, last_log_id: Option<LogId>) -> Result<(), LogId> {
        self.log_id.filter(|floor| last_log_id < Some(*floor)).map_or(Ok(()), Err)
    }

    /// Lets later polls succeed without the voters that are missing now.
    pub fn waive_missing_voters(&mut self) {
        self.waived_addresses.append(&mut self.missing_addresses);
    }
}
