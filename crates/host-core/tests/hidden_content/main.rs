//! No program or recording gets what was hidden from it at its capture, and all else returns to air.

mod cluster;
mod known_issues;
mod late_commits;
mod moved_encoders;
mod restarts;
mod show;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use trackmesh_director_core::{Action, Command, DirectorState, EditTarget};
use trackmesh_host_core::{CaptureTime, PublishError};
use trackmesh_protocol::codec::{decode, encode_stored};
use trackmesh_protocol::edit::EditOperation;

use self::cluster::{Fault, HOST_COUNT};
use self::show::*;

const STEP_COUNT: usize = 30;
const TRACK_NAMES: [[&str; 2]; 2] = [["voice", "microphone"], ["camera", "webcam"]];

fn build_edit(show: &mut Show, encoder: usize, operation: EditOperation) -> Action {
    let (request, track) = (show.cluster.create_request(), show.get_track_name(encoder));
    show.record_step(format_args!("{operation:?} of {track}"));
    let target = EditTarget::NextFrame;
    Action::SubmitEdit { request, track, target, operation, publisher_clock_lead_us: 0 }
}

fn submit_edit(show: &mut Show, encoder: usize, operation: EditOperation) {
    let action = build_edit(show, encoder, operation);
    // The track may be absent.
    _ = show.cluster.apply_action(action);
}

fn clear_edits(show: &mut Show, encoder: usize) {
    for edit in show.list_uncleared_edits(encoder) {
        submit_edit(show, encoder, EditOperation::Clear { edit_id: edit.id });
    }
}

/// Returns a show whose camera has been blanked for 4 s.
fn create_blanked_show(camera: Input) -> Show {
    let mut show = Show::new(STATED, camera);
    submit_edit(&mut show, CAMERA, EditOperation::Blank);
    show.run_for(4_000);
    show
}

fn end_faults(show: &mut Show) {
    show.record_step("faults end");
    show.cluster.hosts.iter_mut().for_each(|host| host.fault = None);
}

/// Removes the track of `encoder`, and adds it again under either of two names.
fn replace_track(show: &mut Show, random: &mut ChaCha8Rng, encoder: usize) {
    let mut operations = vec![json!({"op": "remove_track", "track": show.get_track_name(encoder)})];
    if random.random_bool(0.5) {
        show.change_manifest(std::mem::take(&mut operations));
        show.run_for(*[300, 11_000].choose(random).unwrap());
    }
    show.encoders[encoder].track = TRACK_NAMES[encoder].choose(random).unwrap();
    operations.extend(show.list_additions(encoder));
    show.change_manifest(operations);
}

/// Adds a track, removes that of `encoder` 1 s later, and continues on the new one.
fn move_to_existing_track(show: &mut Show, encoder: usize) {
    let (old_name, removal) = (
        show.encoders[encoder].track,
        json!({"op": "remove_track", "track": show.get_track_name(encoder)}),
    );
    let new_name = TRACK_NAMES[encoder].into_iter().find(|name| *name != old_name).unwrap();
    show.encoders[encoder].track = new_name;
    let additions = show.list_additions(encoder);
    show.encoders[encoder].track = old_name;
    show.change_manifest(additions);
    show.run_for(1_000);
    show.change_manifest([removal]);
    show.encoders[encoder].track = new_name;
    show.run_for(7_500);
}

fn replace_publisher(show: &mut Show, name: &'static str) {
    let old_name = std::mem::replace(&mut show.cluster.host_names[0], name);
    let replacement =
        [json!({"op": "remove_host", "host": old_name}), json!({"op": "add_host", "host": name})];
    let additions = [VOICE, CAMERA, SCREEN].map(|encoder| show.list_additions(encoder));
    show.change_manifest([&replacement[..], &additions.concat()].concat());
    // The screen may now be a renamed camera.
    show.encoders[SCREEN].input = STATED;
    show.cluster.invite_host(0);
    show.cluster.restart_host(0);
}

/// Stops the director, and applies `actions` 6 s after their proposal.
fn commit_late(show: &mut Show, actions: Vec<Action>) {
    show.record_step("late commit");
    show.cluster.stop_director();
    let timestamp = show.cluster.get_timestamp();
    show.run_for(6_000);
    for action in actions {
        show.cluster.state.apply_command(&Command::new(timestamp, action)).0.unwrap();
    }
}

fn commit_end_break_late(show: &mut Show) {
    let operations = serde_json::from_value(json!([{"op": "end_break"}])).unwrap();
    let request = show.cluster.create_request();
    commit_late(show, vec![Action::ChangeManifest { request, operations, expected_version: None }]);
}

/// Also starts the director again.
fn commit_clears_late(show: &mut Show, encoder: usize) {
    let edits = show.list_uncleared_edits(encoder).into_iter();
    let clears = edits.map(|it| build_edit(show, encoder, EditOperation::Clear { edit_id: it.id }));
    let clears = clears.collect();
    commit_late(show, clears);
    show.cluster.start_director();
}

fn write_backup(show: &Show) -> (DirectorState, [&'static str; 3]) {
    (show.cluster.state.clone(), show.encoders.each_ref().map(|encoder| encoder.track))
}

/// The encoders continue on the tracks of `backup`.
fn restore_backup(show: &mut Show, (state, names): &(DirectorState, [&'static str; 3])) {
    end_faults(show);
    show.run_for(1_500);
    show.record_step("restore");
    show.cluster.restore_backup(state);
    show.encoders.iter_mut().zip(names).for_each(|(encoder, name)| encoder.track = name);
    show.run_for(1_500);
}

fn change_subscriptions(show: &mut Show, random: &mut ChaCha8Rng) {
    let track = show.get_track_name(VOICE);
    let operations = (1..HOST_COUNT).flat_map(|index| {
        let bus = ["program", "monitor"].choose(random).unwrap();
        let mut subscription = show.build_subscription(VOICE, index, bus);
        subscription["standby"] = random.random_bool(0.2).into();
        let removal = json!({"op": "unsubscribe", "host": format!("h{index}"), "track": track});
        [subscription].into_iter().chain(random.random_bool(0.3).then_some(removal))
    });
    show.change_manifest(Vec::from_iter(operations));
}

fn run_random_show(seed: u64) {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let inputs = [0; 2].map(|_| *[STATED, BOUNDED, LATE, UNVERIFIED].choose(random).unwrap());
    let show = &mut Show::new(inputs[VOICE], inputs[CAMERA]);
    show.record_step(format_args!("seed={seed}"));
    let mut backup = write_backup(show);
    for _ in 0..STEP_COUNT {
        let (encoder, index) = (random.random_range(0..2), random.random_range(0..HOST_COUNT));
        match random.random_range(0..24) {
            0..2 => {
                submit_edit(show, encoder, [EditOperation::Mute, EditOperation::Blank][encoder])
            }
            2..4 => clear_edits(show, encoder),
            4 => _ = show.change_manifest(json!([{"op": "start_break"}])),
            5..7 => _ = show.change_manifest(json!([{"op": "end_break"}])),
            7..11 => change_subscriptions(show, random),
            11..13 => replace_track(show, random, encoder),
            13 => {
                show.record_step(format_args!("h{index} restarts"));
                show.cluster.restart_host(index);
            }
            14 => {
                let fault = *[Fault::Pause, Fault::Isolation].choose(random).unwrap();
                show.record_step(format_args!("{fault:?} of h{index}"));
                show.cluster.hosts[index].fault = Some(fault);
            }
            15..17 => end_faults(show),
            17 => backup = write_backup(show),
            18 => restore_backup(show, &backup),
            19 => commit_clears_late(show, encoder),
            20 => {
                commit_end_break_late(show);
                if random.random_bool(0.5) {
                    show.cluster.state = decode(&encode_stored(&show.cluster.state)).unwrap();
                }
                show.cluster.start_director();
            }
            21 => {
                let input = &mut show.encoders[encoder].input;
                if input.capture_time == CaptureTime::Bounded && input.lateness_ms < 5_000 {
                    input.delay_ms += 2_500;
                    input.lateness_ms += 2_500;
                    show.record_step(format_args!("encoder {encoder} stalls"));
                }
            }
            22 if inputs[encoder].capture_time != CaptureTime::Unverified => {
                move_to_existing_track(show, encoder);
                backup = write_backup(show);
            }
            _ if random.random_bool(0.5) => {
                // Only its own track's name bounds the capture time of an unverified encoder.
                let is_verified =
                    inputs.iter().all(|it| it.capture_time != CaptureTime::Unverified);
                let names = if is_verified { &["h0", "guest"][..] } else { &["h0"] };
                replace_publisher(show, names.choose(random).unwrap());
                backup = write_backup(show);
            }
            // A host that misses this long gets a snapshot.
            _ => show.run_for(21_000),
        }
        show.run_for(*[30, 330, 1_030, 2_530].choose(random).unwrap());
    }

    end_faults(show);
    show.run_for(3_000);
    for encoder in [VOICE, CAMERA] {
        clear_edits(show, encoder);
        let mut operations = show.list_additions(encoder);
        operations[0] = json!({"op": "end_break"});
        assert!(show.change_manifest(operations));
        // The crew confirms an unverified encoder.
        if inputs[encoder].capture_time == CaptureTime::Unverified {
            show.encoders[encoder].input.capture_time = CaptureTime::Bounded;
            show.encoders[encoder].input.lateness_ms = UNVERIFIED.delay_ms - BOUNDED.delay_ms;
        }
    }
    show.run_for(13_000);
    show.cluster.stop_director();
    for encoder in [VOICE, CAMERA, SCREEN] {
        assert_eq!(show.count_aired_frames(encoder), [10; _], "{encoder}: {:#?}", show.log);
    }
}

/// `HIDDEN_CONTENT_SEEDS=FIRST..END` selects other seeds.
#[test]
fn random_changes_and_faults_air_nothing_that_was_hidden() {
    let seeds = std::env::var("HIDDEN_CONTENT_SEEDS").unwrap_or("0..100".into());
    let (first, end) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).for_each(run_random_show);
}

#[test]
fn a_renewal_tells_a_publisher_the_bus_of_a_subscriber_that_was_cut_off_too() {
    for (bus, expected_count) in [("monitor", 0), ("program", 10)] {
        let mut show = Show::new(STATED, STATED);
        let track = show.get_track_name(VOICE);
        show.change_manifest(json!([{"op": "unsubscribe", "host": "h1", "track": track}]));
        show.run_for(3_000);
        show.cluster.hosts[0].fault = Some(Fault::Isolation);
        show.run_for(3_000);
        show.cluster.hosts[1].fault = Some(Fault::Isolation);
        show.change_manifest([show.build_subscription(VOICE, 1, bus)]);
        show.run_for(2_000);
        show.cluster.stop_director();
        end_faults(&mut show);
        show.run_for(5_000);
        assert_eq!(show.count_aired_frames(VOICE), [10, expected_count, 10, 10], "bus={bus}");
    }
}

#[test]
fn a_return_from_the_monitor_bus_withholds_an_unverified_voice_from_no_other_audience() {
    let mut show = Show::new(UNVERIFIED, STATED);
    for bus in ["monitor", "program"] {
        show.change_manifest([show.build_subscription(VOICE, 1, bus)]);
        show.run_for(6_000);
    }
    assert_eq!(show.count_aired_frames(VOICE), [10, 0, 10, 10]);
}

#[test]
fn a_recording_has_the_frames_that_air_after_talkback() {
    let mut show = Show::new(STATED, STATED);
    // The first frame after talkback may repeat the last one of it.
    for (bus, expected) in [("monitor", [10, 0, 0, 0]), ("program", [10, 9, 9, 9])] {
        show.run_for(50);
        show.change_manifest([1, 2].map(|index| show.build_subscription(VOICE, index, bus)));
        assert_eq!(show.count_aired_frames(VOICE), expected, "bus={bus}");
        show.run_for(50);
    }
}

#[test]
fn a_track_that_was_removed_under_an_edit_returns_hidden_from_a_restore() {
    for (is_cleared, expected_count) in [(false, 0), (true, 10)] {
        let show = &mut Show::new(STATED, STATED);
        let backup = write_backup(show);
        submit_edit(show, CAMERA, EditOperation::Blank);
        show.run_for(1_000);
        if is_cleared {
            clear_edits(show, CAMERA);
            show.run_for(3_000);
        }
        show.change_manifest([json!({"op": "remove_track", "track": "h0/camera"})]);
        restore_backup(show, &backup);
        show.run_for(5_000);
        assert_eq!(show.count_aired_frames(CAMERA), [expected_count; _], "{is_cleared}");
    }
}

#[test]
fn a_break_that_ends_while_its_host_joins_again_waits_for_the_delay_of_the_input() {
    let mut show = Show::new(BOUNDED, STATED);
    let backup = show.cluster.state.clone();
    show.change_manifest([json!({"op": "start_break"})]);
    show.run_for(4_000);
    show.cluster.restore_backup(&backup);
    show.change_manifest([json!({"op": "end_break"})]);
    show.run_for(1_900);
    assert_eq!(show.count_aired_frames(VOICE), [0; _]);
    show.run_for(500);
    assert_eq!(show.count_aired_frames(VOICE), [10; _]);
}

#[test]
fn a_break_ends_when_its_change_is_saved_and_not_when_it_was_proposed() {
    for is_snapshot in [false, true] {
        let mut show = Show::new(BOUNDED, STATED);
        show.change_manifest([json!({"op": "start_break"})]);
        show.run_for(1_000);
        commit_end_break_late(&mut show);
        if is_snapshot {
            show.cluster.state = decode(&encode_stored(&show.cluster.state)).unwrap();
        }
        show.cluster.start_director();
        show.run_for(4_000);
        assert_eq!(show.count_aired_frames(VOICE), [10; _], "is_snapshot={is_snapshot}");
    }
}

#[test]
fn a_forward_step_of_the_clock_shortens_no_input_delay() {
    let show = &mut Show::new(BOUNDED, BOUNDED);
    show.change_manifest([json!({"op": "start_break"})]);
    submit_edit(show, CAMERA, EditOperation::Blank);
    show.run_for(4_000);
    show.change_manifest([json!({"op": "end_break"})]);
    clear_edits(show, CAMERA);
    show.run_for(100);
    show.cluster.clock_step_us = 10_000_000;
    show.run_for(5_000);
    assert_eq!([VOICE, CAMERA].map(|encoder| show.count_aired_frames(encoder)), [[10; _]; 2]);
}

#[test]
fn an_unverified_encoder_is_told_when_ended_talkback_keeps_it_out_of_a_recording() {
    let mut show = Show::new(UNVERIFIED, STATED);
    let removals =
        ["h1", "h2"].map(|host| json!({"op": "unsubscribe", "host": host, "track": "h0/voice"}));
    show.change_manifest([1, 2].map(|index| show.build_subscription(VOICE, index, "monitor")));
    show.change_manifest(removals);
    show.run_for(12_000);
    assert_eq!(show.encoders[VOICE].last_error, None);
    assert!(show.change_manifest([json!({"op": "start_recording", "host": "h0"})]));
    assert_eq!(show.count_aired_frames(VOICE), [10, 0, 0, 0]);
    assert_eq!(show.encoders[VOICE].last_error, Some(PublishError::UnverifiedInput));
}
