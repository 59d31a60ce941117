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

/// Saves `removal` under a blank, and checks that a new encoder of `h1` waits for its input delay.
pub fn move_to_joined_host(removal: serde_json::Value) {
    let show = &mut create_blanked_show(BOUNDED);
    let addition =
        json!({"op": "add_track", "track": "h1/camera", "kind": "video", "bitrate_bps": 64_000});
    assert!(show.change_manifest([addition]));
    show.run_for(1_000);
    assert!(show.change_manifest([removal]));
    let errors = [200, 2_500, 500].map(|wait_ms| {
        (0..wait_ms / TICK_MS).for_each(|_| show.cluster.run_tick());
        let metadata = PublishMetadata { keyframe: true, timestamp_us: None };
        let annotations = FrameAnnotations {
            capture_time: CaptureTime::Bounded,
            is_opaque: true,
            ..Default::default()
        };
        let (now, core) = (show.cluster.now, &mut show.cluster.hosts[1].core);
        core.publish_annotated_frame(now, "camera", None, metadata, &[1], &annotations).err()
    });
    let withheld = Some(PublishError::PrecedesClear);
    assert_eq!(errors, [withheld.clone(), withheld, None], "the moved encoder is not withheld");
}

#[test]
fn a_host_that_had_already_joined_withholds_the_encoder_of_a_removed_one() {
    move_to_joined_host(json!({"op": "remove_host", "host": "h0"}));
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
