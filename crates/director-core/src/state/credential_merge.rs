//! Keeps a restore from undoing revocations that a later state of the group still holds.

use std::sync::Arc;

use trackmesh_protocol::validation::InvalidValue;

use super::{DirectorState, Session};
use crate::CheckpointSigner;

impl DirectorState {
    /// Returns whether the group with `signer`, or a restore of it, has started on this state.
    pub fn has_signer(&self, signer: CheckpointSigner) -> bool {
        self.signer == signer
    }

    pub fn count_restores(&self) -> usize {
        self.restore_floors.len()
    }

    /// Returns whether the credentials of this state continue those of `earlier`. A later clock floor
    /// does not show that, because a restore of an older backup has one too.
    pub fn descends_from(&self, earlier: &Self) -> bool {
        let restore_count = earlier.count_restores();
        if self.restore_floors.iter().take(restore_count).ne(&earlier.restore_floors) {
            return false;
        }
        // Until release 0.2.0, a restore left only its epoch.
        let has_same_epoch = |session: &Arc<Session>| {
            earlier
                .get_session(session.id)
                .is_none_or(|other| other.epoch_revision == session.epoch_revision)
        };
        match self.restore_floors.get(restore_count) {
            Some(floor) => *floor >= earlier.clock_floor,
            None => {
                self.clock_floor >= earlier.clock_floor
                    && self.sessions.values().all(has_same_epoch)
            }
        }
    }

    /// Replaces the tokens and invitations of this backup by those of `later`, a state of the same
    /// group. A session or host that only one of the two states has keeps none.
    pub fn replace_credentials(&mut self, later: &Self) -> Result<(), InvalidValue> {
        if later.clock_floor < self.clock_floor {
            let reason = format!("precedes that of the backup, {}", self.clock_floor);
            return Err(InvalidValue::new("timestamp_us", later.clock_floor.0, reason));
        }
        (self.clock_floor, self.tokens) = (later.clock_floor, later.tokens.clone());
        self.restore_floors = later.restore_floors.clone();
        let backup = self.clone();
        // A session that was created again under the same name is another one.
        let find_later_session = |session: &Session| {
            later.get_session(session.id).filter(|other| other.created_at == session.created_at)
        };
        self.remove_tokens(|token| {
            token.role.get_session().is_some_and(|name| {
                backup.find_session(name).and_then(|session| find_later_session(session)).is_none()
            })
        });
        for (id, session) in &backup.sessions {
            let invitations = session.manifest.hosts.iter().filter_map(|(host_id, host)| {
                let later_session = find_later_session(session)?;
                let later_id = later_session.manifest.find_host(&host.name)?;
                Some((*host_id, later_session.invitations.get(&later_id)?.clone()))
            });
            Arc::make_mut(&mut self.sessions[id]).invitations = Arc::new(invitations.collect());
        }
        Ok(())
    }
}
