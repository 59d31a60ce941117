//! Shows the leader the state that its uncommitted entries will produce.
//!
//! A command that it derives from that state and proposes in the same term follows those entries in
//! the log, so it commits only if they do. It then needs no round trip of its own.

use std::time::Duration;

use openraft::EntryPayload;
use openraft::type_config::alias::LeaderIdOf;
use tokio::time::Instant;
use trackmesh_protocol::codec::decode;

use super::replica::Consensus;
use super::types::{LogId, ReplicatedState, TypeConfig};

/// After this time the copy starts from the applied state again, whose memory it then shares.
const MAX_COPY_AGE: Duration = Duration::from_secs(1);

pub struct UncommittedState<'a, S: ReplicatedState> {
    pub term: u64,
    pub state: &'a S,
    /// Those of the entries since the previous result. An update may be repeated.
    pub updates: Vec<S::Update>,
}

pub struct Lookahead<S: ReplicatedState> {
    consensus: Consensus<S>,
    copy: Option<StateCopy<S>>,
}

struct StateCopy<S> {
    state: S,
    last_log_id: LogId,
    created_at: Instant,
}

impl<S: ReplicatedState> Lookahead<S> {
    pub fn new(consensus: Consensus<S>) -> Self {
        Self { consensus, copy: None }
    }

    /// Waits until this replica has appended entries as the leader of a distant quorum. With a near
    /// one, applying each entry twice would cost more than it gains.
    pub async fn wait_for_entries(&mut self) -> UncommittedState<'_, S> {
        loop {
            if !self.consensus.has_distant_quorum() || !self.consensus.get_leadership().is_leader {
                self.copy = None;
                tokio::time::sleep(MAX_COPY_AGE / 10).await;
                continue;
            }
            self.consensus.inner.log_store.wait_for_append().await;
            if let Some((term, updates)) = self.apply_entries() {
                let state = &self.copy.as_ref().expect("`apply_entries` leaves a copy").state;
                return UncommittedState { term, state, updates };
            }
        }
    }

    /// Returns `None` unless this replica wrote the last applied entry, as the leader of its term.
    fn apply_entries(&mut self) -> Option<(u64, Vec<S::Update>)> {
        let inner = &self.consensus.inner;
        let term = self.consensus.get_leadership().term;
        let leader_id = LeaderIdOf::<TypeConfig> { term, node_id: self.consensus.replica_id() };
        let (applied, state) = inner.state_machine.clone_state();
        let last_log_id = applied.filter(|log_id| log_id.leader_id == leader_id)?;
        self.copy.take_if(|copy| {
            copy.last_log_id <= last_log_id || copy.created_at.elapsed() > MAX_COPY_AGE
        });
        let created_at = Instant::now();
        let copy = self.copy.get_or_insert(StateCopy { state, last_log_id, created_at });
        let mut updates = Vec::new();
        while let Some(entry) = inner.log_store.find_entry(copy.last_log_id.index + 1)
            && entry.log_id.leader_id == leader_id
        {
            match entry.payload {
                // It takes longer to apply than to commit.
                EntryPayload::Normal(command) if command.is_large() => break,
                EntryPayload::Normal(command) => {
                    let command = decode(&command.0).ok()?;
                    if S::affects_clones(&command) {
                        break;
                    }
                    updates.extend(copy.state.apply_command(command).1);
                }
                EntryPayload::Blank | EntryPayload::Membership(_) => {}
            }
            copy.last_log_id = entry.log_id;
        }
        Some((term, updates))
    }
}
