mod split_pictures;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trackmesh_protocol::limits::MAX_FRAME_BYTES;
use trackmesh_protocol::time::SessionTimestamp;

use super::*;
use crate::codec::Codec;
use crate::ingest::{IngestError, IngestPipeline, LossCause, SourceEvent, SourceFrame};
use crate::test_frames::*;

const CODECS: [Codec; 3] = [Codec::H264, Codec::Aac, Codec::Opus];
const PACKET_BYTES: usize = 188;

fn build_video_loss(cause: LossCause) -> SourceEvent {
    SourceEvent::DataLoss { stream_index: 0, cause }
}

fn mux_frames(codecs: &[Codec], frames: &[SourceFrame]) -> Vec<u8> {
    let (mut muxer, mut output) = (Muxer::default(), Vec::new());
    for (index, codec) in codecs.iter().enumerate() {
        muxer.set_codec(index, *codec);
    }
    muxer.write_tables(&mut output);
    for (index, frame) in frames.iter().enumerate() {
        muxer.write_frame(frame, index % 2 == 0, &mut output);
    }
    output
}

fn build_frames(body_sizes: impl IntoIterator<Item = usize>) -> Vec<SourceFrame> {
    let build_group = |(body_bytes, number)| {
        [0, 1, 2].map(|index| {
            build_frame(index, number * 20_000_i64, build_payload(CODECS[index], body_bytes))
        })
    };
    body_sizes.into_iter().zip(0_i64..).flat_map(build_group).collect()
}

fn demux_input(framing: Framing, input: &[u8]) -> Vec<SourceEvent> {
    let mut demuxer = Demuxer::new(framing);
    let mut events: Vec<_> =
        input.chunks(1472).flat_map(|chunk| demuxer.handle_input(chunk).unwrap()).collect();
    events.extend(demuxer.finish_input());
    events
}

/// Returns the frames in the order of `build_frames`. Audio overtakes a held picture.
fn sort_frames(events: Vec<SourceEvent>) -> Vec<SourceFrame> {
    let mut frames = select_frames(events);
    frames.sort_by_key(|frame| (frame.decode_time_us, frame.stream_index));
    frames
}

#[test]
fn frames_of_every_size_round_trip() {
    let frames = build_frames(0..800);
    for framing in [Framing::ByteStream, Framing::Datagrams] {
        let events = demux_input(framing, &mux_frames(&CODECS, &frames));
        assert_eq!(events[0], SourceEvent::Streams(CODECS.map(Into::into).into()));
        assert_eq!(events.len(), 1 + frames.len());
        assert_eq!(sort_frames(events), frames);
    }
}

#[test]
fn a_stream_that_changes_its_codec_takes_no_other_vacant_index() {
    let (mut muxer, mut input) = (Muxer::default(), mux_frames(&[Codec::Aac; 2], &[]));
    muxer.set_codec(1, Codec::Opus);
    muxer.write_tables(&mut input);
    let expected = SourceEvent::Streams(vec![Codec::Aac.into(), Codec::Opus.into()]);
    assert_eq!(demux_input(Framing::ByteStream, &input).last(), Some(&expected));
}

#[test]
fn largest_program_fits_one_table_packet() {
    let codecs = [Codec::Opus; MAX_STREAM_COUNT];
    let events = demux_input(Framing::ByteStream, &mux_frames(&codecs, &[]));
    assert_eq!(events, [SourceEvent::Streams(codecs.map(Into::into).into())]);
}

#[test]
fn batched_audio_frames_get_their_own_times() {
    let payload = build_payload(Codec::Aac, 100);
    let input = mux_frames(&CODECS, &[build_frame(1, 1_000, payload.repeat(3).into())]);
    let expected = [1_000, 22_333, 43_666].map(|time_us| build_frame(1, time_us, payload.clone()));
    assert_eq!(select_frames(demux_input(Framing::ByteStream, &input)), expected);
}

#[test]
fn lost_datagram_costs_only_its_frame() {
    let frames = build_frames([5_000, 5_000]);
    let mut input = mux_frames(&CODECS, &frames);
    input.drain(1472..2 * 1472);
    let events = demux_input(Framing::Datagrams, &input);
    assert!(events.contains(&build_video_loss(LossCause::MissingPackets)));
    assert_eq!(sort_frames(events), frames[1..]);
}

#[test]
fn oversized_frame_is_discarded() {
    let frames =
        [MAX_FRAME_BYTES, 10].map(|size| build_frame(0, 0, build_payload(Codec::H264, size)));
    let loss = build_video_loss(LossCause::OversizedFrame);
    let events = demux_input(Framing::ByteStream, &mux_frames(&CODECS, &frames));
    assert_eq!(events[1..], [loss, SourceEvent::Frame(frames[1].clone())]);
}

#[test]
fn restarted_encoder_may_change_codecs_under_the_same_table_version() {
    let input = [Codec::Aac, Codec::Opus].map(|codec| mux_frames(&[codec], &[])).concat();
    let events = demux_input(Framing::ByteStream, &input);
    assert_eq!(events[1], SourceEvent::Streams(vec![Codec::Opus.into()]));
}

#[test]
fn a_stream_keeps_its_index_and_its_picture_while_others_come_and_go() {
    let (mut muxer, mut input) = (Muxer::default(), Vec::new());
    let frames = [0, 40_000].map(|time_us| build_frame(1, time_us, build_payload(Codec::H264, 9)));
    for (index, frame) in [1, 0].into_iter().zip(&frames) {
        muxer.set_codec(index, Codec::H264);
        muxer.write_tables(&mut input);
        muxer.write_frame(frame, true, &mut input);
    }
    let expected = frames.map(|frame| SourceFrame { stream_index: 0, ..frame });
    assert_eq!(select_frames(demux_input(Framing::ByteStream, &input)), expected);
}

#[test]
fn audio_resumes_at_the_first_whole_frame_after_a_loss() {
    let (frame, mut writer) = (build_payload(Codec::Aac, 93), PesWriter::default());
    let mut input = mux_frames(&CODECS, &[]);
    for (chunk, index) in frame.repeat(9).chunks(150).zip(0..) {
        let time_us = (index * 150_u64).div_ceil(100).cast_signed() * 21_333;
        let packet = writer.write_packet(1, Some([time_us; 2]), true, chunk);
        input.extend(packet.into_iter().filter(|_| index != 2));
    }
    let events = demux_input(Framing::Datagrams, &input);
    assert!(
        events
            .contains(&SourceEvent::DataLoss { stream_index: 1, cause: LossCause::MissingPackets })
    );
    let frames = select_frames(events);
    assert!(frames.iter().all(|other| other.payload == frame));
    let indexes = frames.iter().map(|frame| (frame.decode_time_us + 100) / 21_333);
    assert_eq!(Vec::from_iter(indexes), [0, 1, 2, 5, 6, 7, 8]);
}

#[test]
fn other_formats_are_refused() {
    let request =
        [b"POST / HTTP/1.1\r\n\r\n", &mux_frames(&CODECS, &build_frames([9]))[..]].concat();
    let result = Demuxer::new(Framing::ByteStream).handle_input(&request);
    assert_eq!(result, Err(IngestError::NotMpegTs { byte: b'P', offset: 0 }));
    let result = Demuxer::new(Framing::Datagrams).handle_input(&b"FLV".repeat(30_000));
    assert!(matches!(result, Err(IngestError::NotMpegTs { .. })), "result={result:?}");
}

/// Recomputes the CRC of the PMT, so that corrupt tables reach their parser.
fn repair_table_checksum(input: &mut [u8]) {
    let packet = &mut input[PACKET_BYTES..2 * PACKET_BYTES];
    let section_offset = (6 + usize::from(packet[4])).min(PACKET_BYTES - 4);
    let (section, checksum) = packet[section_offset..].split_last_chunk_mut().unwrap();
    *checksum = mpeg2ts_reader::mpegts_crc::sum32(section).to_be_bytes();
}

/// Gives the first stream of the PMT `stream_type`.
fn replace_first_stream_type(input: &mut [u8], stream_type: u8) {
    input[PACKET_BYTES + 6 + usize::from(input[PACKET_BYTES + 4]) + 12] = stream_type;
    repair_table_checksum(input);
}

#[test]
fn a_stream_in_an_unknown_codec_keeps_its_position_whenever_it_starts() {
    for codec in [Codec::H264, Codec::Aac] {
        for order in [[0, 1, 2], [2, 0, 1], [1, 2, 0]] {
            let frames = order.map(|index| build_frame(index, 0, build_payload(codec, 9 + index)));
            let mut input = mux_frames(&[codec; 3], &frames);
            replace_first_stream_type(&mut input, 0x06);
            let events = demux_input(Framing::ByteStream, &input);
            let SourceEvent::Streams(streams) = &events[0] else { panic!("events={events:?}") };
            let streams = Vec::from_iter(streams.iter().map(|it| (it.kind, it.codec.is_ok())));
            assert_eq!(streams, [false, true, true].map(|is_known| (codec.kind(), is_known)));
            let mut expected = Vec::from(frames);
            expected.retain(|frame| frame.stream_index > 0);
            expected.sort_by_key(|frame| frame.stream_index);
            assert_eq!(sort_frames(events), expected, "order={order:?}");
        }
    }
}

#[test]
fn a_private_stream_counts_as_audio_unless_it_has_text() {
    for (payload, expected_count) in [
        (b"\0\x05Hello".to_vec(), 1),
        (b"\0\x02Hi\0\0\0\x0astyl\0\0".to_vec(), 1),
        (vec![0; 2], 1),
        ("字幕\n".repeat(40).into_bytes(), 1),
        (vec![0; 400], 2),
        (vec![0x80; 400], 2),
        (b"\0\x01A\0".repeat(100), 2),
    ] {
        let frames = [build_frame(0, 0, payload.clone().into())];
        let mut input = mux_frames(&[Codec::Aac; 2], &frames);
        replace_first_stream_type(&mut input, 0x06);
        let offset = input.windows(4).position(|bytes| bytes == [0, 0, 1, 0xc0]).unwrap();
        input[offset + 3] = 0xbd;
        let events = demux_input(Framing::ByteStream, &input);
        let SourceEvent::Streams(streams) = &events[0] else { panic!("events={events:?}") };
        assert_eq!(streams.len(), expected_count, "payload={payload:?}");
        assert_eq!(streams[0].may_be_data, expected_count == 2);
    }
}

#[test]
fn a_silent_stream_before_the_only_audio_is_skipped_until_it_shows_audio() {
    let mut demuxer = Demuxer::new(Framing::ByteStream);
    let results = [(1, 0), (1, 4_000_000), (0, 5_000_000)].map(|(index, time_us)| {
        let frame = build_frame(index, time_us, build_payload(Codec::Aac, 9));
        let mut input = mux_frames(&[Codec::Aac; 2], &[frame]);
        replace_first_stream_type(&mut input, 0x06);
        demuxer.record_arrival(trackmesh_protocol::time::MonotonicTime(time_us));
        demuxer.handle_input(&input).map(|events| !select_frames(events).is_empty()).ok()
    });
    assert_eq!(results, [Some(false), Some(true), None]);
}

#[test]
#[should_panic(expected = "the second stream airs in the place of the first")]
fn known_issue_a_stream_airs_in_the_place_of_a_silent_one_in_an_unknown_codec() {
    let mut demuxer = Demuxer::new(Framing::ByteStream);
    for time_us in [0, 4_000_000] {
        let frame = build_frame(1, time_us, build_payload(Codec::Aac, 9));
        let mut input = mux_frames(&[Codec::Aac; 2], &[frame]);
        replace_first_stream_type(&mut input, 0x06);
        demuxer.record_arrival(trackmesh_protocol::time::MonotonicTime(time_us));
        let frames = select_frames(demuxer.handle_input(&input).unwrap());
        let is_first = frames.iter().any(|frame| frame.stream_index == 0);
        assert!(!is_first, "the second stream airs in the place of the first");
    }
}

#[test]
fn a_silent_stream_of_an_unknown_kind_is_refused_and_one_of_data_is_skipped() {
    let unidentified = IngestError::UnidentifiedStream { pid: 0x40, stream_type: 0x06 };
    for (stream_type, expected) in [(0x06, [Ok(0), Err(unidentified)]), (0x86, [Ok(1), Ok(1)])] {
        let mut demuxer = Demuxer::new(Framing::ByteStream);
        let frame_counts = [0, 9_000_000].map(|time_us| {
            let frame = build_frame(1, time_us, build_payload(Codec::Aac, 9));
            let mut input = mux_frames(&[Codec::Aac; 3], &[frame]);
            replace_first_stream_type(&mut input, stream_type);
            demuxer.record_arrival(trackmesh_protocol::time::MonotonicTime(time_us));
            demuxer.handle_input(&input).map(|events| select_frames(events).len())
        });
        assert_eq!(frame_counts, expected);
    }
}

#[test]
fn corrupt_input_never_panics_and_the_demuxer_recovers() {
    let frames = build_frames([120, 130, 400, 140, 150]);
    let valid_input = mux_frames(&CODECS, &frames);
    let now = SessionTimestamp(1_800_000_000_000_000);
    for seed in 0..20_000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut input = valid_input.repeat(3);
        for _ in 0..random.random_range(1..60) {
            input[random.random_range(0..valid_input.len())] = random.random();
        }
        repair_table_checksum(&mut input);
        let events = demux_input(Framing::Datagrams, &input);
        // After a corrupt PMT, the streams may have other indexes.
        let last_frame =
            select_frames(events.clone()).into_iter().rfind(|frame| frame.payload[0] != 0);
        assert_eq!(last_frame.unwrap().payload, frames[frames.len() - 1].payload, "seed={seed}");
        let mut pipeline = IngestPipeline::default();
        for event in events {
            match event {
                SourceEvent::AssumedPause { .. } | SourceEvent::Rotation { .. } => {
                    panic!("the demuxer emitted an event of WHIP")
                }
                SourceEvent::Streams(streams) => pipeline.set_streams(&streams, now),
                SourceEvent::Frame(frame) => drop(pipeline.handle_frame(now, frame)),
                SourceEvent::DataLoss { stream_index, cause } => {
                    pipeline.handle_data_loss(stream_index, cause)
                }
                SourceEvent::Progress { stream_index, decode_time_us } => {
                    pipeline.handle_progress(now, stream_index, decode_time_us)
                }
                SourceEvent::Continuity { stream_index, decode_time_us } => {
                    pipeline.handle_continuity(stream_index, decode_time_us)
                }
                SourceEvent::Hold { stream_index, duration_us } => {
                    pipeline.handle_hold(stream_index, duration_us)
                }
                SourceEvent::Warning(_) => {}
            }
        }
    }
}

#[test]
fn packet_without_payload_may_announce_a_counter_discontinuity() {
    const ADAPTATION_FIELD_ONLY: u8 = 0x20;
    const DISCONTINUITY_INDICATOR: u8 = 0x80;
    let frames =
        [0, 40_000].map(|time_us| build_frame(0, time_us, build_payload(Codec::H264, 900)));
    let [first, second] = frames.clone().map(|frame| mux_frames(&CODECS, &[frame]));
    let mut announcement = first[first.len() - PACKET_BYTES..][..3].to_vec();
    announcement.extend([ADAPTATION_FIELD_ONLY | 15, 183, DISCONTINUITY_INDICATOR]);
    announcement.resize(PACKET_BYTES, 0xff);
    let events = demux_input(Framing::ByteStream, &[first, announcement, second].concat());
    assert_eq!(events[1..], frames.map(SourceEvent::Frame));
}

#[test]
fn audio_without_any_valid_frame_is_reported() {
    let frames = vec![build_frame(0, 0, vec![1; 500].into()); 40];
    let events = demux_input(Framing::ByteStream, &mux_frames(&[Codec::Aac], &frames));
    let expected = SourceEvent::DataLoss { stream_index: 0, cause: LossCause::MalformedFrame };
    assert_eq!(events[1..], [expected]);
}

/// Returns whether a loss of `packet_count` packets within a picture withholds it, and is reported.
fn is_loss_detected(picture_bytes: usize, packet_count: usize, is_counted: bool) -> bool {
    let frames = [0, 40_000]
        .map(|time_us| build_frame(0, time_us, build_payload(Codec::H264, picture_bytes)));
    let input = mux_frames(&CODECS, &frames);
    let mut demuxer = Demuxer::new(Framing::Datagrams);
    let mut events = demuxer.handle_input(&input[..5 * PACKET_BYTES]).unwrap();
    if is_counted {
        demuxer.record_loss();
    }
    events.extend(demuxer.handle_input(&input[(5 + packet_count) * PACKET_BYTES..]).unwrap());
    events.extend(demuxer.finish_input());
    events.iter().any(|event| matches!(event, SourceEvent::DataLoss { stream_index: 0, .. }))
        && select_frames(events) == frames[1..]
}

#[test]
fn a_declared_length_shows_a_loss_of_16_packets_within_a_picture() {
    assert!((15..=17).all(|packet_count| is_loss_detected(5_000, packet_count, false)));
}

#[test]
fn a_socket_that_counts_its_drops_shows_a_loss_of_16_packets_within_any_picture() {
    // The PES packet of such a picture declares no length.
    assert!(is_loss_detected(70_000, 15, false) && is_loss_detected(70_000, 17, false));
    assert!(is_loss_detected(70_000, 16, true));
}
