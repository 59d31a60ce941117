//! A simulated encoder sends MPEG-TS through the demuxer and the pipeline.

use std::collections::VecDeque;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use crate::codec::Codec;
use crate::ingest::{IngestError, IngestPipeline, IngestWarning, SourceEvent};
use crate::mpegts::{Demuxer, Framing, Muxer};
use crate::test_frames::*;

const SESSION_START_US: i64 = 1_800_000_000_000_000;
const SECOND_US: i64 = 1_000_000;
const WRAP_US: i64 = (1 << 33) * 100 / 9;
const CODECS: [Codec; 2] = [Codec::H264, Codec::Opus];
/// Each video frame is captured together with an audio frame.
const FRAME_INTERVAL_US: i64 = 40_000;
/// ffmpeg repeats its SDT about every 500 ms.
const SERVICE_TABLE_PERIOD_FRAMES: i64 = 12;
const MAX_JITTER_US: i64 = 15_000;
/// The first frames of a punctual encoder may be the start of a burst for this long.
const INITIAL_BURST_US: i64 = 500_000;

#[derive(Clone, Copy, Default)]
struct EncoderRun {
    start_us: i64,
    duration_us: i64,
    /// The encoder's time at `start_us`.
    origin_us: i64,
    drift_ppm: i64,
    audio_delay_us: i64,
    /// If not 0, all frames arrive in bursts at this interval.
    burst_interval_us: i64,
    /// Frames that are due in this period arrive at its end.
    stall_us: (i64, i64),
    has_b_frames: bool,
    /// Without the SDT of ffmpeg, the demuxer holds each picture.
    omits_service_table: bool,
}

#[derive(Clone, Copy, Debug)]
struct Sample {
    capture_us: i64,
    arrival_us: i64,
    timestamp_us: i64,
}

struct Receiver {
    demuxer: Demuxer,
    pipeline: IngestPipeline,
    /// By stream, the capture time and arrival time of each frame that the demuxer holds.
    pending: [VecDeque<(i64, i64)>; 2],
    /// By stream, in order of capture.
    samples: [Vec<Sample>; 2],
}

impl EncoderRun {
    /// Returns the arrival time, decode index and stream index of each frame, in order of arrival.
    fn schedule_frames(self) -> Vec<(i64, i64, usize)> {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut schedule = Vec::new();
        for index in 0..self.duration_us / FRAME_INTERVAL_US {
            for (stream_index, delay_us) in [0, self.audio_delay_us].into_iter().enumerate() {
                let jitter_us = random.random_range(0..MAX_JITTER_US);
                let due_us = self.start_us + index * FRAME_INTERVAL_US + delay_us + jitter_us;
                let due_us =
                    due_us + (-due_us).checked_rem_euclid(self.burst_interval_us).unwrap_or(0);
                let is_stalled = (self.stall_us.0..self.stall_us.1).contains(&due_us);
                schedule.push((
                    if is_stalled { self.stall_us.1 } else { due_us },
                    index,
                    stream_index,
                ));
            }
        }
        schedule.sort_unstable();
        schedule
    }

    fn read_clock(self, frame_index: i64) -> i64 {
        self.origin_us + frame_index * FRAME_INTERVAL_US * (SECOND_US + self.drift_ppm) / SECOND_US
    }
}

impl Receiver {
    fn receive_runs(runs: &[EncoderRun]) -> Result<Self, IngestError> {
        let (demuxer, pipeline) = (Demuxer::new(Framing::ByteStream), IngestPipeline::default());
        let (pending, samples) = Default::default();
        let mut receiver = Self { demuxer, pipeline, pending, samples };
        receiver.pipeline.set_streams(&CODECS.map(Into::into), SessionTimestamp(0));
        runs.iter().try_for_each(|run| receiver.receive_run(*run))?;
        receiver.samples[0].sort_by_key(|sample| sample.capture_us);
        Ok(receiver)
    }

    fn receive_run(&mut self, run: EncoderRun) -> Result<(), IngestError> {
        let (mut muxer, mut packets) = (Muxer::default(), Vec::new());
        muxer.set_codec(0, CODECS[0]);
        muxer.set_codec(1, CODECS[1]);
        muxer.write_tables(&mut packets);
        for (arrival_us, index, stream_index) in run.schedule_frames() {
            let is_reordered = run.has_b_frames && stream_index == 0;
            let capture_index = index + i64::from(is_reordered) * [2, -1, -1][index as usize % 3];
            let payload = build_payload(CODECS[stream_index], 10);
            let mut frame = build_frame(stream_index, run.read_clock(capture_index), payload);
            frame.decode_time_us = run.read_clock(index - i64::from(is_reordered));
            if !run.omits_service_table && index % SERVICE_TABLE_PERIOD_FRAMES == 0 {
                packets.extend(build_ffmpeg_service_table());
            }
            muxer.write_frame(&frame, true, &mut packets);
            let events = self.demuxer.handle_input(&std::mem::take(&mut packets))?;
            let capture_us = run.start_us + capture_index * FRAME_INTERVAL_US;
            self.pending[stream_index].push_back((capture_us, arrival_us));
            self.handle_events(arrival_us, events)?;
        }
        let events = self.demuxer.finish_input();
        self.handle_events(run.start_us + run.duration_us, events)
    }

    fn handle_events(&mut self, now_us: i64, events: Vec<SourceEvent>) -> Result<(), IngestError> {
        let now = SessionTimestamp((SESSION_START_US + now_us).cast_unsigned());
        for frame in select_frames(events) {
            let stream_index = frame.stream_index;
            let (capture_us, arrival_us) = self.pending[stream_index].pop_front().unwrap();
            let frame = self.pipeline.handle_frame(now, frame)?.unwrap();
            let timestamp_us = frame.timestamp.0.cast_signed() - SESSION_START_US;
            self.samples[stream_index].push(Sample { capture_us, arrival_us, timestamp_us });
        }
        Ok(())
    }

    /// Checks that timestamps increase with capture time and agree between audio and video.
    fn assert_synchronized(&self) {
        for pair in self.samples.iter().flat_map(|samples| samples.windows(2)) {
            assert!(pair[0].timestamp_us < pair[1].timestamp_us, "not increasing: {pair:?}");
        }
        for (video, audio) in self.samples[0].iter().zip(&self.samples[1]) {
            assert_eq!(video.capture_us, audio.capture_us);
            assert_eq!(video.timestamp_us, audio.timestamp_us, "video={video:?} audio={audio:?}");
        }
    }

    /// Checks the age on arrival of the frames that were captured from `since_us` on.
    fn assert_ages(&self, since_us: i64, expected_us: std::ops::Range<i64>) {
        let samples = self.samples.iter().flatten().filter(|sample| sample.capture_us >= since_us);
        assert!(samples.clone().count() > 0);
        for sample in samples {
            let age_us = sample.arrival_us - sample.timestamp_us;
            assert!(expected_us.contains(&age_us), "age_us={age_us} for {sample:?}");
        }
    }
}

fn build_run(start_s: i64, duration_s: i64) -> EncoderRun {
    let (start_us, duration_us) = (start_s * SECOND_US, duration_s * SECOND_US);
    EncoderRun { start_us, duration_us, origin_us: 1_400_000, ..EncoderRun::default() }
}

/// Checks lip sync throughout, and that timestamps follow arrival from `since_us` on.
fn receive_and_check(runs: &[EncoderRun], since_us: i64) -> Receiver {
    let receiver = Receiver::receive_runs(runs).unwrap();
    receiver.assert_synchronized();
    receiver.assert_ages(since_us, -MAX_JITTER_US..MAX_JITTER_US + 5_000);
    receiver
}

#[test]
fn lip_sync_holds_through_an_hour_of_drift() {
    for drift_ppm in [-1_000, -50, 50, 1_000] {
        let receiver = receive_and_check(&[EncoderRun { drift_ppm, ..build_run(0, 3_600) }], 0);
        for pair in receiver.samples[1][50..].windows(2) {
            let error_us = pair[1].timestamp_us - pair[0].timestamp_us - FRAME_INTERVAL_US;
            assert!(error_us.abs() <= 140, "drift_ppm={drift_ppm}: audio jumps at {pair:?}");
        }
    }
}

#[test]
fn wrap_of_33_bit_times_changes_no_timestamp() {
    let [wrapping, plain] = [WRAP_US / 100 * 100 - 5 * SECOND_US, 0].map(|origin_us| {
        let receiver = receive_and_check(&[EncoderRun { origin_us, ..build_run(0, 10) }], 0);
        receiver.samples.concat().iter().map(|sample| sample.timestamp_us).collect::<Vec<_>>()
    });
    assert_eq!(wrapping, plain);
}

#[test]
fn lip_sync_holds_through_an_encoder_restart() {
    for (first_duration_s, pause_s) in [(1, 0), (1, 3), (20, 0), (20, 3)] {
        for origin_us in [0, 1_400_000, 3_600 * SECOND_US, WRAP_US - SECOND_US] {
            let second = EncoderRun { origin_us, ..build_run(first_duration_s + pause_s, 5) };
            receive_and_check(&[build_run(0, first_duration_s), second], 0);
        }
    }
}

#[test]
fn held_pictures_keep_lip_sync_through_drift_a_restart_and_b_frames() {
    let first = EncoderRun { omits_service_table: true, drift_ppm: 1_000, ..build_run(0, 60) };
    receive_and_check(&[first, EncoderRun { start_us: 63 * SECOND_US, ..first }], 0);
    let reordered = EncoderRun { has_b_frames: true, stall_us: (0, SECOND_US), ..first };
    Receiver::receive_runs(&[reordered]).unwrap().assert_synchronized();
}

#[test]
fn initial_burst_leaves_no_delay() {
    let run = EncoderRun { stall_us: (0, 3 * SECOND_US), ..build_run(0, 10) };
    receive_and_check(&[run], 3_300_000);
}

#[test]
fn backlog_behind_a_stall_keeps_its_capture_time() {
    let run = EncoderRun { stall_us: (5 * SECOND_US, 9 * SECOND_US), ..build_run(0, 15) };
    for sample in receive_and_check(&[run], 9 * SECOND_US).samples.concat() {
        assert!((0..MAX_JITTER_US).contains(&(sample.timestamp_us - sample.capture_us)));
    }
}

#[test]
fn encoder_that_pauses_its_clock_returns_to_real_time() {
    let resumed = EncoderRun { origin_us: 6_400_000, ..build_run(8, 10) };
    receive_and_check(&[build_run(0, 5), resumed], 9_600_000);
}

#[test]
fn delayed_audio_stays_synchronized_and_deliverable() {
    let run = EncoderRun { audio_delay_us: 600_000, ..build_run(0, 10) };
    let mut receiver = Receiver::receive_runs(&[run]).unwrap();
    receiver.assert_ages(0, -600_000..300_000);
    receiver.assert_ages(3 * SECOND_US, -600_000..100_000);
    // The pictures of the first 600 ms had their timestamps before any audio arrived.
    receiver.samples.iter_mut().for_each(|samples| drop(samples.drain(..16)));
    receiver.assert_synchronized();
    assert!(matches!(receiver.pipeline.take_warning(), Some(IngestWarning::StreamSkew { .. })));
}

#[test]
fn input_in_regular_bursts_stays_synchronized_and_deliverable() {
    for burst_interval_us in [200_000, 350_000, 450_000, 700_000, 1_200_000] {
        let run = EncoderRun { burst_interval_us, ..build_run(0, 40) };
        let receiver = Receiver::receive_runs(&[run]).unwrap();
        receiver.assert_ages(0, -2 * burst_interval_us..300_001);
        receiver.assert_ages(5 * SECOND_US, -burst_interval_us..150_000);
        receiver.assert_synchronized();
    }
}

#[test]
fn a_step_of_the_session_clock_makes_no_frame_late() {
    let mut pipeline = IngestPipeline::default();
    pipeline.set_streams(&[Codec::Opus.into()], SessionTimestamp(0));
    for time_us in (0..6 * SECOND_US).step_by(20_000) {
        let step_us = if time_us < 3 * SECOND_US { 0 } else { 6 * SECOND_US };
        let now = SessionTimestamp((SESSION_START_US + time_us + step_us).cast_unsigned());
        pipeline.handle_clock_reading(MonotonicTime(time_us), now);
        let frame = build_frame(0, time_us, build_payload(Codec::Opus, 1));
        assert_eq!(pipeline.handle_frame(now, frame).unwrap().unwrap().timestamp, now);
    }
}

#[test]
fn streams_with_unrelated_times_keep_their_intervals_and_are_reported() {
    let mut pipeline = IngestPipeline::default();
    pipeline.set_streams(&[Codec::Opus.into(), Codec::Opus.into()], SessionTimestamp(0));
    for time_us in (0..4 * SECOND_US).step_by(20_000) {
        let now = SessionTimestamp((SESSION_START_US + time_us).cast_unsigned());
        for (index, offset_us) in [(0, 0), (1, 60 * SECOND_US)] {
            let frame = build_frame(index, time_us + offset_us, build_payload(Codec::Opus, 1));
            let timestamp = pipeline.handle_frame(now, frame).unwrap().unwrap().timestamp;
            assert!(timestamp == now || time_us == 0, "timestamp={timestamp} now={now}");
        }
    }
    assert_eq!(pipeline.take_warning(), Some(IngestWarning::UnrelatedTimes));
}

#[test]
fn a_still_picture_that_only_its_successor_completes_is_not_late() {
    let (mut demuxer, mut pipeline) =
        (Demuxer::new(Framing::ByteStream), IngestPipeline::default());
    let mut muxer = Muxer::default();
    muxer.set_codec(0, Codec::H264);
    pipeline.set_streams(&[Codec::H264.into()], SessionTimestamp(0));
    let mut frame_count = 0;
    for time_ms in [0, 40, 80, 1_000, 1_040, 1_080, 9_000, 9_040, 9_080] {
        let mut input = Vec::new();
        muxer.write_tables(&mut input);
        muxer.write_frame(
            &build_frame(0, time_ms * 1000, build_payload(Codec::H264, 9)),
            true,
            &mut input,
        );
        let now = SessionTimestamp((SESSION_START_US + time_ms * 1000).cast_unsigned());
        for event in demuxer.handle_input(&input).unwrap() {
            if let SourceEvent::Progress { stream_index, decode_time_us } = event {
                pipeline.handle_progress(now, stream_index, decode_time_us);
            } else if let SourceEvent::Frame(frame) = event {
                let timestamp = pipeline.handle_frame(now, frame).unwrap().unwrap().timestamp;
                assert!(timestamp.0 + 100_000 > now.0, "time_ms={time_ms}");
                frame_count += 1;
            }
        }
    }
    assert_eq!(frame_count, 8);
}

#[test]
fn b_frames_keep_their_presentation_order_through_corrections() {
    let stall_us = (0, SECOND_US);
    let run = EncoderRun { has_b_frames: true, drift_ppm: 500, stall_us, ..build_run(0, 60) };
    Receiver::receive_runs(&[run]).unwrap().assert_synchronized();
}

#[test]
fn file_sent_at_once_is_refused() {
    let run = EncoderRun { stall_us: (0, 60 * SECOND_US), ..build_run(0, 60) };
    assert!(matches!(Receiver::receive_runs(&[run]), Err(IngestError::FasterThanRealTime { .. })));
}

#[test]
fn timestamps_exceed_those_of_the_replaced_encoder() {
    let now = SessionTimestamp(SESSION_START_US.cast_unsigned());
    let mut previous = SessionTimestamp(now.0 + 300_000);
    let mut pipeline = IngestPipeline::default();
    pipeline.set_streams(&[Codec::Opus.into()], previous);
    for elapsed_us in (0..=SECOND_US).step_by(20_000) {
        let frame = build_frame(0, elapsed_us, build_payload(Codec::Opus, 1));
        let arrival = SessionTimestamp(now.0 + elapsed_us.cast_unsigned());
        let timestamp = pipeline.handle_frame(arrival, frame).unwrap().unwrap().timestamp;
        assert!(timestamp > std::mem::replace(&mut previous, timestamp));
    }
    assert_eq!(previous.0, now.0 + SECOND_US.cast_unsigned());
}

#[test]
fn encoder_at_half_speed_is_reported_as_late_and_not_as_buffering() {
    let mut pipeline = IngestPipeline::default();
    pipeline.set_streams(&[Codec::Opus.into()], SessionTimestamp(0));
    let mut warnings = Vec::new();
    for time_us in (0..10 * SECOND_US).step_by(20_000) {
        let now = SessionTimestamp((SESSION_START_US + 2 * time_us).cast_unsigned());
        pipeline.handle_frame(now, build_frame(0, time_us, build_payload(Codec::Opus, 1))).unwrap();
        warnings.extend(pipeline.take_warning());
    }
    assert!(!warnings.is_empty());
    assert!(warnings.iter().all(|warning| matches!(warning, IngestWarning::LateFrame { .. })));
}

#[test]
fn backlog_that_grows_or_catches_up_states_its_capture_time() {
    // From 5 s to 8 s the input has the first speed, and then the second, in percent of real time.
    for (slow_percent, fast_percent) in [(0, 120), (0, 200), (0, 400), (50, 150), (80, 120)] {
        let mut pipeline = IngestPipeline::default();
        pipeline.set_streams(&[Codec::Opus.into()], SessionTimestamp(0));
        let slow_end_us = 5 * SECOND_US + 3 * SECOND_US * slow_percent / 100;
        for time_us in (0..30 * SECOND_US).step_by(20_000) {
            let arrival_us = if time_us <= 5 * SECOND_US {
                time_us
            } else if time_us <= slow_end_us {
                5 * SECOND_US + (time_us - 5 * SECOND_US) * 100 / slow_percent
            } else {
                time_us.max(8 * SECOND_US + (time_us - slow_end_us) * 100 / fast_percent)
            };
            let now = SessionTimestamp((SESSION_START_US + arrival_us).cast_unsigned());
            let frame = build_frame(0, time_us, build_payload(Codec::Opus, 1));
            let frame = pipeline.handle_frame(now, frame).unwrap().unwrap();
            let shift_us = frame.timestamp.0.cast_signed() - SESSION_START_US - time_us;
            // The publisher applies the edits of this period before the timestamp.
            let delay_us = frame.added_delay.as_micros() as i64;
            let label = format!("time_us={time_us} speeds={slow_percent},{fast_percent}");
            let is_backlog = (5 * SECOND_US + 1..26 * SECOND_US).contains(&time_us);
            assert!(shift_us == 0 || shift_us > 0 && is_backlog, "shift_us={shift_us} {label}");
            let burst_us = if time_us < INITIAL_BURST_US { 10 * SECOND_US } else { 0 };
            assert_eq!(delay_us, shift_us + burst_us, "{label}");
        }
    }
}

fn map_audio_frame(pipeline: &mut IngestPipeline, index: usize, time_us: i64, now_us: i64) -> i64 {
    let now = SessionTimestamp((SESSION_START_US + now_us).cast_unsigned());
    let frame = build_frame(index, time_us, build_payload(Codec::Opus, 1));
    pipeline.handle_frame(now, frame).unwrap().unwrap().timestamp.0.cast_signed() - SESSION_START_US
}

#[test]
fn encoder_whose_clock_is_always_slow_returns_to_air() {
    let mut pipeline = IngestPipeline::default();
    pipeline.set_streams(&[Codec::Opus.into()], SessionTimestamp(0));
    for time_us in (0..60 * SECOND_US).step_by(20_000) {
        let now_us = time_us * 6 / 5;
        let age_us = now_us - map_audio_frame(&mut pipeline, 0, time_us, now_us);
        assert!(now_us < 13 * SECOND_US || age_us < 350_000, "age_us={age_us} now_us={now_us}");
    }
}

#[test]
fn a_paced_keyframe_of_an_independent_stream_moves_no_timestamp() {
    let mut pipeline = IngestPipeline::with_independent_streams();
    pipeline.set_streams(&[Codec::Opus.into(), Codec::Opus.into()], SessionTimestamp(0));
    let mut schedule = Vec::new();
    for time_us in (0..20 * SECOND_US).step_by(20_000) {
        let is_queued = (6_000_000..6_700_000).contains(&time_us);
        schedule.push((time_us, 0, time_us));
        schedule.push((if is_queued { 6_700_000 } else { time_us }, 1, time_us));
    }
    schedule.sort_unstable();
    for (now_us, index, time_us) in schedule {
        assert_eq!(map_audio_frame(&mut pipeline, index, time_us, now_us), time_us);
    }
}

#[test]
fn separate_forward_jumps_are_not_faster_than_real_time() {
    let mut pipeline = IngestPipeline::default();
    pipeline.set_streams(&[Codec::Opus.into()], SessionTimestamp(0));
    let mut age_us = 0;
    for now_us in (0..60 * SECOND_US).step_by(20_000) {
        let time_us = now_us + now_us / (5 * SECOND_US) * 1_900_000;
        age_us = now_us - map_audio_frame(&mut pipeline, 0, time_us, now_us);
    }
    assert_eq!(age_us, 0);
}

#[test]
fn one_reordered_frame_does_not_separate_its_stream_from_the_others() {
    let mut pipeline = IngestPipeline::default();
    pipeline.set_streams(&[Codec::Opus.into(), Codec::Opus.into()], SessionTimestamp(0));
    for time_us in (0..10 * SECOND_US).step_by(20_000) {
        let [first_us, second_us] = [0, 1].map(|index| {
            map_audio_frame(&mut pipeline, index, time_us, time_us + 9_000 * index as i64)
        });
        assert!(time_us < 4 * SECOND_US || first_us == second_us, "time_us={time_us}");
        if time_us == 3 * SECOND_US {
            map_audio_frame(&mut pipeline, 1, time_us - 160_000, time_us + 9_000);
        }
    }
    assert_eq!(pipeline.take_warning(), None);
}

#[test]
fn frames_behind_repeated_stalls_state_the_delay_of_their_timestamps() {
    let mut pipeline = IngestPipeline::default();
    pipeline.set_streams(&[Codec::Opus.into()], SessionTimestamp(0));
    let mut max_delay_us = 0;
    for time_us in (0..30 * SECOND_US).step_by(20_000) {
        let is_stalled = (6 * SECOND_US..9 * SECOND_US).contains(&time_us);
        let now_us = time_us + i64::from(is_stalled) * (-time_us).rem_euclid(1_500_000);
        let now = SessionTimestamp((SESSION_START_US + now_us).cast_unsigned());
        let frame = build_frame(0, time_us, build_payload(Codec::Opus, 1));
        let frame = pipeline.handle_frame(now, frame).unwrap().unwrap();
        let delay_us = frame.timestamp.0.cast_signed() - SESSION_START_US - time_us;
        let burst_us = if time_us < INITIAL_BURST_US { 10 * SECOND_US } else { 0 };
        assert_eq!(frame.added_delay.as_micros() as i64, delay_us + burst_us);
        max_delay_us = max_delay_us.max(delay_us);
    }
    assert!(max_delay_us > SECOND_US);
}

#[test]
fn overloaded_encoder_stays_within_the_deadline_after_10_s() {
    let mut pipeline = IngestPipeline::default();
    pipeline.set_streams(&[Codec::Opus.into()], SessionTimestamp(0));
    let mut now_us = 0;
    for time_us in (0..40 * SECOND_US).step_by(20_000) {
        let is_real_time = (20 * SECOND_US..22 * SECOND_US).contains(&time_us);
        now_us += if is_real_time { 20_000 } else { 26_000 };
        let age_us = now_us - map_audio_frame(&mut pipeline, 0, time_us, now_us);
        assert!(now_us < 13 * SECOND_US || age_us < 400_000, "age_us={age_us} now_us={now_us}");
    }
}

#[test]
fn encoder_with_jitter_returns_to_air_after_a_pause_of_its_clock() {
    for period_us in [1.2e6, 1.5e6, 1.8e6, 2.1e6] {
        let mut pipeline = IngestPipeline::default();
        pipeline.set_streams(&[Codec::Opus.into()], SessionTimestamp(0));
        for time_us in (0..30 * SECOND_US).step_by(20_000) {
            let phase = time_us as f64 / period_us * std::f64::consts::TAU;
            let jitter_us = (140e3 * (1.0 + phase.sin())) as i64;
            let now_us = time_us + jitter_us + i64::from(time_us > 6 * SECOND_US) * SECOND_US;
            let age_us = now_us - map_audio_frame(&mut pipeline, 0, time_us, now_us);
            assert!(
                now_us < 11 * SECOND_US || age_us < 400_000,
                "period_us={period_us} now_us={now_us}"
            );
        }
    }
}

#[test]
fn late_keyframes_from_the_start_keep_the_punctual_stream_on_air() {
    let mut pipeline = IngestPipeline::with_independent_streams();
    pipeline.set_streams(&[Codec::Opus.into(), Codec::Opus.into()], SessionTimestamp(0));
    let mut schedule = Vec::new();
    for time_us in (0..40 * SECOND_US).step_by(20_000) {
        schedule.push((time_us, 0, time_us));
        // The time of a WHIP stream starts at the arrival of its first frame.
        let arrival_us = time_us.max(time_us / 1_200_000 * 1_200_000 + 500_000);
        schedule.push((arrival_us, 1, time_us + 500_000));
    }
    schedule.sort_unstable();
    for (now_us, index, time_us) in schedule {
        let age_us = now_us - map_audio_frame(&mut pipeline, index, time_us, now_us);
        assert!(now_us < 5 * SECOND_US || age_us < 300_000, "age_us={age_us} now_us={now_us}");
    }
}

#[test]
fn encoder_slightly_below_real_time_loses_no_frame() {
    let mut pipeline = IngestPipeline::default();
    pipeline.set_streams(&[Codec::Opus.into()], SessionTimestamp(0));
    for time_us in (0..30 * SECOND_US).step_by(20_000) {
        let now_us = time_us * 10 / 9;
        let age_us = now_us - map_audio_frame(&mut pipeline, 0, time_us, now_us);
        assert!(age_us < 300_000, "age_us={age_us} now_us={now_us}");
    }
}
