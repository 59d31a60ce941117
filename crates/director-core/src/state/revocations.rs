//! Records revoked credentials, so that a restore can take them from a state whose other contents it
//! cannot trust. See `journal/bug-restore-undoes-revocations.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdSet;
use serde::{Deserialize, Serialize};
use trackmesh_protocol::keys::SecretHash;
use trackmesh_protocol::time::SessionTimestamp;

use super::credential_merge::Lineage;
use super::{DirectorState, Session, SessionId};
use crate::{Action, RulesVersion};

/// Beyond this number the oldest are forgotten.
const MAX_REVOCATIONS: usize = 65_536;

/// The end of a token or an invitation, also by the removal of its host or the end of its session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revocation {
    timestamp: SessionTimestamp,
    hash: SecretHash,
}

/// The revocations that one state of a group has recorded.
#[derive(Clone, Debug)]
pub struct RevocationSource {
    clock_floor: SessionTimestamp,
    lineage: Lineage,
    revocations: OrdSet<Revocation>,
}

/// Which revocations of other states a restored state may lack.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RevocationGap {
    /// The clock floor of the backup. An earlier revocation that it lacks was undone on purpose.
    pub backup_floor: SessionTimestamp,
    /// That of the state that gave the credentials. A group that stopped earlier was a drill.
    pub credential_floor: SessionTimestamp,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RevocationLog {
    entries: OrdSet<Revocation>,
    /// That of the latest restore.
    gap: Option<RevocationGap>,
}

impl RevocationLog {
    fn insert_entry(&mut self, revocation: Revocation) {
        self.entries.insert(revocation);
        if self.entries.len() > MAX_REVOCATIONS {
            self.entries.remove_min();
        }
    }
}

impl DirectorState {
    pub(super) fn record_revocations(
        &mut self,
        rules_version: RulesVersion,
        hashes: impl IntoIterator<Item = SecretHash>,
    ) {
        if rules_version >= RulesVersion::V4 {
            for hash in hashes {
                self.revocations.insert_entry(Revocation { timestamp: self.clock_floor, hash });
            }
        }
    }

    /// Call it before `next` replaces the session `id`; `None` ends the session.
    pub(super) fn record_revoked_invitations(
        &mut self,
        rules_version: RulesVersion,
        id: SessionId,
        next: Option<&Session>,
    ) {
        let invitations = self.sessions[&id].invitations.clone();
        if next.is_some_and(|next| Arc::ptr_eq(&next.invitations, &invitations)) {
            return;
        }
        let revoked = invitations.iter().filter(|(host, invitation)| {
            let successor = next.and_then(|next| next.invitations.get(host));
            successor.is_none_or(|successor| successor.hash != invitation.hash)
        });
        self.record_revocations(rules_version, revoked.map(|(_, invitation)| invitation.hash));
    }

    pub fn export_revocations(&self) -> RevocationSource {
        let revocations = self.revocations.entries.clone();
        RevocationSource {
            clock_floor: self.clock_floor,
            lineage: self.lineage.clone(),
            revocations,
        }
    }

    /// Call it in each restore. With `None`, the state takes no revocation from another one.
    pub fn set_revocation_gap(&mut self, gap: Option<RevocationGap>) {
        self.revocations.gap = gap;
    }

    /// Lists the revocations of `source` that the latest restore of this state may have undone.
    /// `source` may be a drill.
    pub fn list_missed_revocations(&self, source: &RevocationSource) -> Vec<Revocation> {
        self.select_revocations(source, |gap| source.clock_floor > gap.credential_floor)
    }

    /// The same if `source` is of a group from which this one was restored, and so no drill.
    pub fn list_ancestor_revocations(&self, source: &RevocationSource) -> Vec<Revocation> {
        self.select_revocations(source, |_| source.lineage.precedes(&self.lineage))
    }

    fn select_revocations(
        &self,
        source: &RevocationSource,
        is_source_used: impl Fn(&RevocationGap) -> bool,
    ) -> Vec<Revocation> {
        let Some(gap) = self.revocations.gap.filter(is_source_used) else { return Vec::new() };
        let revocations = source.revocations.iter().copied();
        revocations.filter(|revocation| revocation.timestamp > gap.backup_floor).collect()
    }

    /// Lists the actions that revoke those credentials of `revocations` that are valid.
    pub fn list_revoking_actions(&self, revocations: &[Revocation]) -> Vec<Action> {
        let hashes = BTreeSet::from_iter(revocations.iter().map(|revocation| revocation.hash));
        self.select_revoking_actions(|hash| hashes.contains(hash))
    }

    /// Lists the actions that revoke the valid credentials that `later` lacks, if it ran after the
    /// state that gave the credentials to the latest restore. It has revoked them or never had them.
    pub fn list_unconfirmed_revocations(&self, later: &Self) -> Vec<Action> {
        if self.revocations.gap.is_none_or(|gap| later.clock_floor <= gap.credential_floor) {
            return Vec::new();
        }
        let invitations = later.list_sessions().flat_map(|session| session.invitations.values());
        let mut hashes = BTreeSet::from_iter(invitations.map(|invitation| invitation.hash));
        hashes.extend(later.tokens.keys());
        self.select_revoking_actions(|hash| !hashes.contains(hash))
    }

    fn select_revoking_actions(&self, is_revoked: impl Fn(&SecretHash) -> bool) -> Vec<Action> {
        let tokens = self.tokens.iter().filter(|(hash, _)| is_revoked(hash));
        let mut actions = Vec::from_iter(
            tokens.map(|(_, token)| Action::RevokeToken { name: token.name.clone() }),
        );
        for session in self.list_sessions() {
            let invitations = session.invitations.iter();
            let revoked = invitations.filter(|(_, invitation)| is_revoked(&invitation.hash));
            actions.extend(revoked.map(|(host, _)| Action::RevokeInvitation {
                session: session.name.to_string(),
                host: session.manifest.hosts[host].name.clone(),
            }));
        }
        actions
    }

    /// Applies `revocations` to the state of a restore whose group has not started.
    pub fn merge_revocations(&mut self, revocations: &[Revocation]) {
        let hashes = BTreeSet::from_iter(revocations.iter().map(|revocation| revocation.hash));
        for revocation in revocations {
            self.tokens.remove(&revocation.hash);
            self.revocations.insert_entry(*revocation);
        }
        for id in Vec::from_iter(self.sessions.keys().copied()) {
            let invitations = &mut Arc::make_mut(&mut self.sessions[&id]).invitations;
            Arc::make_mut(invitations).retain(|_, invitation| !hashes.contains(&invitation.hash));
        }
    }

    /// Keeps the record of `later`, whose credentials a restore has taken.
    pub fn copy_revocations(&mut self, later: &Self) {
        self.revocations.entries = later.revocations.entries.clone();
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::test_harness::{Replica, SESSION_NAME};

    fn list_revoked_hosts(restored: &DirectorState, later: &DirectorState) -> Vec<String> {
        let revocations = restored.list_missed_revocations(&later.export_revocations());
        let get_host = |action| match action {
            Action::RevokeInvitation { host, .. } => host,
            action => panic!("action={action:?}"),
        };
        restored.list_revoking_actions(&revocations).into_iter().map(get_host).collect()
    }

    #[test]
    fn only_a_group_from_which_a_state_was_restored_is_its_ancestor() {
        let mut replica = Replica::new(2);
        let (mut restored, floor) = (replica.state.clone(), replica.state.clock_floor);
        restored.mark_restored();
        let (backup, mut drill) = (replica.state.clone(), restored.clone());
        drill.set_restore_id(1);
        // The second restore takes the credentials of the first, whose backup was that of the drill.
        restored.mark_restored();
        restored.set_revocation_gap(Some(RevocationGap {
            backup_floor: floor,
            credential_floor: floor,
        }));
        replica.timestamp.0 += 1;
        for (state, expected_count) in [(backup, 2), (drill, 0)] {
            replica.state = state;
            replica.apply_action(Action::EndSession { session: SESSION_NAME.into() }).unwrap();
            let source = replica.state.export_revocations();
            assert_eq!(restored.list_ancestor_revocations(&source).len(), expected_count);
        }
    }

    #[test]
    fn each_end_of_an_invitation_is_a_revocation_unless_the_restored_group_ran_later() {
        let mut replica = Replica::new(5);
        let (mut restored, floor) = (replica.state.clone(), replica.state.clock_floor);
        let gap = RevocationGap { backup_floor: floor, credential_floor: floor };
        restored.set_revocation_gap(Some(gap));
        replica.timestamp.0 += 1;
        let (session, expires_at) = (SESSION_NAME.to_owned(), SessionTimestamp(u64::MAX));
        let hash = SecretHash([7; 32]);
        for action in [
            Action::RevokeInvitation { session: session.clone(), host: "h1".into() },
            Action::CreateInvitation {
                session: session.clone(),
                host: "h2".into(),
                hash,
                expires_at,
            },
        ] {
            replica.apply_action(action).unwrap();
        }
        replica.change_manifest(json!([{"op": "remove_host", "host": "h3"}]));
        assert_eq!(list_revoked_hosts(&restored, &replica.state), ["h1", "h2", "h3"]);

        let mut merged = restored.clone();
        merged.merge_revocations(
            &merged.list_missed_revocations(&replica.state.export_revocations()),
        );
        replica.apply_action(Action::EndSession { session }).unwrap();
        assert_eq!(list_revoked_hosts(&merged, &replica.state), ["h0", "h4"]);

        let later = replica.timestamp;
        for gap in [
            None,
            Some(RevocationGap { backup_floor: later, ..gap }),
            Some(RevocationGap { credential_floor: later, ..gap }),
        ] {
            restored.set_revocation_gap(gap);
            assert_eq!(list_revoked_hosts(&restored, &replica.state), [""; 0], "gap={gap:?}");
        }
    }
}
