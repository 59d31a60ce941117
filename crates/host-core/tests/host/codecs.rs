//! Edits hide the content of formats that the media stage does not decode.

use trackmesh_host_core::{FrameAnnotations, HostEvent};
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
            let mut network = Network::new(2);
            network.set_route(&[(1, 0, None)]);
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
    let mut network = Network::new(2);
    network.set_route(&[(1, 0, None)]);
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
    assert_eq!(list_sequences_with_payload(&network), [0, 4, 7, 8, 9, 10, 11, 12]);
}

#[test]
fn malformed_keyframes_let_no_h264_pass_a_mask() {
    let mut network = Network::new(2);
    network.set_route(&[(1, 0, None)]);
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
    let annotations = FrameAnnotations { starts_connection: true, ..Default::default() };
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
fn publish_across_mask(payload: &[u8], keyframe_indexes: &[u64]) -> Vec<u64> {
    let mut network = Network::new(2);
    network.set_route(&[(1, 0, None)]);
    for index in 0..12 {
        match index {
            3 => send_edit(&mut network, "h0/camera", 1, EditOperation::Mask(REGION)),
            7 => send_edit(&mut network, "h0/camera", 2, CLEAR),
            _ => {}
        }
        let annotations = FrameAnnotations { starts_connection: index == 0, ..Default::default() };
        let keyframe = keyframe_indexes.contains(&index);
        let metadata = PublishMetadata { keyframe, timestamp_us: None };
        let (now, core) = (network.now, &mut network.hosts[0].core);
        let result =
            core.publish_annotated_frame(now, "camera", None, metadata, payload, &annotations);
        network.advance_time(40);
        assert_eq!(result.is_ok(), list_sequences_with_payload(&network).contains(&index));
    }
    list_sequences_with_payload(&network)
}

fn build_random_bytes(length: usize) -> Vec<u8> {
    let states = std::iter::successors(Some(7u64), |state| {
        Some(state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1))
    });
    states.skip(1).take(length).map(|state| (state >> 56) as u8).collect()
}

/// Returns one picture of the `lavfi` graph.
fn render_picture(graph: &str, pixel_format: &str) -> Vec<u8> {
    let output = std::process::Command::new("ffmpeg")
        .args(["-v", "error", "-f", "lavfi", "-i", graph, "-frames:v", "1"])
        .args(["-pix_fmt", pixel_format, "-f", "rawvideo", "-"])
        .output()
        .expect("the test needs ffmpeg");
    assert!(output.status.success(), "graph={graph} output={output:?}");
    output.stdout
}

#[test]
fn raw_pixels_are_withheld_under_a_mask() {
    for graph in [
        "testsrc=size=64x48",
        "mandelbrot=size=64x48,noise=alls=12",
        "color=white:size=64x48,drawbox=20:20:2:10:black:fill,drawbox=20:20:8:2:black:fill",
    ] {
        for pixel_format in
            ["gray", "yuv420p", "yuyv422", "rgb24", "rgba", "yuv420p10le", "rgb48be"]
        {
            let sequences = publish_across_mask(&render_picture(graph, pixel_format), &[0, 5, 10]);
            assert_eq!(sequences, [0, 1, 2, 10, 11], "graph={graph} pixel_format={pixel_format}");
        }
    }
}

#[test]
fn raw_pixels_need_a_keyframe_only_after_an_edit_and_if_their_source_flags_them() {
    let payload = render_picture("testsrc=size=64x48", "yuv420p");
    assert_eq!(publish_across_mask(&payload, &[]), [0, 1, 2, 7, 8, 9, 10, 11]);
    assert_eq!(publish_across_mask(&payload, &[2, 9]), [0, 1, 2, 9, 10, 11]);
}

#[test]
fn synthetic_frames_with_any_usual_filler_pass_a_mask() {
    let random = build_random_bytes(6000);
    let build_ramp = |period| Vec::from_iter((0..6000_usize).map(|index| (index % period) as u8));
    for (name, filler) in [
        ("none", Vec::new()),
        ("zeros", vec![0; 6000]),
        ("repeated word", 7_u64.to_be_bytes().repeat(750)),
        ("repeated digest", random[..32].repeat(190)),
        ("repeated block", random[..1000].repeat(6)),
        ("repeated text", b"h0/camera 17 1800000000000000;".repeat(200)),
        ("ramp of 256", build_ramp(256)),
        ("ramp of 251", build_ramp(251)),
        ("32-bit counter", (0..1500_u32).flat_map(u32::to_be_bytes).collect()),
        ("64-bit counter", (900..1650_u64).flat_map(u64::to_le_bytes).collect()),
        ("decimal digits", random.iter().map(|byte| b'0' + byte % 10).collect()),
        ("random", random.clone()),
    ] {
        for header in [&br#"{"sequence": 17, "timestamp_us": 1800000000000000}"#[..], &random[..21]]
        {
            let payload = [header, &filler, &random[..4]].concat();
            assert_eq!(publish_across_mask(&payload, &[0]), Vec::from_iter(0..12), "name={name}");
        }
    }
}

#[test]
fn a_restarted_publisher_withholds_masked_frames_until_a_keyframe_shows_their_format() {
    let (_, vp8_keyframe, vp8_frame) = VIDEO_FORMATS[5];
    let random = build_random_bytes(2000);
    let padded = [&random[..20], &[0; 500]].concat();
    // A real VP8 frame can repeat a pattern for hundreds of bytes.
    let vp8_frame =
        &[vp8_frame, &random[..100], &random[..29].repeat(9), &random[..40]].concat()[..];
    // Whether the frames before the keyframe pass, and those from it on.
    for (keyframe, dependent, expected) in [
        (vp8_keyframe, vp8_frame, [false, false]),
        (&random, &random, [false, true]),
        (&padded, &padded, [true, true]),
    ] {
        let mut network = Network::new(1);
        let mut mask = build_edit(&network, 1, Some(0), EditOperation::Mask(REGION));
        mask.verdict = Verdict::Accepted { target: mask.target.unwrap() };
        network.hosts[0] = network.start_host(0, 2, vec![mask]);
        for index in 0..6 {
            network.advance_time(40);
            let annotations = FrameAnnotations {
                starts_connection: index == 0,
                awaits_first_keyframe: index < 3,
                ..Default::default()
            };
            let metadata = PublishMetadata { keyframe: index == 3, timestamp_us: None };
            let payload = if metadata.keyframe { keyframe } else { dependent };
            let (now, core) = (network.now, &mut network.hosts[0].core);
            let result =
                core.publish_annotated_frame(now, "camera", None, metadata, payload, &annotations);
            assert_eq!(result.is_ok(), expected[index / 3], "index={index} result={result:?}");
        }
        let mut events = network.hosts[0].events.iter();
        assert_eq!(
            events.any(|it| matches!(it, HostEvent::KeyframeRequested { .. })),
            !expected[0]
        );
    }
}

/// Connects between two keyframes to a first incarnation. Returns whether each of `payloads` passes
/// a mask that starts at the one with `masked_index`.
fn publish_without_keyframe(payloads: &[Vec<u8>], masked_index: usize) -> Vec<bool> {
    let mut network = Network::new(2);
    network.set_route(&[(1, 0, None)]);
    for (index, payload) in payloads.iter().enumerate() {
        if index == masked_index {
            send_edit(&mut network, "h0/camera", 1, EditOperation::Mask(REGION));
        }
        let annotations = FrameAnnotations {
            starts_connection: index == 0,
            awaits_first_keyframe: true,
            ..Default::default()
        };
        let (now, core) = (network.now, &mut network.hosts[0].core);
        let metadata = PublishMetadata::default();
        _ = core.publish_annotated_frame(now, "camera", None, metadata, payload, &annotations);
        network.advance_time(40);
    }
    let sequences = list_sequences_with_payload(&network);
    (0..payloads.len() as u64).map(|sequence| sequences.contains(&sequence)).collect()
}

#[test]
fn a_first_incarnation_withholds_masked_inter_frames_before_a_keyframe() {
    let vp8_frame = [VIDEO_FORMATS[5].2, &build_random_bytes(2000)].concat();
    let others = VIDEO_FORMATS.iter().filter(|(name, ..)| *name != "VP8");
    for payload in others.map(|(_, _, dependent)| dependent.to_vec()).chain([vp8_frame]) {
        let payloads = vec![payload; 3];
        assert_eq!(publish_without_keyframe(&payloads, 0), [false; 3], "payloads={payloads:?}");
    }
}

#[test]
fn a_first_inter_frame_that_resembles_padding_exempts_no_later_one() {
    let bodies = [vec![0; 2000], build_random_bytes(2000), vec![0; 2000]];
    let payloads = bodies.map(|body| [VIDEO_FORMATS[5].2, &body].concat());
    assert_eq!(publish_without_keyframe(&payloads, 0), [true, false, false]);
}

#[test]
fn real_inter_frames_pass_only_until_a_mask() {
    for options in [
        "libvpx",
        "libvpx -deadline realtime -error-resilient 1",
        "libvpx-vp9",
        "libvpx-vp9 -deadline realtime -error-resilient 1",
        "libvpx-vp9 -pix_fmt yuv444p",
    ] {
        let command = format!("-v error -f lavfi -i testsrc2=64x48 -frames 40 -c:v {options}");
        let output = std::process::Command::new("ffmpeg")
            .args(command.split(' ').chain(["-f", "ivf", "-"]))
            .output()
            .expect("the test needs ffmpeg");
        assert!(output.status.success(), "options={options} output={output:?}");
        let (mut frames, mut blocks, mut rest) = (Vec::new(), Vec::new(), &output.stdout[32..]);
        while let Some((header, tail)) = rest.split_first_chunk::<12>() {
            let frame;
            (frame, rest) = tail.split_at(u16::from_le_bytes([header[0], header[1]]).into());
            frames.push(frame.to_vec());
            blocks.push([header, frame].concat());
        }
        let expected = Vec::from_iter((0..39).map(|index| index < 20));
        for payloads in [frames, blocks] {
            assert_eq!(publish_without_keyframe(&payloads[1..], 20), expected, "options={options}");
        }
    }
}

#[test]
fn random_filler_passes_a_mask_without_any_keyframe() {
    let random = build_random_bytes(100 * 2000);
    let headers: [fn(u64) -> Vec<u8>; 4] = [
        |index| index.to_le_bytes().into(),
        |index| index.to_be_bytes().into(),
        |index| format!(r#"{{"sequence": {index}}}"#).into(),
        |_| Vec::new(),
    ];
    for build_header in headers {
        let fillers = (0..).zip(random.chunks(2000));
        let payloads = fillers.map(|(index, filler)| [&build_header(index), filler].concat());
        assert_eq!(publish_without_keyframe(&Vec::from_iter(payloads), 0), [true; 100]);
    }
}
