//! Edits hide the content of formats that the media stage does not decode.

use trackmesh_host_core::{FrameAnnotations, HostEvent, PublishError};
use trackmesh_protocol::control::SessionUpdate;
use trackmesh_protocol::edit::{Edit, EditOperation, Verdict};
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::layout::Region;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::time::SessionTimestamp;

use crate::edits::build_edit;
use crate::network::Network;
use crate::subscriptions::change_manifest;

const REGION: Region = Region { x: 0.0, y: 0.0, width: 0.5, height: 0.5 };
const CLEAR: EditOperation = EditOperation::Clear { edit_id: EditId(1) };
/// The first bytes of a keyframe and of a dependent frame.
const VIDEO_FORMATS: [(&str, &[u8], &[u8]); 11] = [
    ("MP4", b"\0\0\0\x10moof\x01", b"\0\0\0\x10moof\x02"),
    ("H.265", b"\0\0\0\x01\x40\x01\x0c\0\0\0\x01\x42\x01\x01", b"\0\0\0\x01\x02\x01\xd0"),
    (
        "H.265 with delimiters",
        b"\0\0\0\x01\x46\x01\x10\0\0\x01\x40\x01\x0c\0\0\x01\x42\x01\x01",
        b"\0\0\0\x01\x46\x01\x30\0\0\x01\x02\x01\xd0",
    ),
    ("H.264 with lengths", b"\0\0\0\x02\x09\x10\0\0\0\x03\x65\x88\x84", b"\0\0\0\x03\x41\x9a\x24"),
    ("H.265 with lengths", b"\0\0\0\x03\x28\x01\xaf", b"\0\0\0\x03\x02\x01\xd0"),
    ("VP8", b"\x50\x42\x00\x9d\x01\x2a\x40\x01\xb4\x00", b"\x31\x02\x00\x04\x10"),
    ("VP9", b"\x82\x49\x83\x42\x00\x13\xf0", b"\x86\x00\x40\x92"),
    ("AV1", b"\x12\x00\x0a\x03\x00\x00\x00\x32\x02\x10\x00", b"\x12\x00\x32\x02\x30\x03"),
    ("MPEG-2", b"\0\0\x01\xb3\x14\x00\xb4\x35\0\0\x01\xb8\0", b"\0\0\x01\0\x01\x57"),
    ("JPEG", b"\xff\xd8\xff\xe0\x00\x10JFIF\xff\xd9", b"\xff\xd8\xff\xe0\x00\x10JFIF\xff\xd9"),
    ("WebM", b"\x1a\x45\xdf\xa3\x9f\x42\x86", b"\xa3\x41\x02\x81"),
];

fn start_network() -> Network {
    let mut network = Network::new(2);
    network.is_opaque = false;
    network.set_route(&[(1, 0, None)]);
    network
}

fn send_edit(network: &mut Network, track: &str, id: u64, operation: EditOperation) {
    let track = network.manifest.find_track(track).unwrap();
    let edit = Edit { track, ..build_edit(network, id, Some(0), operation) };
    network.send_update(0, SessionUpdate::EditChanged(edit));
}

fn list_sequences_with_payload(network: &Network) -> Vec<u64> {
    let frames = network.hosts[1].frames.iter().filter(|frame| !frame.payload.is_empty());
    frames.map(|frame| frame.metadata.sequence).collect()
}

#[test]
fn video_that_the_stage_cannot_decode_is_withheld_from_an_edit_to_the_keyframe_after_it() {
    for (name, keyframe, dependent) in VIDEO_FORMATS {
        for operation in
            [EditOperation::Mask(REGION), EditOperation::Crop(REGION), EditOperation::Blank]
        {
            let mut network = start_network();
            for index in 0..12 {
                match index {
                    3 => send_edit(&mut network, "h0/camera", 1, operation),
                    7 => send_edit(&mut network, "h0/camera", 2, CLEAR),
                    _ => {}
                }
                let payload = if index % 5 == 0 { keyframe } else { dependent };
                let result = network.publish_frame(None, payload == keyframe, payload);
                if (3..7).contains(&index) {
                    assert_eq!(result.is_ok(), operation == EditOperation::Blank, "name={name}");
                }
                network.advance_time(40);
            }
            let resumed = if keyframe == dependent { 7..12 } else { 10..12 };
            let expected = Vec::from_iter((0..3).chain(resumed));
            assert_eq!(list_sequences_with_payload(&network), expected, "{name} {operation:?}");
        }
    }
}

#[test]
fn a_leading_picture_that_may_refer_to_a_blanked_group_is_withheld() {
    let (_, keyframe, dependent) = VIDEO_FORMATS[1];
    let mut network = start_network();
    let start_us = network.get_timestamp().0 + 200_000;
    let get_timestamp = |index: u64| Some(SessionTimestamp(start_us + index * 40_000));
    for (id, index, operation) in [(1, 1, EditOperation::Blank), (2, 4, CLEAR)] {
        let edit =
            Edit { target: get_timestamp(index), ..build_edit(&network, id, None, operation) };
        network.send_update(0, SessionUpdate::EditChanged(edit));
    }
    // Each keyframe after the first has two leading pictures.
    for index in [0, 3, 1, 2, 6, 4, 5, 9, 7, 8, 12, 10, 11] {
        let metadata =
            PublishMetadata { keyframe: index % 6 == 0, timestamp_us: get_timestamp(index) };
        let payload = if metadata.keyframe { keyframe } else { dependent };
        let result =
            network.hosts[0].core.publish_frame(network.now, "camera", None, metadata, payload);
        assert_eq!(result.is_err(), [4, 5].contains(&index), "index={index}");
        network.advance_time(40);
    }
    network.advance_time(300);
    assert_eq!(list_sequences_with_payload(&network), [0, 4, 7, 8, 9, 10, 11, 12]);
}

#[test]
fn malformed_keyframes_let_no_h264_pass_a_mask() {
    let mut network = start_network();
    send_edit(&mut network, "h0/camera", 1, EditOperation::Mask(REGION));
    let idr = b"\0\0\x01\x67\0\0\x01\x68\0\0\x01\x65s";
    let frames: [(&[u8], _); 5] =
        [(idr, true), (b"odd", true), (b"\0\0\x01\x41s", false), (b"odd", true), (b"odd", false)];
    for (payload, keyframe) in frames.into_iter().chain([frames[2]]) {
        // Whether a frame is refused depends on the stage, which never answers.
        let _ = network.publish_frame(None, keyframe, payload);
        network.advance_time(40);
    }
    // Another source may send synthetic frames.
    let annotations =
        FrameAnnotations { starts_connection: true, is_opaque: true, ..Default::default() };
    let (now, metadata) = (network.now, PublishMetadata { keyframe: true, timestamp_us: None });
    let core = &mut network.hosts[0].core;
    core.publish_annotated_frame(now, "camera", None, metadata, b"new", &annotations).unwrap();
    network.advance_time(400);
    assert_eq!(list_sequences_with_payload(&network), [6]);
}

#[test]
fn an_opus_packet_with_a_copy_of_muted_audio_is_withheld() {
    // 20 ms of SILK with and without the copy, of CELT, and bytes that are not Opus.
    type PayloadBuilder = fn(u8) -> [u8; 4];
    let build_payloads: [(PayloadBuilder, bool); 4] = [
        (|index| [0x48, 0xc0, index, 7], true),
        (|index| [0x48, 0x80, index, 7], false),
        (|index| [0xf8, 0xc0, index, 7], false),
        (|_| *b"xxxx", false),
    ];
    for (build_payload, is_withheld) in build_payloads {
        let mut network = Network::new(1);
        let (track, kind) = ("h0/voice".into(), TrackKind::Audio);
        let addition = Operation::AddTrack { track, kind, bitrate_bps: 64_000, renditions: vec![] };
        change_manifest(&mut network, &[0], [addition]);
        network.hosts[0].core.set_local_readers(true);
        for index in 0..22 {
            match index {
                10 => send_edit(&mut network, "h0/voice", 1, EditOperation::Mute),
                20 => send_edit(&mut network, "h0/voice", 2, CLEAR),
                _ => {}
            }
            let (now, core) = (network.now, &mut network.hosts[0].core);
            let payload = build_payload(index);
            core.publish_frame(now, "voice", None, PublishMetadata::default(), &payload).unwrap();
            network.advance_time(20);
        }
        let audible = network.hosts[0].events.iter().filter_map(|event| match event {
            HostEvent::FramePublished(frame) if !frame.payload.is_empty() => {
                Some((frame.metadata.sequence, frame.metadata.gap))
            }
            _ => None,
        });
        let expected: &[_] = if is_withheld { &[(21, true)] } else { &[(20, false), (21, false)] };
        assert_eq!(Vec::from_iter(audible.skip(10)), expected);
    }
}

/// Publishes 12 frames with a mask on the frames 3 to 6. Returns the delivered sequence numbers.
fn publish_across_mask(payload: &[u8], keyframe_indexes: &[u64], is_opaque: bool) -> Vec<u64> {
    let mut network = start_network();
    network.is_opaque = is_opaque;
    for index in 0..12 {
        match index {
            3 => send_edit(&mut network, "h0/camera", 1, EditOperation::Mask(REGION)),
            7 => send_edit(&mut network, "h0/camera", 2, CLEAR),
            _ => {}
        }
        let result = network.publish_frame(None, keyframe_indexes.contains(&index), payload);
        network.advance_time(40);
        let is_delivered = list_sequences_with_payload(&network).contains(&index);
        assert_eq!(result.err(), (!is_delivered).then_some(PublishError::UndeclaredFormat));
    }
    list_sequences_with_payload(&network)
}

#[test]
fn only_payloads_that_are_declared_opaque_pass_a_mask() {
    for payload in [&b"\x1f\x8b\x08\0 compressed pixels"[..], &[0; 6000], br#"{"sequence": 17}"#] {
        assert_eq!(publish_across_mask(payload, &[0, 5, 10], false), [0, 1, 2, 10, 11]);
        assert_eq!(publish_across_mask(payload, &[], false), [0, 1, 2]);
        assert_eq!(publish_across_mask(payload, &[], true), Vec::from_iter(0..12));
    }
    assert_eq!(publish_across_mask(b"\0\0\x01\x41", &[0], true), Vec::from_iter(0..12));
}

#[test]
fn undeclared_payloads_that_resemble_h264_pass_without_an_edit() {
    let mut network = start_network();
    for counter in 250..300_u32 {
        network.publish_frame(None, counter == 250, &counter.to_be_bytes()).unwrap();
        network.advance_time(40);
    }
    assert_eq!(list_sequences_with_payload(&network), Vec::from_iter(0..50));
}

#[test]
fn an_undeclared_connection_that_starts_after_an_edit_waits_for_a_keyframe() {
    let mut network = start_network();
    send_edit(&mut network, "h0/camera", 1, EditOperation::Blank);
    network.advance_time(100);
    send_edit(&mut network, "h0/camera", 2, CLEAR);
    for index in 0..20 {
        network.advance_time(1000);
        assert_eq!(network.publish_frame(None, index == 18, b"frame").is_ok(), index >= 18);
    }
    let mut events = network.hosts[0].events.iter();
    assert!(events.any(|event| matches!(event, HostEvent::KeyframeRequested { .. })));
}

#[test]
fn a_restarted_publisher_withholds_undeclared_frames_under_an_earlier_mask() {
    for (name, keyframe, dependent) in VIDEO_FORMATS {
        let mut network = start_network();
        let mut mask = build_edit(&network, 1, Some(0), EditOperation::Mask(REGION));
        mask.verdict = Verdict::Accepted { target: mask.target.unwrap() };
        network.hosts[0] = network.start_host(0, 2, vec![mask]);
        for payload in [dependent, dependent, keyframe, dependent] {
            network.advance_time(40);
            network.hosts[0].core.set_local_readers(true);
            let result = network.publish_frame(None, payload == keyframe, payload);
            // Some formats resemble H.264, so they wait for the stage.
            let is_withheld = matches!(
                result,
                Err(PublishError::UndeclaredFormat | PublishError::StageUnavailable(_))
            );
            assert!(is_withheld, "name={name} result={result:?}");
        }
    }
}
