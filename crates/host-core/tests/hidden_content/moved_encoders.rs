//! An encoder continues on another track once its hidden one is removed.

use trackmesh_host_core::FrameAnnotations;
use trackmesh_protocol::frame::PublishMetadata;

use super::*;
use crate::cluster::TICK_MS;

const PUNCTUAL_UNVERIFIED: Input = Input { delay_ms: BOUNDED.delay_ms, ..UNVERIFIED };

#[test]
fn a_host_that_returns_under_another_name_airs_no_blanked_picture() {
    for input in [BOUNDED, LATE, PUNCTUAL_UNVERIFIED] {
        let show = &mut create_blanked_show(input);
        replace_publisher(show, "guest");
        show.run_for(input.delay_ms + 500);
        assert_eq!(show.count_aired_frames(CAMERA), [10; _], "{input:?}");
    }
}

#[test]
fn a_host_that_is_renamed_after_the_removal_of_its_track_airs_no_blanked_picture() {
    let show = &mut create_blanked_show(BOUNDED);
    assert!(show.change_manifest([json!({"op": "remove_track", "track": "h0/camera"})]));
    show.run_for(500);
    replace_publisher(show, "guest");
    show.run_for(3_500);
    assert_eq!(show.count_aired_frames(CAMERA), [10; _]);
}

/// Returns a show in which `h0/camera` is blanked, and `h1` has tracks without an encoder.
pub fn create_show_with_second_publisher() -> Show {
    let mut show = create_blanked_show(BOUNDED);
    let additions = [("h1/camera", "video"), ("h1/voice", "audio")].map(
        |(track, kind)| json!({"op": "add_track", "track": track, "kind": kind, "bitrate_bps": 64_000}),
    );
    assert!(show.change_manifest(additions));
    show.run_for(1_000);
    show
}

/// Publishes a frame on `track` of `h1` after `wait_ms`, and returns whether it is withheld.
pub fn is_frame_withheld(show: &mut Show, track: &str, wait_ms: u64) -> bool {
    (0..wait_ms / TICK_MS).for_each(|_| show.cluster.run_tick());
    let metadata = PublishMetadata { keyframe: true, timestamp_us: None };
    let annotations = FrameAnnotations {
        capture_time: CaptureTime::Bounded,
        is_opaque: true,
        ..Default::default()
    };
    let (now, core) = (show.cluster.now, &mut show.cluster.hosts[1].core);
    let error = core.publish_annotated_frame(now, track, None, metadata, &[1], &annotations).err();
    assert!(matches!(error, None | Some(PublishError::PrecedesClear)), "error={error:?}");
    error.is_some()
}

#[track_caller]
fn assert_new_encoder_waits_for_input_delay(show: &mut Show, track: &str) {
    let results = [200, 2_500, 500].map(|wait_ms| is_frame_withheld(show, track, wait_ms));
    assert_eq!(results, [true, true, false], "{:#?}", show.log);
}

/// Returns how many updates the removal of `track` logs.
pub fn remove_track(show: &mut Show, track: &str) -> u64 {
    let previous_revision = show.cluster.get_session().revision;
    assert!(show.change_manifest([json!({"op": "remove_track", "track": track})]));
    show.cluster.get_session().revision - previous_revision
}

#[test]
fn a_host_that_had_already_joined_withholds_the_encoder_of_a_removed_one() {
    let show = &mut create_show_with_second_publisher();
    assert!(show.change_manifest([json!({"op": "remove_host", "host": "h0"})]));
    assert_new_encoder_waits_for_input_delay(show, "camera");
}

#[test]
fn another_host_withholds_the_encoder_of_a_removed_track_whose_host_remains() {
    for is_cleared in [false, true] {
        let show = &mut create_show_with_second_publisher();
        if is_cleared {
            clear_edits(show, CAMERA);
            show.run_for(500);
        }
        assert_eq!(remove_track(show, "h0/camera"), 2, "is_cleared={is_cleared}");
        assert_new_encoder_waits_for_input_delay(show, "camera");
    }
}

#[test]
fn another_host_withholds_the_encoder_of_a_removed_voice_that_was_muted_or_in_a_break() {
    for is_muted in [false, true] {
        let show = &mut create_show_with_second_publisher();
        if is_muted {
            submit_edit(show, VOICE, EditOperation::Mute);
        } else {
            assert!(show.change_manifest([json!({"op": "start_break", "host": "h0"})]));
        }
        show.run_for(1_000);
        remove_track(show, "h0/voice");
        assert_new_encoder_waits_for_input_delay(show, "voice");
    }
}

#[test]
fn a_snapshot_postpones_a_removal_that_was_saved_late() {
    let show = &mut create_show_with_second_publisher();
    let removal = json!([{"op": "remove_track", "track": "h0/camera"}]);
    let (request, operations) =
        (show.cluster.create_request(), serde_json::from_value(removal).unwrap());
    commit_late(show, vec![Action::ChangeManifest { request, operations, expected_version: None }]);
    show.cluster.state = decode(&encode_stored(&show.cluster.state)).unwrap();
    show.cluster.start_director();
    assert!(is_frame_withheld(show, "camera", 1_500));
    assert!(!is_frame_withheld(show, "camera", 3_500));
}

#[test]
fn a_removal_withholds_no_running_encoder_of_another_host_and_none_of_another_kind() {
    let show = &mut create_show_with_second_publisher();
    assert!(!is_frame_withheld(show, "camera", 0));
    remove_track(show, "h0/camera");
    assert_eq!(["camera", "voice"].map(|track| is_frame_withheld(show, track, 200)), [false; 2]);
}

#[test]
fn the_removal_of_a_track_that_was_not_recently_hidden_logs_only_the_manifest_change() {
    let show = &mut create_show_with_second_publisher();
    assert_eq!(remove_track(show, "h0/screen"), 1);
    clear_edits(show, CAMERA);
    for operation in ["start_break", "end_break"] {
        assert!(show.change_manifest([json!({"op": operation, "host": "h0"})]));
    }
    (0..310_000 / TICK_MS).for_each(|_| show.cluster.run_tick());
    assert_eq!(["h0/camera", "h0/voice"].map(|track| remove_track(show, track)), [1; 2]);
    assert_eq!(["camera", "voice"].map(|track| is_frame_withheld(show, track, 200)), [false; 2]);
}

#[test]
fn an_encoder_that_moves_to_an_existing_track_airs_nothing_that_was_hidden() {
    for input in [BOUNDED, LATE, PUNCTUAL_UNVERIFIED] {
        for encoder in [VOICE, CAMERA] {
            let show = &mut create_blanked_show(input);
            show.encoders[VOICE].input = input;
            assert!(show.change_manifest([json!({"op": "start_break"})]));
            show.run_for(4_000);
            assert!(show.change_manifest([json!({"op": "end_break"})]));
            move_to_existing_track(show, encoder);
            if input.capture_time == CaptureTime::Bounded {
                assert_eq!(show.count_aired_frames(encoder), [10; _], "{input:?}");
            }
        }
    }
}

#[test]
fn the_removal_of_a_hidden_track_holds_no_encoder_that_was_connected_or_connects_later() {
    let show = &mut create_blanked_show(BOUNDED);
    show.run_for(UNVERIFIED.delay_ms);
    assert!(show.change_manifest([json!({"op": "remove_track", "track": "h0/camera"})]));
    assert_eq!(show.count_aired_frames(SCREEN), [10; _]);
    show.run_for(2_100);
    show.cluster.restart_host(0);
    show.run_for(800);
    assert_eq!(show.count_aired_frames(SCREEN), [10; _]);
}

#[test]
fn a_rename_airs_no_blanked_picture_however_long_it_takes() {
    let show = &mut create_blanked_show(Input { delay_ms: 75_000, ..UNVERIFIED });
    assert!(show.change_manifest([json!({"op": "remove_track", "track": "h0/camera"})]));
    show.run_for(71_000);
    show.encoders[CAMERA].track = "webcam";
    assert!(show.change_manifest(show.list_additions(CAMERA)));
    show.run_for(5_000);
    assert_eq!(show.encoders[CAMERA].last_error, Some(PublishError::UnverifiedInput));
}
