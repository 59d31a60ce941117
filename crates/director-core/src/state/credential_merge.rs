//! Keeps a restore from undoing revocations that a later state of the group still holds.

use std::sync::Arc;

use imbl::Vector;
use serde::{Deserialize, Serialize};
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_protocol::validation::InvalidValue;

use super::{DirectorState, Session};
use crate::CheckpointSigner;

/// The restores through which the credentials of a state have passed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Lineage {
    restores: Vector<Restore>,
    /// The clock floor of this backup, once a later state's has replaced it.
    #[serde(skip)]
    backup_floor: Option<SessionTimestamp>,
}

/// The clock floors of the backup, and of the state that gave the credentials.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Restore {
    backup_floor: SessionTimestamp,
    credential_floor: SessionTimestamp,
    /// Tells two restores of one backup apart.
    #[serde(default)]
    id: i64,
}

impl Lineage {
    /// Returns whether `later` has passed through the same restores, and then through others.
    pub fn precedes(&self, later: &Self) -> bool {
        let restore_count = self.restores.len();
        restore_count < later.restores.len()
            && later.restores.iter().take(restore_count).eq(&self.restores)
    }

    pub fn record_restore(&mut self, credential_floor: SessionTimestamp) {
        let backup_floor = self.backup_floor.take().unwrap_or(credential_floor);
        self.restores.push_back(Restore { backup_floor, credential_floor, id: 0 });
    }
}

impl DirectorState {
    /// Returns whether the group with `signer`, or a restore of it, has started on this state.
    pub fn has_signer(&self, signer: CheckpointSigner) -> bool {
        self.signer == signer
    }

    /// Returns whether a release before 0.2.0, which stored no signer, wrote this state in the
    /// group of `other`. The evidence is a common token or session.
    pub fn is_unsigned_state_of(&self, other: &Self) -> bool {
        let is_common_session = |session: &Arc<Session>| {
            (other.get_session(session.id))
                .is_some_and(|other| other.created_at == session.created_at)
        };
        self.has_signer(CheckpointSigner::default())
            && self.count_restores() == 0
            && (self.tokens.keys().any(|hash| other.tokens.contains_key(hash))
                || self.sessions.values().any(is_common_session))
    }

    /// Returns whether this state is [unsigned](Self::is_unsigned_state_of) and ran after `backup`.
    /// A restore by the first releases left no epoch, so only a lower revision shows an older backup.
    pub fn is_unsigned_successor_of(&self, backup: &Self) -> bool {
        let has_later_revision = |session: &Arc<Session>| {
            backup.get_session(session.id).is_none_or(|other| other.revision <= session.revision)
        };
        self.is_unsigned_state_of(backup)
            && backup.has_signer(CheckpointSigner::default())
            && self.clock_floor > backup.clock_floor
            && self.sessions.values().all(has_later_revision)
    }

    /// Call it after `mark_restored`, with a value that no other restore of the backup has.
    pub fn set_restore_id(&mut self, id: i64) {
        self.lineage.restores.back_mut().into_iter().for_each(|restore| restore.id = id);
    }

    pub fn count_restores(&self) -> usize {
        self.lineage.restores.len()
    }

    /// Returns whether a restore since `backup` used an older one, and so dropped the credentials
    /// of the hosts and sessions in between.
    pub fn has_older_backup(&self, backup: &Self) -> bool {
        let mut restores = self.lineage.restores.iter().skip(backup.count_restores());
        restores.any(|restore| restore.backup_floor < backup.clock_floor)
    }

    /// Returns whether the credentials of this state continue those of `earlier`. A later clock floor
    /// does not show that, because a restore of an older backup has one too.
    pub fn descends_from(&self, earlier: &Self) -> bool {
        let restore_count = earlier.count_restores();
        if self.lineage.restores.iter().take(restore_count).ne(&earlier.lineage.restores) {
            return false;
        }
        // Until release 0.2.0, a restore left only its epoch.
        let has_same_epoch = |session: &Arc<Session>| {
            earlier
                .get_session(session.id)
                .is_none_or(|other| other.epoch_revision == session.epoch_revision)
        };
        match self.lineage.restores.get(restore_count) {
            Some(restore) => restore.credential_floor >= earlier.clock_floor,
            None => {
                self.clock_floor >= earlier.clock_floor
                    && self.sessions.values().all(has_same_epoch)
            }
        }
    }

    /// Replaces the tokens and invitations of this backup by those of `later`, a state of the same
    /// group. A session or host that only one of the two states has keeps none. Also adds the
    /// processes that may run according to `later`.
    pub fn replace_credentials(&mut self, later: &Self) -> Result<(), InvalidValue> {
        if later.clock_floor < self.clock_floor {
            let reason = format!("precedes that of the backup, {}", self.clock_floor);
            return Err(InvalidValue::new("timestamp_us", later.clock_floor.0, reason));
        }
        self.lineage = Lineage { backup_floor: Some(self.clock_floor), ..later.lineage.clone() };
        (self.clock_floor, self.tokens) = (later.clock_floor, later.tokens.clone());
        self.merge_running_processes(later);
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
