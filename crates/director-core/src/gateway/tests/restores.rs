//! A restore keeps off air what the latest backup has off air, and no join after it can panic.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use trackmesh_protocol::control::{Hello, Rejection, RetainedState};
use trackmesh_protocol::edit::{EditOperation, Verdict};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::keys::Secret;
use trackmesh_protocol::manifest::{Bus, Host, HostRole, TrackKind};
use trackmesh_protocol::off_air::OffAirState;
use trackmesh_protocol::time::SessionTimestamp;

use super::epochs::{restore_backup, restore_without_confirmation, start_group};
use crate::test_harness::*;
use crate::{Action, Command, CrewToken, EditTarget, Role, Session};

const HOST_COUNT: u32 = 3;

fn accept_edit(replica: &mut Replica, track: &str, operation: EditOperation) {
    let Ok(edit) = replica.submit_edit_at(None, track, operation, EditTarget::Offset(0)) else {
        return;
    };
    let verdict = Verdict::Accepted { target: edit.target.unwrap() };
    let action =
        Action::SettleEdit { session: SESSION_ID, edit: edit.id, verdict, witnesses: vec![] };
    replica.apply_action(action).unwrap();
}

/// Invalid requests are refused, which is part of the history.
fn apply_random_step(replica: &mut Replica, random: &mut ChaCha8Rng, replaces_hosts: bool) {
    replica.timestamp.0 += SECOND_US;
    let index = random.random_range(0..HOST_COUNT);
    let (host, other) = (format!("h{index}"), format!("h{}", random.random_range(0..HOST_COUNT)));
    let (kind, hiding) =
        *[("audio", EditOperation::Mute), ("video", EditOperation::Blank)].choose(random).unwrap();
    let track = format!("{host}/{kind}");
    let bus = ["program", "monitor"].choose(random);
    let role = ["performer", "monitor", "relay"].choose(random);
    let break_host = random.random_bool(0.7).then_some(&host);
    let operations: Value = match random.random_range(0..7 + u32::from(replaces_hosts) * 3) {
        0 | 1 => return accept_edit(replica, &track, hiding),
        2 => {
            let session = replica.get_session();
            let edits = session.manifest.find_track(&track).map(|id| session.edits.list_active(id));
            let Some(edit_id) = edits.into_iter().flatten().next_back().map(|edit| edit.id) else {
                return;
            };
            return accept_edit(replica, &track, EditOperation::Clear { edit_id });
        }
        3 => json!([{"op": "start_break", "host": break_host}]),
        4 => json!([{"op": "end_break", "host": break_host}]),
        5 => json!([{"op": "subscribe", "host": other, "track": track, "bus": bus}]),
        6 => json!([{"op": "update_host", "host": host, "private": random.random_bool(0.5)}]),
        _ => json!([
            {"op": "remove_host", "host": host},
            {"op": "add_host", "host": host, "role": role, "private": random.random_bool(0.5)},
        ]),
    };
    if replica.apply_action(create_change(None, None, operations)).is_ok() {
        replica.invite_host(index);
        replica.connect_host(&create_join(index, replica.timestamp.0)).unwrap();
    }
}

/// Returns a replica and its earlier state.
fn create_history(seed: u64, replaces_hosts: bool) -> (Replica, Replica) {
    let (mut replica, mut random) = (Replica::new(HOST_COUNT), ChaCha8Rng::seed_from_u64(seed));
    start_group(&mut replica, 100);
    (0..HOST_COUNT).for_each(|index| _ = replica.connect_host(&create_join(index, 1)).unwrap());
    let mut apply_steps = |replica: &mut Replica| {
        (0..8).for_each(|_| apply_random_step(replica, &mut random, replaces_hosts));
    };
    apply_steps(&mut replica);
    let backup = replica.clone();
    apply_steps(&mut replica);
    (replica, backup)
}

/// Lists the private hosts, the hidden tracks, and the pairs of a track and a host that does not air it.
fn list_restrictions(session: &Session) -> BTreeSet<String> {
    let manifest = &session.manifest;
    let private_hosts = manifest.hosts.values().filter(|host| host.private);
    let mut restrictions = BTreeSet::from_iter(private_hosts.map(|host| host.name.clone()));
    for (id, track) in &manifest.tracks {
        let edits = Vec::from_iter(session.edits.list_active(*id));
        let is_cleared =
            |edit_id| edits.iter().any(|it| it.operation == EditOperation::Clear { edit_id });
        if edits.iter().any(|edit| edit.operation.hides_content() && !is_cleared(edit.id)) {
            restrictions.insert(track.name.clone());
        }
        if track.kind == TrackKind::Audio && manifest.breaks.contains(track.publisher) {
            restrictions.insert(format!("{} in a break", track.name));
        }
        for (host, Host { name, .. }) in &manifest.hosts {
            let bus = track.find_stated_bus(*host);
            restrictions.extend(match bus {
                Some(Bus::Program) => None,
                Some(Bus::Monitor) => Some(format!("{} off air at {name}", track.name)),
                None => Some(format!("{} absent at {name}", track.name)),
            });
        }
    }
    restrictions
}

#[test]
fn a_restore_keeps_the_restrictions_of_the_latest_backup_without_any_host() {
    for seed in 0..300 {
        let (mut replica, mut backup) = create_history(seed, false);
        let [earlier, latest] = [&backup, &replica].map(|it| list_restrictions(it.get_session()));
        backup.state.merge_latest_backup(&replica.state).unwrap();
        restore_backup(&mut replica, &backup.state, 1);
        let restored = list_restrictions(replica.get_session());
        for restriction in &latest {
            // A restore loses a later subscription, which then airs nothing.
            let absence = restriction.replace("off air", "absent");
            let is_kept = restored.contains(restriction) || restored.contains(&absence);
            assert!(is_kept, "seed={seed}: {restriction}");
        }
        let added =
            Vec::from_iter(restored.difference(&earlier).filter(|it| !latest.contains(*it)));
        assert!(added.is_empty(), "seed={seed}: added={added:?}");
    }
}

#[test]
fn a_host_whose_role_the_restore_has_changed_joins_as_privately_as_before_or_is_rejected() {
    let mut rejection_count = 0;
    for seed in 0..400 {
        let (mut replica, mut backup) = create_history(seed, true);
        let (session, uses_latest_backup) = (replica.get_session().clone(), seed % 2 == 0);
        let rejoins = Vec::from_iter((0..HOST_COUNT).map(|index| {
            let id = session.manifest.find_host(&format!("h{index}")).unwrap();
            let retained = RetainedState {
                checkpoint: replica.create_checkpoint(id.0),
                tracks: Default::default(),
                is_private: session.manifest.hosts[&id].private,
                unedited_tracks: vec![],
                has_running_predecessor: false,
                final_timestamps: Default::default(),
                off_air: OffAirState::new(&session.manifest, id),
            };
            let hello = Hello { retained: Some(retained), ..create_join(index, 1000) };
            (&session.manifest.hosts[&id], hello)
        }));
        if uses_latest_backup {
            backup.state.merge_latest_backup(&replica.state).unwrap();
        }
        restore_backup(&mut replica, &backup.state, 1);
        for (host, hello) in rejoins {
            if let Err(rejection) = replica.connect_host(&hello) {
                assert!(!matches!(rejection, Rejection::Unavailable(_)), "seed={seed}");
                rejection_count += 1;
                continue;
            }
            let manifest = &replica.get_session().manifest;
            let restored = &manifest.hosts[&manifest.find_host(&host.name).unwrap()];
            assert!(restored.private || !host.private, "seed={seed}");
            let is_monitor = [restored, host].map(|it| it.role == HostRole::Monitor);
            assert!(!uses_latest_backup || is_monitor[0] == is_monitor[1], "seed={seed}");
        }
    }
    assert!((1..600).contains(&rejection_count), "rejection_count={rejection_count}");
}

#[test]
fn an_edit_before_the_confirmation_exposes_the_hosts_that_joined_after_the_backup() {
    let mut replica = Replica::new(HOST_COUNT);
    let backup = replica.state.clone();
    restore_without_confirmation(&mut replica, &backup, 1);
    let id = replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap().id;
    let list_hosts = |replica: &Replica| {
        let record = replica.get_session().edits.get(id).unwrap();
        (
            record.exposed_hosts.join(" "),
            replica.get_session().list_unconfirmed_hosts(record).join(" "),
        )
    };
    assert_eq!(list_hosts(&replica), ("h0 h1 h2".into(), "h0 h1 h2".into()));
    replica.apply_action(Action::ConfirmRestore).unwrap();
    assert_eq!(list_hosts(&replica), ("h0 h1 h2".into(), "".into()));
}

#[test]
fn the_revocation_of_a_token_removes_only_the_monitors_that_it_has_invited() {
    let mut replica = Replica::new(1);
    replica.change_manifest(json!([
        {"op": "add_host", "host": "h1", "role": "monitor"},
        {"op": "add_host", "host": "h2", "role": "monitor"},
    ]));
    for (name, indexes) in [("revoked", &[0, 1][..]), ("kept", &[2])] {
        let hash = Secret(name.into()).compute_hash();
        let role = Role::Crew { session: SESSION_NAME.into() };
        let token = CrewToken { name: name.into(), role };
        replica.apply_action(Action::CreateToken { hash, token }).unwrap();
        for &index in indexes {
            let action = Action::CreateInvitation {
                session: SESSION_NAME.into(),
                host: format!("h{index}"),
                hash: create_join(index, 0).invitation.compute_hash(),
                expires_at: SessionTimestamp(3600 * SECOND_US),
            };
            let action = Action::ApplyOnce {
                idempotency_key: index.to_string(),
                request_hash: hash,
                nonce: [0; 2],
                action: Box::new(action),
            };
            let command =
                Command { token_hash: Some(hash), ..Command::new(replica.timestamp, action) };
            replica.state.apply_command(&command).0.unwrap();
            replica.connect_host(&create_join(index, 1)).unwrap();
        }
    }
    start_group(&mut replica, 1);
    let resumes = [0, 1, 2].map(|index| replica.create_resume(index));
    replica.apply_action(Action::RevokeToken { name: "revoked".into() }).unwrap();
    assert_eq!(resumes.map(|hello| replica.connect_host(&hello).is_ok()), [true, false, true]);
    assert!(!replica.get_session().manifest.hosts.contains_key(&HostId(1)));
}
