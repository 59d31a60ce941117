//! Pictures that wait in the demuxer until their successor starts.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use crate::codec::Codec;
use crate::ingest::{IngestPipeline, SourceEvent, TrackFrame};
use crate::mpegts::{Demuxer, Framing, Muxer};
use crate::test_frames::*;

const SESSION_START_US: i64 = 1_800_000_000_000_000;

struct Receiver {
    demuxer: Demuxer,
    pipeline: IngestPipeline,
    writer: PesWriter,
    /// Each picture's capture time, which is also its arrival, and the time of its release.
    pictures: Vec<([i64; 2], TrackFrame)>,
}

impl Receiver {
    fn new(codecs: &[Codec], is_ffmpeg: bool) -> Self {
        let (mut muxer, mut tables) = (Muxer::default(), Vec::new());
        codecs.iter().enumerate().for_each(|(index, codec)| _ = muxer.set_codec(index, *codec));
        tables.extend(is_ffmpeg.then(build_ffmpeg_service_table).into_iter().flatten());
        muxer.write_tables(&mut tables);
        let mut receiver = Self {
            demuxer: Demuxer::new(Framing::ByteStream),
            pipeline: IngestPipeline::default(),
            writer: PesWriter::default(),
            pictures: Vec::new(),
        };
        receiver.receive_input(0, &tables);
        receiver
    }

    fn send_picture(&mut self, time_us: i64, fills_last_packet: bool) {
        const HEADER_BYTES: usize = 14;
        let free_bytes = 184 - HEADER_BYTES - build_payload(Codec::H264, 0).len();
        let payload = build_payload(Codec::H264, if fills_last_packet { free_bytes } else { 10 });
        let input = self.writer.write_packet(0, Some([time_us; 2]), false, &payload);
        self.receive_input(time_us, &input);
    }

    fn receive_input(&mut self, time_us: i64, input: &[u8]) {
        let now = SessionTimestamp((SESSION_START_US + time_us).cast_unsigned());
        self.demuxer.record_arrival(MonotonicTime(time_us));
        let pipeline = &mut self.pipeline;
        for event in self.demuxer.handle_input(input).unwrap() {
            match event {
                SourceEvent::Streams(streams) => {
                    pipeline.set_streams(&streams, SessionTimestamp(0))
                }
                SourceEvent::Hold { stream_index, duration_us } => {
                    pipeline.handle_hold(stream_index, duration_us);
                }
                SourceEvent::Progress { stream_index, decode_time_us } => {
                    pipeline.handle_progress(now, stream_index, decode_time_us);
                }
                SourceEvent::Frame(frame) if frame.stream_index == 0 => {
                    let times_us = [frame.decode_time_us, time_us];
                    let frame = pipeline.handle_frame(now, frame).unwrap().unwrap();
                    self.pictures.push((times_us, frame));
                }
                event => panic!("unexpected event={event:?}"),
            }
        }
    }
}

#[test]
fn the_hold_of_a_picture_moves_it_past_no_clear() {
    for seed in 0..200 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let all_intervals_us = [40_000, 200_000, 1_000_000, 5_000_000, 30_000_000];
        let interval_count = random.random_range(1..4);
        let intervals_us = Vec::from_iter(all_intervals_us.sample(&mut random, interval_count));
        let (mut receiver, mut time_us) = (Receiver::new(&[Codec::H264], false), 0);
        for _ in 0..50 {
            receiver.send_picture(time_us, false);
            time_us += *intervals_us.choose(&mut random).unwrap();
            if random.random_ratio(1, 10) {
                receiver.pipeline.confirm_input(0);
            }
        }
        for ([capture_us, release_us], frame) in receiver.pictures {
            let timestamp_us = frame.timestamp.0.cast_signed() - SESSION_START_US;
            // A shift of up to 80 ms counts as jitter.
            let delay_us = (frame.added_delay.as_micros() as i64).max(80_000);
            let context =
                format!("seed={seed} capture_us={capture_us} timestamp_us={timestamp_us}");
            assert!(frame.is_verified && timestamp_us <= capture_us + delay_us, "{context}");
            assert!(release_us - timestamp_us < 400_000, "the picture has expired: {context}");
        }
    }
}

#[test]
fn a_slide_that_fills_its_last_packet_delays_no_other() {
    for interval_us in [500_000, 2_000_000, 5_000_000] {
        let mut receiver = Receiver::new(&[Codec::H264], true);
        (0..12)
            .for_each(|index| receiver.send_picture(index * interval_us, [3, 4].contains(&index)));
        assert_eq!(receiver.pictures.len(), 12);
        for ([capture_us, release_us], frame) in receiver.pictures {
            let age_us = release_us - (frame.timestamp.0.cast_signed() - SESSION_START_US);
            assert!((0..10_000).contains(&age_us), "capture_us={capture_us} age_us={age_us}");
        }
    }
}

#[test]
fn the_next_audio_packet_of_ffmpeg_releases_a_picture_that_fills_its_last_packet() {
    let mut receiver = Receiver::new(&[Codec::H264, Codec::Aac], true);
    receiver.send_picture(0, true);
    assert_eq!(receiver.pictures, []);
    let payload = build_payload(Codec::Aac, 1000);
    let input = receiver.writer.write_packet(1, Some([0; 2]), true, &payload);
    receiver.receive_input(20_000, &input[..188]);
    assert_eq!(receiver.pictures.len(), 1);
}
