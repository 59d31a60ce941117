//! A restore never puts on air what a running host had off air.

use serde_json::{Value, json};
use trackmesh_protocol::control::{DirectorMessage, Hello, RetainedState};
use trackmesh_protocol::edit::{EditOperation, Verdict};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::{Bus, Manifest};
use trackmesh_protocol::off_air::OffAirState;

use super::epochs::{restore_backup, reveal_loss, start_group};
use crate::test_harness::*;
use crate::{Action, DirectorState, Session};

/// Returns three joined hosts, of which `h1` and `h2` have `h0/audio` on the program, and a backup.
fn create_show() -> (Replica, DirectorState) {
    let mut replica = Replica::new(3);
    start_group(&mut replica, 100);
    save_change(
        &mut replica,
        json!([subscribe_host("h1", "program"), subscribe_host("h2", "program")]),
    );
    for index in 0..3 {
        replica.connect_host(&create_join(index, 1)).unwrap();
    }
    let backup = replica.state.clone();
    (replica, backup)
}

fn subscribe_host(host: &str, bus: &str) -> Value {
    json!({"op": "subscribe", "host": host, "track": "h0/audio", "bus": bus, "priority": 7})
}

fn save_change(replica: &mut Replica, operations: Value) {
    replica.timestamp.0 += SECOND_US;
    replica.change_manifest(operations);
}

/// Returns the join of a host that has applied the current manifest.
fn create_rejoin(replica: &Replica, index: u32) -> Hello {
    let (manifest, host) = (&replica.get_session().manifest, HostId(index));
    let tracks = manifest.tracks.values().filter(|track| track.publisher == host);
    let retained = RetainedState {
        checkpoint: replica.create_checkpoint(index),
        tracks: Default::default(),
        is_private: false,
        unedited_tracks: tracks.map(|track| track.local_name().to_owned()).collect(),
        has_running_predecessor: false,
        final_timestamps: Default::default(),
        off_air: OffAirState::new(manifest, host),
    };
    Hello { retained: Some(retained), ..create_join(index, manifest.version + 1000) }
}

/// Returns the manifest of the first snapshot.
fn join_host(replica: &mut Replica, hello: &Hello) -> Manifest {
    let mut connection = replica.connect_host(hello).unwrap();
    let messages = replica.drain_messages(&mut connection);
    let manifest = messages.iter().find_map(|message| match message {
        DirectorMessage::Snapshot(snapshot) => Some(Manifest::clone(&snapshot.manifest)),
        _ => None,
    });
    manifest.unwrap()
}

fn list_break_states(manifest: &Manifest) -> [bool; 3] {
    [0, 1, 2].map(|index| manifest.breaks.contains(HostId(index)))
}

/// Returns the buses on which `h1` and `h2` have `h0/audio`.
fn list_buses(manifest: &Manifest) -> [Bus; 2] {
    let track = &manifest.tracks[&manifest.find_track("h0/audio").unwrap()];
    [1, 2].map(|index| track.find_stated_bus(HostId(index)).unwrap())
}

#[test]
fn the_first_snapshot_of_any_running_host_has_the_breaks_that_a_restore_has_lost() {
    for operations in [
        json!([{"op": "start_break", "host": "h0"}]),
        json!([{"op": "start_break"}]),
        json!([{"op": "start_break"}, {"op": "end_break", "host": "h2"}]),
    ] {
        for index in 0..3 {
            let (mut replica, backup) = create_show();
            save_change(&mut replica, operations.clone());
            let expected = replica.get_session().manifest.breaks.clone();
            let rejoin = create_rejoin(&replica, index);
            restore_backup(&mut replica, &backup, 1);
            assert_eq!(join_host(&mut replica, &rejoin).breaks, expected, "{operations} {index}");
        }
    }
}

#[test]
fn a_break_outlasts_a_rollback_of_all_disks() {
    let (mut replica, backup) = create_show();
    save_change(&mut replica, json!([{"op": "start_break"}]));
    let rejoin = create_rejoin(&replica, 0);
    replica.state = backup;
    start_group(&mut replica, 1);
    reveal_loss(&mut replica, &rejoin).unwrap();
    assert!(replica.get_session().manifest.breaks.is_session_wide());
}

#[test]
fn a_reported_break_ends_no_break_of_the_restored_state() {
    let (mut replica, backup) = create_show();
    save_change(&mut replica, json!([{"op": "start_break"}, {"op": "end_break", "host": "h2"}]));
    let rejoin = create_rejoin(&replica, 0);
    restore_backup(&mut replica, &backup, 1);
    save_change(&mut replica, json!([{"op": "start_break", "host": "h2"}]));
    assert_eq!(list_break_states(&join_host(&mut replica, &rejoin)), [true; 3]);
}

#[test]
fn a_late_host_does_not_repeat_a_break_that_the_crew_has_ended() {
    for (end, expected) in [
        (json!([{"op": "end_break"}]), [false; 3]),
        (json!([{"op": "end_break", "host": "h1"}]), [true, false, true]),
    ] {
        for is_first_host in [false, true] {
            let (mut replica, backup) = create_show();
            save_change(&mut replica, json!([{"op": "start_break"}]));
            let rejoins = [0, 1].map(|index| create_rejoin(&replica, index));
            restore_backup(&mut replica, &backup, 1);
            if !is_first_host {
                join_host(&mut replica, &rejoins[0]);
            }
            save_change(&mut replica, end.clone());
            assert_eq!(list_break_states(&join_host(&mut replica, &rejoins[1])), expected, "{end}");
        }
    }
}

#[test]
fn a_host_that_missed_the_lost_end_of_a_break_takes_only_itself_off_air() {
    let (mut replica, backup) = create_show();
    save_change(&mut replica, json!([{"op": "start_break"}]));
    let stale_rejoin = create_rejoin(&replica, 1);
    save_change(&mut replica, json!([{"op": "end_break"}]));
    let rejoin = create_rejoin(&replica, 0);
    restore_backup(&mut replica, &backup, 1);
    assert_eq!(list_break_states(&join_host(&mut replica, &rejoin)), [false; 3]);
    assert_eq!(list_break_states(&join_host(&mut replica, &stale_rejoin)), [false, true, false]);
}

#[test]
fn either_end_keeps_a_subscription_on_the_monitor_bus_unless_the_crew_has_moved_it_since() {
    for (index, is_moved) in [(0, false), (1, false), (0, true), (1, true)] {
        let (mut replica, backup) = create_show();
        save_change(&mut replica, json!([subscribe_host("h1", "monitor")]));
        let rejoin = create_rejoin(&replica, index);
        restore_backup(&mut replica, &backup, 1);
        let mut operation = subscribe_host("h1", "program");
        // Without a bus, the operation is no explicit return to air.
        operation["bus"] = json!(is_moved.then_some("program"));
        save_change(&mut replica, json!([operation]));
        let manifest = join_host(&mut replica, &rejoin);
        let expected = if is_moved { Bus::Program } else { Bus::Monitor };
        assert_eq!(list_buses(&manifest), [expected, Bus::Program], "index={index}");
        let track = &manifest.tracks[&manifest.find_track("h0/audio").unwrap()];
        assert_eq!(track.subscriptions[&HostId(1)].priority, 7);
    }
}

#[test]
fn talkback_stays_off_air_when_a_restore_undoes_the_rename_of_its_track() {
    let (mut replica, backup) = create_show();
    let operations = json!([
        {"op": "remove_track", "track": "h0/audio"},
        {"op": "add_track", "track": "h0/voice", "kind": "audio", "bitrate_bps": 64_000},
        {"op": "subscribe", "host": "h1", "track": "h0/voice", "bus": "monitor"},
        {"op": "subscribe", "host": "h2", "track": "h0/voice"},
    ]);
    save_change(&mut replica, operations);
    let rejoin = create_rejoin(&replica, 0);
    restore_backup(&mut replica, &backup, 1);
    assert_eq!(list_buses(&join_host(&mut replica, &rejoin)), [Bus::Monitor, Bus::Program]);
}

#[test]
fn a_rejoin_within_one_epoch_reinstates_nothing() {
    let (mut replica, _) = create_show();
    save_change(&mut replica, json!([subscribe_host("h1", "monitor")]));
    let rejoin = create_rejoin(&replica, 1);
    let removal = json!({"op": "unsubscribe", "host": "h1", "track": "h0/audio"});
    save_change(
        &mut replica,
        json!([removal, {"op": "subscribe", "host": "h1", "track": "h0/audio"}]),
    );
    assert_eq!(list_buses(&join_host(&mut replica, &rejoin)), [Bus::Program; 2]);
}

#[test]
fn a_guest_that_only_the_latest_backup_has_returns_blanked_private_and_in_its_break() {
    let add_guest = |is_private| json!([{"op": "add_host", "host": "h3", "private": is_private}]);
    let add_track =
        json!([{"op": "add_track", "track": "h3/video", "kind": "video", "bitrate_bps": 100_000}]);
    for restore_count in [1, 2] {
        let (mut replica, backup) = create_show();
        save_change(&mut replica, add_guest(true));
        save_change(&mut replica, add_track.clone());
        save_change(&mut replica, json!([{"op": "start_break", "host": "h3"}]));
        replica.invite_host(3);
        replica.connect_host(&create_join(3, 1)).unwrap();
        let edit = replica.submit_edit(None, "h3/video", EditOperation::Blank).unwrap();
        let verdict = Verdict::Accepted { target: edit.target.unwrap() };
        let action =
            Action::SettleEdit { session: SESSION_ID, edit: edit.id, verdict, witnesses: vec![] };
        replica.apply_action(action).unwrap();
        for start_id in 0..restore_count {
            let mut merged = backup.clone();
            merged.merge_latest_backup(&replica.state).unwrap();
            restore_backup(&mut replica, &merged, start_id);
        }
        save_change(&mut replica, add_guest(false));
        save_change(&mut replica, add_track.clone());
        let Session { manifest, edits, .. } = replica.get_session();
        let (host, track) = (manifest.find_host("h3"), manifest.find_track("h3/video"));
        assert!(manifest.hosts[&host.unwrap()].private && manifest.breaks.contains(host.unwrap()));
        let operations = edits.list_active(track.unwrap()).map(|edit| edit.operation);
        assert_eq!(Vec::from_iter(operations), [EditOperation::Blank]);
    }
}

#[test]
fn a_session_that_only_the_latest_backup_has_is_created_again_with_its_blank_and_its_break() {
    for restore_count in [1, 2] {
        let (mut replica, _) = create_show();
        save_change(&mut replica, json!([{"op": "start_break"}]));
        let edit = replica.submit_edit(None, "h0/video", EditOperation::Blank).unwrap();
        let verdict = Verdict::Accepted { target: edit.target.unwrap() };
        let action =
            Action::SettleEdit { session: SESSION_ID, edit: edit.id, verdict, witnesses: vec![] };
        replica.apply_action(action).unwrap();
        for start_id in 0..restore_count {
            let mut merged = DirectorState::default();
            merged.merge_latest_backup(&replica.state).unwrap();
            restore_backup(&mut replica, &merged, start_id);
        }
        replica.apply_action(Action::CreateSession { session: SESSION_NAME.into() }).unwrap();
        let add_track = json!({"op": "add_track", "track": "h0/video", "kind": "video", "bitrate_bps": 100_000});
        save_change(&mut replica, json!([{"op": "add_host", "host": "h0"}, add_track]));
        let Session { manifest, edits, .. } = replica.get_session();
        assert!(manifest.breaks.contains(manifest.find_host("h0").unwrap()));
        let edits = edits.list_active(manifest.find_track("h0/video").unwrap());
        assert_eq!(Vec::from_iter(edits.map(|edit| edit.operation)), [EditOperation::Blank]);
    }
}

#[test]
fn a_token_with_the_name_restore_can_end_a_lost_break() {
    let (mut replica, backup) = create_show();
    save_change(&mut replica, json!([{"op": "start_break"}]));
    let rejoin = create_rejoin(&replica, 0);
    restore_backup(&mut replica, &backup, 1);
    replica.timestamp.0 += SECOND_US;
    let mut action = create_change(None, None, json!([{"op": "end_break"}]));
    let Action::ChangeManifest { request, .. } = &mut action else { unreachable!() };
    request.author = "restore".into();
    replica.apply_action(action).unwrap();
    assert_eq!(list_break_states(&join_host(&mut replica, &rejoin)), [false; 3]);
}
