use mpeg2ts_reader::packet::Packet;
use trackmesh_protocol::edit::{AppliedEdit, EditOperation};
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::layout::Region;

use super::*;
use crate::ingest::{SourceEvent, SourceFrame};
use crate::mpegts::{Demuxer, Framing};
use crate::test_frames::*;

const REGION: Region = Region { x: 0.0, y: 0.0, width: 0.5, height: 0.5 };
const FRAME_INTERVAL_US: u64 = 40_000;

fn build_frame_metadata(frame_index: u64) -> FrameMetadata {
    build_metadata(SessionTimestamp(frame_index * FRAME_INTERVAL_US))
}

fn demux_output(output: &mut MpegTsOutput, now_us: u64) -> Vec<SourceEvent> {
    let packets = output.take_output(SessionTimestamp(now_us));
    let mut demuxer = Demuxer::new(Framing::ByteStream);
    [demuxer.handle_input(&packets).unwrap(), demuxer.finish_input()].concat()
}

/// Sends frames written as a type (`I`, `P`, `B`, `R` for a recovery point, `A` for audio or `X` for
/// an empty payload), a presentation index, then `*` if `operation` applies or `?` after a gap.
/// Returns the output.
fn send_frames(kind: TrackKind, operation: EditOperation, frames: &str) -> Vec<SourceFrame> {
    let mut output = MpegTsOutput::new(&[kind]).unwrap();
    for frame in frames.split(' ') {
        let mut metadata =
            build_frame_metadata(frame[1..].trim_end_matches(['*', '?']).parse().unwrap());
        let edit =
            AppliedEdit { id: EditId(7), target_timestamp_us: SessionTimestamp(0), operation };
        metadata.edits = frame.ends_with('*').then_some(edit).into_iter().collect();
        metadata.gap = frame.ends_with('?');
        let payload = match &frame[..1] {
            "I" => build_payload(Codec::H264, 10),
            "A" => build_payload(Codec::Aac, 10),
            "R" => join_units(&[SPS, PPS, RECOVERY_POINT, PREDICTED_SLICE]),
            "X" => Bytes::new(),
            _ => join_units(&[PREDICTED_SLICE]),
        };
        let result = output.handle_frame(metadata.timestamp_us, 0, &metadata, &payload);
        let is_applied = matches!(operation, EditOperation::Mask(_) | EditOperation::Crop(_))
            && !payload.is_empty();
        let is_withheld = frame.ends_with('*') && !is_applied;
        assert_eq!(result == Err(WithholdReason::Edited(edit.id)), is_withheld);
    }
    output.release_held_frames();
    select_frames(demux_output(&mut output, 0))
}

/// Omits black and silence, which lack the body of `build_payload`.
fn list_indices(frames: &[SourceFrame]) -> Vec<i64> {
    let is_source = |frame: &&SourceFrame| {
        frame.payload.ends_with(&[9, 10]) || frame.payload.ends_with(PREDICTED_SLICE)
    };
    let times_us = frames
        .iter()
        .filter(is_source)
        .map(|frame| frame.presentation_time_us - PRESENTATION_DELAY_US);
    times_us.map(|time_us| time_us / FRAME_INTERVAL_US.cast_signed()).collect()
}

#[test]
fn blanked_video_and_frames_predicted_from_it_are_withheld() {
    for (frames, expected) in [
        ("P0 I1 P2 P3* I4* P5 P6 I7 P8", vec![1, 2, 7, 8]),
        ("I0 P3* B1 B2* P4 I5", vec![0, 5]),
        ("I0 P3 B1* B2 P4 I5", vec![0, 3, 5]),
        ("I0 P1 P3? P4 I6? P7", vec![0, 1, 6, 7]),
        ("I0 X1 P2 I3", vec![0, 3]),
    ] {
        let output = send_frames(TrackKind::Video, EditOperation::Blank, frames);
        assert_eq!(list_indices(&output), expected, "frames={frames:?}");
    }
}

#[test]
fn pictures_that_the_publisher_masked_or_cropped_pass() {
    for operation in [EditOperation::Mask(REGION), EditOperation::Crop(REGION)] {
        let output = send_frames(TrackKind::Video, operation, "I0 P1 I2* P3* P4 X5* P6* I7");
        assert_eq!(list_indices(&output), [0, 1, 2, 3, 4, 7]);
    }
}

#[test]
fn edited_audio_and_the_frame_after_it_are_withheld() {
    // The gain cannot be applied, because the body of these frames is not AAC.
    let gain = EditOperation::Gain { gain_db: -20.0 };
    assert_eq!(list_indices(&send_frames(TrackKind::Audio, gain, "A0 A1* A2* A3 A4")), [0, 4]);
}

#[test]
fn the_aac_frames_before_and_after_a_mute_are_withheld() {
    for (frames, expected) in [("A0 A1 X2* A3 A4", [0, 4]), ("A0 A1 X3* A4 A5", [0, 5])] {
        let output = send_frames(TrackKind::Audio, EditOperation::Mute, frames);
        assert_eq!(list_indices(&output), expected, "frames={frames:?}");
    }
}

#[test]
fn an_aac_frame_without_a_successor_is_written_before_its_presentation_time() {
    let mut output = MpegTsOutput::new(&[TrackKind::Audio]).unwrap();
    let (metadata, payload) = (build_frame_metadata(25), build_payload(Codec::Aac, 10));
    output.handle_frame(metadata.timestamp_us, 0, &metadata, &payload).unwrap();
    let end_us = 1_000_000 + PRESENTATION_DELAY_US as u64 - IDLE_INTERVAL.as_micros() as u64;
    assert_eq!(list_indices(&select_frames(demux_output(&mut output, end_us))), [25]);
}

#[test]
fn the_aac_frame_before_a_mute_is_withheld_although_no_muted_frame_arrives() {
    for (target_us, expected) in [(1_021_333, vec![]), (1_042_667, vec![25]), (900_000, vec![25])] {
        let mut output = MpegTsOutput::new(&[TrackKind::Audio]).unwrap();
        let (metadata, payload) = (build_frame_metadata(25), build_payload(Codec::Aac, 10));
        output.handle_frame(metadata.timestamp_us, 0, &metadata, &payload).unwrap();
        output.handle_mute(0, SessionTimestamp(target_us));
        assert_eq!(list_indices(&select_frames(demux_output(&mut output, 1_450_000))), expected);
    }
}

/// Sends a keyframe at 1 s and then nothing, and calls `report_state` before each `take_output`.
/// Returns the output, and the milliseconds from the keyframe's PTS to that of the next picture.
fn measure_hold_ms(
    report_state: impl Fn(&mut MpegTsOutput, SessionTimestamp),
) -> (MpegTsOutput, i64) {
    let (mut output, mut bytes) = (MpegTsOutput::new(&[TrackKind::Video]).unwrap(), Vec::new());
    let metadata = build_frame_metadata(25);
    output
        .handle_frame(metadata.timestamp_us, 0, &metadata, &build_payload(Codec::H264, 10))
        .unwrap();
    for now in (1_000_000..6_000_000).step_by(50_000).map(SessionTimestamp) {
        report_state(&mut output, now);
        bytes.extend(output.take_output(now));
    }
    let frames = select_frames(Demuxer::new(Framing::ByteStream).handle_input(&bytes).unwrap());
    assert_eq!(list_indices(&frames), [25]);
    assert!(frames.len() > 40, "black continues");
    (output, (frames[1].presentation_time_us - frames[0].presentation_time_us + 500) / 1000)
}

#[test]
fn a_held_picture_turns_black_at_an_edit_at_its_removal_or_after_a_timeout() {
    let target = SessionTimestamp(1_200_000);
    let report_short_edit = |output: &mut MpegTsOutput, now| {
        if now == target {
            output.handle_edit(0, target);
        }
    };
    assert_eq!(measure_hold_ms(report_short_edit).1, 200);
    assert_eq!(measure_hold_ms(|output, _| output.handle_removal(0)).1, 1);
    let (mut output, hold_ms) = measure_hold_ms(|_, _| {});
    assert_eq!(hold_ms, 3_000);
    let (metadata, payload) = (build_frame_metadata(150), join_units(&[PREDICTED_SLICE]));
    let result = output.handle_frame(metadata.timestamp_us, 0, &metadata, &payload);
    assert_eq!(result, Err(WithholdReason::AfterBlack));
}

#[test]
fn a_still_picture_stays_while_it_is_current_and_unedited() {
    let [picture, other_picture, edit_target] =
        [1_000_000, 1_040_000, 1_200_000].map(SessionTimestamp);
    let last_report = SessionTimestamp(1_200_000);
    for (reported, is_edited, expected_ms) in
        [(picture, false, 3_200), (other_picture, false, 3_000), (picture, true, 200)]
    {
        let (_, hold_ms) = measure_hold_ms(|output, now| {
            if is_edited && now == edit_target {
                output.handle_edit(0, edit_target);
            }
            output.handle_still_picture(0, reported, now.min(last_report));
        });
        assert_eq!(hold_ms, expected_ms);
    }
}

#[test]
fn edited_tracks_without_frames_get_black_and_silence_once_another_track_has_one() {
    let kinds = [TrackKind::Video, TrackKind::Audio, TrackKind::Audio];
    let (mut output, mut bytes) = (MpegTsOutput::new(&kinds).unwrap(), Vec::new());
    let (metadata, payload) = (build_frame_metadata(100), build_payload(Codec::Opus, 10));
    for now in (0..8_000_000).step_by(50_000).map(SessionTimestamp) {
        if now == metadata.timestamp_us {
            assert_eq!(bytes, [0_u8; 0]);
            output.handle_frame(now, 2, &metadata, &payload).unwrap();
        }
        (0..2).for_each(|index| output.handle_edit(index, SessionTimestamp(0)));
        bytes.extend(output.take_output(now));
    }
    let events = Demuxer::new(Framing::ByteStream).handle_input(&bytes).unwrap();
    let codecs = [Codec::H264, Codec::Aac, Codec::Opus];
    assert_eq!(events[0], SourceEvent::Streams(codecs.map(Into::into).into()));
    let frames = select_frames(events);
    assert!((0..2).all(|index| frames.iter().any(|frame| frame.stream_index == index)));
}

#[test]
fn b_frames_get_increasing_decode_times_and_keep_their_presentation_times() {
    let frames = "I0 P4 B2 B1 B3 I5 P8 B6 B7 I90? P94 B92 B91 B93";
    let output = send_frames(TrackKind::Video, EditOperation::Blank, frames);
    assert_eq!(list_indices(&output), [0, 4, 2, 1, 3, 5, 8, 6, 7, 90, 94, 92, 91, 93]);
    assert!(output.windows(2).all(|pair| pair[0].decode_time_us < pair[1].decode_time_us));
    for frame in output {
        let lead_us = frame.presentation_time_us - frame.decode_time_us;
        assert!((0..=200_000).contains(&lead_us), "frame={frame:?}");
        assert_eq!((frame.presentation_time_us - PRESENTATION_DELAY_US) % 40_000, 0);
    }
}

#[test]
fn program_lists_only_tracks_that_have_had_a_frame() {
    let mut output =
        MpegTsOutput::new(&[TrackKind::Video, TrackKind::Audio, TrackKind::Video]).unwrap();
    let (now, metadata) = (SessionTimestamp(0), build_frame_metadata(0));
    output.handle_frame(now, 0, &metadata, &build_payload(Codec::H264, 10)).unwrap();
    assert_eq!(demux_output(&mut output, CODEC_DETECTION_TIMEOUT_US - 1), []);
    assert_eq!(select_frames(demux_output(&mut output, CODEC_DETECTION_TIMEOUT_US)).len(), 1);
    let codec = Codec::Opus;
    assert_eq!(output.handle_frame(now, 1, &metadata, &build_payload(codec, 10)), Ok(codec));
    let expected = SourceEvent::Streams(vec![Codec::H264.into(), codec.into()]);
    assert_eq!(demux_output(&mut output, CODEC_DETECTION_TIMEOUT_US)[0], expected);
}

#[test]
fn required_tracks_without_frames_join_the_program_within_the_probe_of_a_reader() {
    let kinds = [TrackKind::Audio, TrackKind::Video, TrackKind::Audio];
    let (mut output, mut bytes) = (MpegTsOutput::new(&kinds).unwrap(), Vec::new());
    output.requires_all_tracks = true;
    let payload = build_payload(Codec::Opus, 10);
    output.handle_frame(SessionTimestamp(0), 0, &build_frame_metadata(0), &payload).unwrap();
    for now in (0..3_000_000).step_by(50_000).map(SessionTimestamp) {
        bytes.extend(output.take_output(now));
    }
    let frames = select_frames(Demuxer::new(Framing::ByteStream).handle_input(&bytes).unwrap());
    assert!((0..3).all(|index| frames.iter().any(|frame| frame.stream_index == index)));
}

#[test]
fn invalid_audio_and_too_many_tracks_are_refused() {
    let mut output = MpegTsOutput::new(&[TrackKind::Audio]).unwrap();
    let truncated = build_payload(Codec::Aac, 10).slice(..9);
    for payload in [Bytes::new(), truncated, build_payload(Codec::Opus, 100_000)] {
        let result =
            output.handle_frame(SessionTimestamp(0), 0, &build_frame_metadata(0), &payload);
        assert_eq!(result, Err(WithholdReason::UnsupportedPayload));
    }
    assert!(MpegTsOutput::new(&[TrackKind::Video; MAX_STREAM_COUNT + 1]).is_err());
}

#[test]
fn clock_references_are_at_most_100_ms_apart_without_frames() {
    let mut output = MpegTsOutput::new(&[TrackKind::Video]).unwrap();
    let payload = build_payload(Codec::H264, 10);
    output.handle_frame(SessionTimestamp(0), 0, &build_frame_metadata(0), &payload).unwrap();
    let times_us = (0..=1_000_000).step_by(IDLE_INTERVAL.as_micros() as usize);
    let bytes: Vec<_> =
        times_us.flat_map(|now| output.take_output(SessionTimestamp(now))).collect();
    let read_clock_ms =
        |packet| Some(Packet::new(packet).adaptation_field()?.pcr().ok()?.base() / 90);
    let times_ms: Vec<_> = bytes.chunks(Packet::SIZE).filter_map(read_clock_ms).collect();
    assert_eq!((times_ms.first(), times_ms.last()), (Some(&0), Some(&1000)));
    assert!(times_ms.windows(2).all(|pair| pair[1] - pair[0] <= 100), "times_ms={times_ms:?}");
}

#[test]
fn only_the_first_clock_reference_after_a_step_is_flagged_as_discontinuous() {
    let mut output = MpegTsOutput::new(&[TrackKind::Video]).unwrap();
    let payload = build_payload(Codec::H264, 10);
    output.handle_frame(SessionTimestamp(0), 0, &build_frame_metadata(0), &payload).unwrap();
    let expected =
        [(0, false), (50, false), (6_000, true), (6_050, false), (100, true), (150, false)];
    let bytes =
        expected.map(|(now_ms, _)| output.take_output(SessionTimestamp(now_ms * 1000))).concat();
    let read_clock = |bytes| {
        let packet = Packet::new(bytes);
        let field = packet.adaptation_field()?;
        Some((field.pcr().ok()?.base() / 90, field.discontinuity_indicator()))
    };
    assert_eq!(Vec::from_iter(bytes.chunks(Packet::SIZE).filter_map(read_clock)), expected);
}

#[test]
fn video_starts_and_resumes_at_a_recovery_point_except_after_an_edit() {
    for (frames, expected) in [
        ("P0 R1 P2 P4? R5 P6", vec![1, 2, 5, 6]),
        ("P0 R3 B1 B2 P5 B4 R7 B6", vec![3, 5, 4, 7, 6]),
        ("I0 P1* R2 P3? R4 I5", vec![0, 5]),
        ("I0 P1* X2 R3 I4", vec![0, 4]),
    ] {
        let output = send_frames(TrackKind::Video, EditOperation::Blank, frames);
        assert_eq!(list_indices(&output), expected, "frames={frames:?}");
    }
}

#[test]
fn an_audio_codec_that_cannot_be_converted_has_its_own_pid() {
    let mut output = MpegTsOutput::new(&[TrackKind::Audio]).unwrap();
    let (opus, mut surround_aac) =
        (build_payload(Codec::Opus, 10), build_payload(Codec::Aac, 10).to_vec());
    surround_aac[2] |= 1;
    let pids = [opus.clone(), surround_aac.into(), opus].map(|payload| {
        let now = SessionTimestamp(0);
        output.handle_frame(now, 0, &build_frame_metadata(0), &payload).unwrap();
        Packet::new(output.take_output(now).last_chunk::<{ Packet::SIZE }>().unwrap()).pid()
    });
    assert!(pids[0] != pids[1] && pids[0] == pids[2], "pids={pids:?}");
}

#[test]
fn a_gain_applies_to_aac_with_a_crc() {
    // Both frames have the same mono AAC-LC block.
    const FRAME_WITHOUT_CRC: &[u8] = b"\xff\xf1\x4c\x40\x01\x7f\xfc\x01\x40\x20\x07";
    const FRAME_WITH_CRC: &[u8] = b"\xff\xf0\x4c\x40\x01\xbf\xfc\x4c\x5a\x01\x40\x20\x07";
    let send_frame = |payload: &'static [u8]| {
        let (now, operation) = (SessionTimestamp(0), EditOperation::Gain { gain_db: -6.0 });
        let edit = AppliedEdit { id: EditId(7), target_timestamp_us: now, operation };
        let metadata = FrameMetadata { edits: [edit].into_iter().collect(), ..build_metadata(now) };
        let mut output = MpegTsOutput::new(&[TrackKind::Audio]).unwrap();
        output.handle_frame(now, 0, &metadata, &payload.into())
    };
    assert_eq!(send_frame(FRAME_WITHOUT_CRC), Ok(Codec::Aac));
    assert_eq!(send_frame(FRAME_WITH_CRC), Ok(Codec::Aac), "the gain withholds the frame");
}

#[test]
fn a_segment_starts_with_tables_at_the_next_keyframe_and_continues_the_stream() {
    let mut output = MpegTsOutput::new(&[TrackKind::Video]).unwrap();
    let mut segments = vec![(None, Vec::new())];
    for index in 0..10 {
        output.is_segment_requested |= index % 5 == 0;
        let metadata = build_frame_metadata(index);
        let payload = match index % 4 {
            0 => build_payload(Codec::H264, 10),
            _ => join_units(&[PREDICTED_SLICE]),
        };
        output.handle_frame(metadata.timestamp_us, 0, &metadata, &payload).unwrap();
        let OutputChunk { mut packets, segment_start } = output.take_chunk(metadata.timestamp_us);
        let next = segment_start.map(|it| (Some(it.timestamp.0), packets.split_off(it.offset)));
        segments.last_mut().unwrap().1.extend(packets);
        segments.extend(next);
    }
    let demux_indices = |packets: &[u8]| {
        let mut demuxer = Demuxer::new(Framing::ByteStream);
        let events = [demuxer.handle_input(packets).unwrap(), demuxer.finish_input()].concat();
        list_indices(&select_frames(events))
    };
    let [_, (Some(0), first), (Some(320_000), second)] = &segments[..] else {
        panic!("{segments:?}")
    };
    assert_eq!(demux_indices(first), Vec::from_iter(0..8));
    assert_eq!(demux_indices(second), [8, 9]);
    assert_eq!(demux_indices(&[&first[..], second].concat()), Vec::from_iter(0..10));
}
