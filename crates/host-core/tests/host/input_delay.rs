//! No `clear` shows a frame that may have been captured before its request.

use std::time::Duration;

use trackmesh_host_core::{CaptureTime, FrameAnnotations, PublishError};
use trackmesh_protocol::control::{DirectorMessage, HostSnapshot, SessionUpdate};
use trackmesh_protocol::edit::{Edit, EditOperation, Verdict};
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::ids::{EditId, Incarnation, TrackId};
use trackmesh_protocol::layout::Region;
use trackmesh_protocol::manifest::{Manifest, Track, TrackKind};
use trackmesh_protocol::off_air::OffAirRecord;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::time::SessionTimestamp;

use crate::edits::{build_edit, decide_edit, query_edit};
use crate::network::Network;

const CLEAR: EditOperation = EditOperation::Clear { edit_id: EditId(1) };

fn start_network() -> Network {
    let mut network = Network::new(2);
    network.route_manifest_version = 2;
    network.set_route(&[(1, 0, None)]);
    network.publish_frames(5);
    network
}

/// Publishes an H.264 keyframe with the current time.
fn publish_frame(
    network: &mut Network,
    capture_time: CaptureTime,
    lateness_ms: u64,
) -> Result<(), PublishError> {
    let added_delay = Duration::from_millis(lateness_ms);
    let annotations = FrameAnnotations { capture_time, added_delay, ..Default::default() };
    publish_annotated_frame(network, annotations)
}

fn publish_annotated_frame(
    network: &mut Network,
    annotations: FrameAnnotations,
) -> Result<(), PublishError> {
    let metadata = PublishMetadata { keyframe: true, timestamp_us: None };
    let (now, core) = (network.now, &mut network.hosts[0].core);
    let payload = b"\0\0\x01\x67\x42\0\0\x01\x68\xce\0\0\x01\x65\x88";
    core.publish_annotated_frame(now, "camera", None, metadata, payload, &annotations).map(drop)
}

/// `lead_ms` is an offset. Returns the milliseconds from the request to the target of the verdict.
fn submit_edit(
    network: &mut Network,
    id: u64,
    lead_ms: Option<i64>,
    operation: EditOperation,
) -> i64 {
    let mut edit = build_edit(network, id, lead_ms.map(|it| it * 1000), operation);
    let requested_at = network.get_timestamp();
    edit.min_target = (operation == CLEAR).then(|| edit.target.unwrap_or(requested_at));
    let verdict = decide_edit(network, edit);
    network.send_update(0, SessionUpdate::EditChanged(Edit { verdict, ..edit }));
    verdict.effective_target().unwrap().0.wrapping_sub(requested_at.0).cast_signed() / 1000
}

fn pause_publisher(network: &mut Network, pause_ms: u64) {
    network.hosts[0].is_paused = true;
    network.advance_time(pause_ms);
    network.hosts[0].is_paused = false;
}

#[test]
fn the_verdict_of_a_clear_includes_the_delay_of_input_without_capture_times() {
    let gain = EditOperation::Gain { gain_db: -6.0 };
    for (capture_time, lateness_ms, operation, leads_ms, expected_ms) in [
        (CaptureTime::Stated, 0, EditOperation::Blank, [None, None], 0),
        (CaptureTime::Bounded, 0, EditOperation::Blank, [None, None], 3_000),
        (CaptureTime::Bounded, 6_000, EditOperation::Blank, [None, None], 9_000),
        (CaptureTime::Bounded, 600_000, EditOperation::Blank, [None, None], 3_000),
        (CaptureTime::Bounded, 0, EditOperation::Blank, [None, Some(500)], 3_500),
        (CaptureTime::Bounded, 0, gain, [None, None], 0),
        // The clear cancels an edit that has not started.
        (CaptureTime::Bounded, 0, EditOperation::Blank, [Some(2_000), None], 0),
    ] {
        let mut network = start_network();
        publish_frame(&mut network, capture_time, lateness_ms).unwrap();
        submit_edit(&mut network, 1, leads_ms[0], operation);
        network.advance_time(100);
        let actual_ms = submit_edit(&mut network, 2, leads_ms[1], CLEAR);
        assert_eq!(actual_ms, expected_ms, "{capture_time:?} {operation:?} {leads_ms:?}");
    }
}

#[test]
fn a_clear_starts_at_its_verdict_and_follows_the_delay_that_the_crew_has_set() {
    let mut network = start_network();
    let operation = Operation::SetInputDelay { track: "h0/camera".into(), max_input_delay_ms: 250 };
    crate::subscriptions::change_manifest(&mut network, &[0], [operation]);
    submit_edit(&mut network, 1, None, EditOperation::Blank);
    publish_frame(&mut network, CaptureTime::Bounded, 0).unwrap();
    network.advance_time(100);
    assert_eq!(submit_edit(&mut network, 2, None, CLEAR), 250);
    network.hosts[1].frames.clear();
    for _ in 0..5 {
        publish_frame(&mut network, CaptureTime::Bounded, 0).unwrap();
        network.advance_time(100);
    }
    let edit_counts = network.hosts[1].frames.iter().map(|frame| frame.metadata.edits.len());
    assert_eq!(Vec::from_iter(edit_counts), [1, 1, 1, 0, 0]);
}

#[test]
fn the_wait_of_a_frame_without_a_timestamp_moves_it_past_no_clear() {
    for capture_time in [CaptureTime::Bounded, CaptureTime::Stated] {
        let mut network = start_network();
        publish_frame(&mut network, capture_time, 0).unwrap();
        submit_edit(&mut network, 1, None, EditOperation::Blank);
        network.advance_time(100);
        let delay_ms = submit_edit(&mut network, 2, None, CLEAR);
        network.advance_time(delay_ms.cast_unsigned() + 100);
        for (wait_ms, expected) in [(230, Err(PublishError::PrecedesClear)), (90, Ok(()))] {
            let max_wait = Duration::from_millis(wait_ms);
            let annotations = FrameAnnotations { capture_time, max_wait, ..Default::default() };
            assert_eq!(publish_annotated_frame(&mut network, annotations), expected);
        }
    }
}

#[test]
fn a_subscriber_infers_no_refusal_of_a_postponed_clear() {
    let mut network = start_network();
    let operation =
        Operation::SetInputDelay { track: "h0/camera".into(), max_input_delay_ms: 60_000 };
    crate::subscriptions::change_manifest(&mut network, &[0], [operation]);
    submit_edit(&mut network, 1, None, EditOperation::Blank);
    publish_frame(&mut network, CaptureTime::Bounded, 0).unwrap();
    let clear = build_edit(&network, 2, Some(10_000), CLEAR);
    let clear = Edit { min_target: clear.target, ..clear };
    let verdict = decide_edit(&mut network, clear);
    for _ in 0..3 {
        network.advance_time(100);
        publish_frame(&mut network, CaptureTime::Bounded, 0).unwrap();
    }
    assert_eq!(query_edit(&mut network, clear), verdict);
}

#[test]
fn a_clear_that_names_a_frame_timestamp_is_exact() {
    let mut network = start_network();
    submit_edit(&mut network, 1, None, EditOperation::Blank);
    publish_frame(&mut network, CaptureTime::Bounded, 0).unwrap();
    let clear = build_edit(&network, 2, Some(100_000), CLEAR);
    assert_eq!(decide_edit(&mut network, clear).effective_target(), clear.target);
    network.advance_time(100);
    assert_eq!(publish_frame(&mut network, CaptureTime::Bounded, 0), Ok(()));
    let result = publish_frame(&mut network, CaptureTime::Bounded, 200);
    assert_eq!(result, Err(PublishError::PrecedesClear));
}

#[test]
fn the_clear_of_a_mask_is_postponed_also_before_its_scheduled_move() {
    let mut network = start_network();
    let mask = EditOperation::Mask(Region::default());
    submit_edit(&mut network, 1, None, mask);
    publish_frame(&mut network, CaptureTime::Bounded, 0).unwrap();
    let moved = build_edit(&network, 2, Some(500_000), mask);
    decide_edit(&mut network, moved);
    decide_edit(&mut network, Edit { id: EditId(3), operation: CLEAR, ..moved });
    let clear = build_edit(&network, 4, None, EditOperation::Clear { edit_id: EditId(2) });
    let requested_at = network.get_timestamp();
    let verdict = decide_edit(&mut network, Edit { min_target: Some(requested_at), ..clear });
    assert_eq!(verdict.effective_target().unwrap().0 - requested_at.0, 3_000_000);
}

#[test]
fn the_clear_of_a_next_frame_edit_is_postponed_also_while_timestamps_lead_the_clock() {
    let mut network = start_network();
    let annotations = FrameAnnotations { capture_time: CaptureTime::Bounded, ..Default::default() };
    let timestamp_us = Some(SessionTimestamp(network.get_timestamp().0 + 200_000));
    let metadata = PublishMetadata { keyframe: true, timestamp_us };
    let (now, core) = (network.now, &mut network.hosts[0].core);
    core.publish_annotated_frame(now, "camera", None, metadata, &[1], &annotations).unwrap();
    assert_eq!(submit_edit(&mut network, 1, None, EditOperation::Blank), 200);
    assert!(submit_edit(&mut network, 2, None, CLEAR) >= 3_000);
}

#[test]
fn an_encoder_that_connects_after_a_prompt_clear_is_withheld_for_its_delay() {
    let mut network = start_network();
    submit_edit(&mut network, 1, None, EditOperation::Blank);
    network.advance_time(100);
    assert_eq!(submit_edit(&mut network, 2, None, CLEAR), 0);
    network.advance_time(2_900);
    let result = publish_frame(&mut network, CaptureTime::Bounded, 0);
    assert_eq!(result, Err(PublishError::PrecedesClear));
    network.advance_time(200);
    assert_eq!(publish_frame(&mut network, CaptureTime::Bounded, 0), Ok(()));
}

#[test]
fn a_track_that_succeeds_a_blanked_one_withholds_its_input_delay() {
    let mut network = start_network();
    submit_edit(&mut network, 1, None, EditOperation::Blank);
    publish_frame(&mut network, CaptureTime::Bounded, 0).unwrap();
    network.advance_time(1_000);
    let (track, kind) = (String::from("h0/camera"), TrackKind::Video);
    let operations = [
        Operation::RemoveTrack { track: track.clone() },
        Operation::AddTrack { track, kind, bitrate_bps: 1_500_000, renditions: Vec::new() },
    ];
    crate::subscriptions::change_manifest(&mut network, &[0], operations);
    network.advance_time(100);
    let result = publish_frame(&mut network, CaptureTime::Bounded, 0);
    assert!(result.is_err(), "the picture was captured under the blank");
    network.advance_time(3_000);
    assert_eq!(publish_frame(&mut network, CaptureTime::Bounded, 0), Ok(()));
}

#[test]
fn unverified_input_is_withheld_only_once_hidden_content_has_been_cleared() {
    for (operation, expected) in [
        (EditOperation::Gain { gain_db: -6.0 }, Ok(())),
        (EditOperation::Blank, Err(PublishError::UnverifiedInput)),
        (EditOperation::Mask(Region::default()), Err(PublishError::UnverifiedInput)),
    ] {
        let mut network = start_network();
        assert_eq!(publish_frame(&mut network, CaptureTime::Unverified, 0), Ok(()));
        submit_edit(&mut network, 1, None, operation);
        network.advance_time(100);
        submit_edit(&mut network, 2, None, CLEAR);
        network.advance_time(60_000);
        assert_eq!(publish_frame(&mut network, CaptureTime::Unverified, 0), expected);
        assert_eq!(publish_frame(&mut network, CaptureTime::Bounded, 0), Ok(()));
    }
}

#[test]
fn a_picture_of_unknown_age_is_withheld_and_brings_back_no_mask() {
    let mut network = start_network();
    submit_edit(&mut network, 1, None, EditOperation::Mask(Region::default()));
    network.advance_time(100);
    submit_edit(&mut network, 2, None, CLEAR);
    network.advance_time(25_000);
    let result = publish_frame(&mut network, CaptureTime::Bounded, 30_000);
    assert_eq!(result, Err(PublishError::PrecedesClear));
    assert_eq!(publish_frame(&mut network, CaptureTime::Bounded, 20_000), Ok(()));
}

#[test]
fn a_clear_that_many_later_ones_follow_still_withholds_older_frames() {
    let mut network = start_network();
    for id in (1..2_200).step_by(2) {
        let mask = EditOperation::Mask(Region::default());
        let operation = if id == 1 { EditOperation::Blank } else { mask };
        for (id, operation) in
            [(id, operation), (id + 1, EditOperation::Clear { edit_id: EditId(id) })]
        {
            let edit = build_edit(&network, id, Some(id.cast_signed()), operation);
            let verdict = Verdict::Accepted { target: edit.target.unwrap() };
            network.send_update(0, SessionUpdate::EditChanged(Edit { verdict, ..edit }));
        }
    }
    network.advance_time(5_000);
    let result = publish_frame(&mut network, CaptureTime::Bounded, 9_000);
    assert_eq!(result, Err(PublishError::PrecedesClear));
}

#[test]
fn a_next_frame_clear_after_a_pause_does_not_precede_its_request() {
    for pause_ms in [0, 1_800] {
        let mut network = start_network();
        submit_edit(&mut network, 1, None, EditOperation::Blank);
        network.advance_time(2_000);
        pause_publisher(&mut network, pause_ms);
        let clear = build_edit(&network, 2, None, CLEAR);
        let min_target = Some(network.get_timestamp());
        network.send_update(0, SessionUpdate::EditChanged(Edit { min_target, ..clear }));
        network.advance_time(1_500);
        // The frame was captured 500 ms before the request.
        let result = publish_frame(&mut network, CaptureTime::Stated, 2_000);
        assert_eq!(result, Err(PublishError::PrecedesClear), "pause_ms={pause_ms}");
    }
}

/// Renews a host after `pause_ms`, with a snapshot that lists `operations` from 100 ms after the
/// start of the pause. Returns the result for a frame that was captured before that pause.
fn publish_late_frame(pause_ms: u64, operations: &[EditOperation]) -> Result<(), PublishError> {
    let mut network = Network::new(2);
    network.advance_time(2_000);
    let edits = Vec::from_iter((1..).zip(operations).map(|(id, operation)| {
        let edit = build_edit(&network, id, Some(100_000 * id.cast_signed()), *operation);
        Edit { verdict: Verdict::Accepted { target: edit.target.unwrap() }, ..edit }
    }));
    pause_publisher(&mut network, pause_ms);
    let snapshot = HostSnapshot {
        revision: 10,
        manifest: network.manifest.clone(),
        peers: network.list_peers(),
        ended_incarnations: [(network.get_host_id(0), Incarnation(1))].into(),
        edits,
        ..HostSnapshot::default()
    };
    let message = DirectorMessage::Snapshot(snapshot.into());
    network.hosts[0].core.handle_director_message(network.now, message);
    network.advance_time(1_500);
    publish_frame(&mut network, CaptureTime::Bounded, 15_000)
}

#[test]
fn a_new_process_withholds_what_a_removed_track_may_have_hidden() {
    for (kind, expected) in
        [(TrackKind::Video, Err(PublishError::PrecedesClear)), (TrackKind::Audio, Ok(()))]
    {
        let mut network = Network::new(1);
        network.advance_time(5_000);
        crate::rejoin::expire_host(&mut network);
        let (host, timestamp) = (network.get_host_id(0), network.get_timestamp());
        let (manifest, mut off_air) = (network.manifest.clone(), OffAirRecord::default());
        let mut previous =
            Manifest { next_track_id: network.get_track_id(), ..(*manifest).clone() };
        let (_, removed) = previous.tracks.pop_first().unwrap();
        previous.tracks.insert(TrackId(99), Track { kind, ..removed });
        off_air.record_change([&previous, &manifest], timestamp, |_| Some(timestamp));
        let snapshot = HostSnapshot { manifest, off_air, ..HostSnapshot::default() };
        for message in [
            DirectorMessage::Welcome { host, incarnation: Incarnation(2), timestamp },
            DirectorMessage::Snapshot(snapshot.into()),
        ] {
            network.hosts[0].core.handle_director_message(network.now, message);
        }
        network.advance_time(2_500);
        assert_eq!(publish_frame(&mut network, CaptureTime::Bounded, 0), expected);
        network.advance_time(1_000);
        assert_eq!(publish_frame(&mut network, CaptureTime::Bounded, 0), Ok(()));
    }
}

#[test]
fn a_renewal_withholds_no_late_track_without_edits() {
    assert_eq!([0, 11_000].map(|pause_ms| publish_late_frame(pause_ms, &[])), [Ok(()), Ok(())]);
}

#[test]
fn a_renewal_withholds_the_frames_before_the_last_listed_clear_also_after_a_pause() {
    for pause_ms in [0, 11_000] {
        // The snapshot may omit a `blank` that preceded the mask.
        let result = publish_late_frame(pause_ms, &[EditOperation::Mask(Region::default()), CLEAR]);
        assert_eq!(result, Err(PublishError::PrecedesClear), "pause_ms={pause_ms}");
    }
}
