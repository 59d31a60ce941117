//! Takes from a later state of the group what a restore must not undo: the revocations, and what was
//! off air or private. That state stands in for the hosts that have restarted since.

use std::sync::Arc;

use trackmesh_protocol::control::{Checkpoint, RetainedState, select_retained_edits};
use trackmesh_protocol::edit::{Edit, EditOperation};
use trackmesh_protocol::ids::{HostId, TrackId};
use trackmesh_protocol::manifest::{Host, HostRole};
use trackmesh_protocol::name::fold_name;
use trackmesh_protocol::off_air::OffAirState;
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_protocol::validation::InvalidValue;

use super::membership::StoredInvitation;
use super::{DirectorState, Session};

impl DirectorState {
    /// Replaces the tokens and invitations of this backup by those of `later`, a state of the same
    /// group. A session or host that only one of the two states has keeps none. The start of the
    /// restored group hides what `later` has off air.
    pub fn merge_latest_backup(&mut self, later: &Self) -> Result<(), InvalidValue> {
        if later.clock_floor < self.clock_floor {
            let reason = format!("precedes that of the backup, {}", self.clock_floor);
            return Err(InvalidValue::new("timestamp_us", later.clock_floor.0, reason));
        }
        (self.clock_floor, self.tokens) = (later.clock_floor, later.tokens.clone());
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
            let (hosts, later_session) = (&session.manifest.hosts, find_later_session(session));
            let invitations = hosts.iter().filter_map(|(id, host)| {
                Some((*id, later_session?.find_matching_invitation(host)?.clone()))
            });
            Arc::make_mut(&mut self.sessions[id]).invitations = Arc::new(invitations.collect());
        }
        // What is off air passes by name, because the crew creates a lost session again.
        let mut by_session = later.detached_latest_backup.clone();
        for later_session in later.sessions.values() {
            let restored = backup.find_session(&later_session.name);
            let hosts = (restored.iter().flat_map(|it| it.manifest.hosts.values()))
                .chain(later_session.manifest.hosts.values());
            let states = hosts.filter(|host| host.role != HostRole::Monitor).map(|host| {
                (fold_name(&host.name), later_session.describe_host(host, later.clock_floor))
            });
            // An earlier restore may still wait for some of its hosts.
            let waiting = later_session.recovery.latest_backup.clone();
            by_session.insert(fold_name(&later_session.name), states.chain(waiting).collect());
        }
        for (id, session) in &backup.sessions {
            let states = by_session.remove(&fold_name(&session.name)).unwrap_or_default();
            Arc::make_mut(&mut self.sessions[id]).recovery.latest_backup.extend(states);
        }
        self.detached_latest_backup = by_session;
        Ok(())
    }

    /// Call it once the sessions of a restored state have their new epochs.
    pub(super) fn reinstate_latest_backup(&mut self) {
        for id in Vec::from_iter(self.sessions.keys().copied()) {
            Arc::make_mut(&mut self.sessions[&id]).reinstate_latest_backup();
        }
    }
}

impl Session {
    /// Also call it after each change, which may have added a host that only the latest backup had.
    pub(super) fn reinstate_latest_backup(&mut self) {
        if self.recovery.latest_backup.is_empty() {
            return;
        }
        for (id, host) in &self.manifest.clone().hosts {
            if host.role != HostRole::Monitor
                && let Some(state) = self.recovery.latest_backup.remove(&fold_name(&host.name))
                && self.reinstate_retained_state(*id, &state).is_err()
            {
                Arc::make_mut(&mut self.invitations).remove(id);
            }
        }
    }

    /// A monitor receives every track and cannot be changed, so it matches only an equal one.
    fn find_matching_invitation(&self, restored: &Host) -> Option<&StoredInvitation> {
        let id = self.manifest.find_host(&restored.name)?;
        let host = &self.manifest.hosts[&id];
        let is_match = (host.role, host.private) == (restored.role, restored.private)
            || ![host.role, restored.role].contains(&HostRole::Monitor);
        self.invitations.get(&id).filter(|_| is_match)
    }

    /// Returns what the host with the name of `restored` would report of this state at `now`.
    fn describe_host(&self, restored: &Host, now: SessionTimestamp) -> RetainedState {
        let manifest = &self.manifest;
        // A host that this state lacks has no track, but is in a break of the session.
        let host: HostId = manifest
            .find_host(&manifest.spell_host(&restored.name))
            .unwrap_or(manifest.next_host_id);
        let own_tracks = manifest.tracks.iter().filter(|(_, track)| track.publisher == host);
        let edits = own_tracks.clone().flat_map(|(id, track)| {
            self.list_edits_in_force(*id, now).map(|edit| (track.local_name(), edit))
        });
        let tracks = select_retained_edits(edits.collect(), &Default::default());
        let mut off_air = OffAirState::new(manifest, host);
        let find_clear = |id| self.edits.list_hiding_ends(id).filter(|end| *end <= now).max();
        off_air.hidden_tracks = self.off_air.create_report(manifest, &restored.name, find_clear);
        RetainedState {
            checkpoint: Checkpoint {
                manifest_version: manifest.version,
                timestamp: self.updated_at,
                ..Checkpoint::default()
            },
            is_private: manifest.hosts.get(&host).is_some_and(|host| host.private),
            unedited_tracks: (own_tracks.map(|(_, track)| track.local_name().to_owned()))
                .filter(|name| !tracks.contains_key(name))
                .collect(),
            tracks,
            has_running_predecessor: false,
            final_timestamps: Default::default(),
            off_air,
        }
    }

    /// Lists the edits of `track`, scheduled ones too, that no `clear` has ended by `now`.
    fn list_edits_in_force(
        &self,
        track: TrackId,
        now: SessionTimestamp,
    ) -> impl Iterator<Item = Edit> {
        self.edits.list_active(track).copied().filter(move |edit| {
            let clear = self.edits.find_latest_clear(track, edit.id);
            !matches!(edit.operation, EditOperation::Clear { .. })
                && edit.verdict.effective_target().is_some()
                && clear.and_then(|it| it.verdict.effective_target()).is_none_or(|end| end > now)
        })
    }
}
