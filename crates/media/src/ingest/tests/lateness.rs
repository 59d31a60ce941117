//! Input that gets a timestamp later than its capture must not pass the `clear` of its edit.

use std::ops::Range;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use crate::codec::Codec;
use crate::ingest::{IngestPipeline, IngestWarning, TrackFrame, VerifiedTimeline};
use crate::test_frames::*;

const SESSION_START_US: u64 = 1_800_000_000_000_000;
const SECOND_US: u64 = 1_000_000;

/// Sends a picture every 40 ms. `compute_arrival_us` returns the monotonic time and the session time
/// of its arrival. Returns each picture's capture time, its timestamp and its added delay.
fn map_pictures(
    duration_us: u64,
    compute_arrival_us: impl Fn(u64) -> [u64; 2],
) -> Vec<(u64, u64, u64)> {
    let mut pipeline = IngestPipeline::default();
    pipeline.set_streams(&[Codec::H264.into()], SessionTimestamp(0));
    let map_picture = |capture_us: u64| {
        let [time_us, session_us] = compute_arrival_us(capture_us);
        let now = SessionTimestamp(SESSION_START_US + session_us);
        pipeline.handle_clock_reading(MonotonicTime(time_us.cast_signed()), now);
        let frame = build_frame(0, capture_us.cast_signed(), build_payload(Codec::H264, 10));
        let frame = pipeline.handle_frame(now, frame).unwrap().unwrap();
        (capture_us, frame.timestamp.0 - SESSION_START_US, frame.added_delay.as_micros() as u64)
    };
    (0..duration_us).step_by(40_000).map(map_picture).collect()
}

#[track_caller]
fn assert_no_picture_passes_a_clear(duration_us: u64, compute_arrival_us: impl Fn(u64) -> u64) {
    for (capture_us, timestamp_us, delay_us) in
        map_pictures(duration_us, |capture_us| [compute_arrival_us(capture_us); 2])
    {
        assert!(
            timestamp_us <= capture_us + delay_us,
            "capture_us={capture_us} timestamp_us={timestamp_us} delay_us={delay_us}"
        );
    }
}

#[test]
fn steady_lateness_moves_no_picture_past_a_clear() {
    for lateness_us in [0, 200_000, 2 * SECOND_US, 9 * SECOND_US, 11 * SECOND_US, 300 * SECOND_US] {
        assert_no_picture_passes_a_clear(600 * SECOND_US, |capture_us| {
            capture_us + if capture_us < 5 * SECOND_US { 0 } else { lateness_us }
        });
    }
}

#[test]
fn lateness_that_grows_for_long_moves_no_picture_past_a_clear() {
    assert_no_picture_passes_a_clear(200 * SECOND_US, |capture_us| {
        capture_us + capture_us.min(100 * SECOND_US) / 4
    });
}

#[test]
fn an_encoder_that_skips_a_part_of_its_backlog_keeps_the_rest_of_its_lateness() {
    let mut pipeline = IngestPipeline::default();
    pipeline.set_streams(&[Codec::Opus.into()], SessionTimestamp(0));
    for (times_s, lateness_s) in [(0..5, 0), (5..10, 9), (13..20, 6)] {
        let mut added_delay_s = 0;
        for time_us in (times_s.start * SECOND_US..times_s.end * SECOND_US).step_by(20_000) {
            let now = SessionTimestamp(SESSION_START_US + time_us + lateness_s * SECOND_US);
            let frame = build_frame(0, time_us.cast_signed(), build_payload(Codec::Opus, 1));
            added_delay_s =
                pipeline.handle_frame(now, frame).unwrap().unwrap().added_delay.as_secs();
        }
        assert_eq!(added_delay_s, lateness_s);
    }
}

#[test]
fn an_initial_burst_moves_no_picture_past_a_clear() {
    for burst_us in [300_000, 2 * SECOND_US, 9 * SECOND_US] {
        for speed in [2, 5, 1_000_000] {
            assert_no_picture_passes_a_clear(30 * SECOND_US, |capture_us| {
                capture_us.max(burst_us + capture_us / speed)
            });
        }
    }
}

#[test]
fn drift_clock_slewing_and_ended_lateness_delay_no_clear() {
    let cases: [fn(u64) -> [u64; 2]; 4] = [
        |time_us| [time_us + time_us / 1_000; 2],
        |time_us| [time_us, time_us + time_us.min(20 * SECOND_US) / 20],
        |time_us| {
            [(time_us + 2 * SECOND_US * u64::from(time_us > 5 * SECOND_US))
                .min(time_us.max(20 * SECOND_US)); 2]
        },
        |time_us| [time_us, time_us + 60 * SECOND_US * u64::from(time_us > 5 * SECOND_US)],
    ];
    for (index, compute_arrival_us) in cases.into_iter().enumerate() {
        let pictures = map_pictures(600 * SECOND_US, compute_arrival_us);
        let last_delayed = pictures.iter().rfind(|(.., delay_us)| *delay_us > 0).unwrap();
        assert!(last_delayed.0 < 25 * SECOND_US, "index={index} picture={last_delayed:?}");
    }
}

#[test]
fn a_jump_of_the_monotonic_clock_delays_no_clear() {
    let cases: [fn(u64) -> [u64; 2]; 2] = [
        |time_us| [time_us + 3_600 * SECOND_US * u64::from(time_us > 5 * SECOND_US), time_us],
        // The session clock follows a short jump, and gives it up at half its rate.
        |time_us| {
            let jump_us = 400_000 * u64::from(time_us > 5 * SECOND_US);
            let returned_us = (time_us.saturating_sub(6 * SECOND_US) / 2).min(jump_us);
            [time_us + jump_us, time_us + jump_us - returned_us]
        },
    ];
    for (index, compute_arrival_us) in cases.into_iter().enumerate() {
        let pictures = map_pictures(20 * SECOND_US, compute_arrival_us);
        assert_eq!(pictures.last().unwrap().2, 0, "index={index}");
    }
}

#[test]
fn a_slow_clock_delays_a_clear_by_no_more_than_its_lateness() {
    let pictures = map_pictures(600 * SECOND_US, |time_us| [time_us * 10 / 9; 2]);
    assert!(pictures[25..].iter().all(|(time_us, _, delay_us)| *delay_us <= time_us / 9));
}

/// Sends two WHIP streams for 30 s. Returns the index, the capture time, the shift of the timestamp
/// and the added delay of each frame, in microseconds. `compute_arrival_ms` returns `None` for a loss.
fn map_two_streams(
    compute_arrival_ms: impl Fn(usize, i64) -> Option<i64>,
) -> Vec<(usize, [i64; 3])> {
    let mut pipeline = IngestPipeline::with_independent_streams();
    pipeline.set_streams(&[Codec::Opus.into(), Codec::Opus.into()], SessionTimestamp(0));
    let frames = (0..30_000).step_by(20).flat_map(|time_ms| [(time_ms, 0), (time_ms, 1)]);
    let mut schedule = Vec::from_iter(frames.filter_map(|(time_ms, index)| {
        Some((compute_arrival_ms(index, time_ms)?, time_ms, index))
    }));
    schedule.sort_unstable();
    let map_frame = |(arrival_ms, time_ms, index): (i64, i64, usize)| {
        let now = SessionTimestamp(SESSION_START_US + arrival_ms.cast_unsigned() * 1000);
        let frame = build_frame(index, time_ms * 1000, build_payload(Codec::Opus, 1));
        let frame = pipeline.handle_frame(now, frame).unwrap().unwrap();
        let shift_us = (frame.timestamp.0 - SESSION_START_US).cast_signed() - time_ms * 1000;
        (index, [time_ms * 1000, shift_us, frame.added_delay.as_micros() as i64])
    };
    schedule.into_iter().map(map_frame).collect()
}

#[test]
fn old_pictures_that_follow_an_outage_move_no_timestamp() {
    for outage_ms in [1_500, 2_000, 2_750, 3_500] {
        let end_ms = 10_000 + outage_ms;
        // The encoder repeats its first lost pictures, one of which precedes the current audio.
        let frames = map_two_streams(|index, time_ms| match (index, time_ms - 10_000) {
            (1, lost_ms @ 0..400) => Some(end_ms - 10 + lost_ms / 2),
            (_, lost_ms) if (0..outage_ms).contains(&lost_ms) => None,
            (1, lost_ms) if lost_ms > 0 => Some(time_ms.max(end_ms + 200)),
            _ => Some(time_ms),
        });
        let shifted = frames.iter().find(|(_, [_, shift_us, _])| *shift_us != 0);
        assert_eq!(shifted, None, "outage_ms={outage_ms}");
    }
}

#[test]
fn a_stream_that_falls_far_behind_the_others_states_its_lateness_and_returns() {
    let frames = map_two_streams(|index, time_ms| match (index, time_ms) {
        (1, 5_000..) => Some((time_ms + 3_000).min(time_ms.max(18_000))),
        _ => Some(time_ms),
    });
    for (index, [time_us, shift_us, delay_us]) in frames {
        // A shift of up to 80 ms counts as jitter.
        assert!(
            shift_us <= delay_us.max(80_000),
            "index={index} time_us={time_us} shift_us={shift_us}"
        );
        assert!(time_us < 19_000_000 || shift_us == 0, "time_us={time_us} shift_us={shift_us}");
    }
}

#[test]
fn random_stalls_move_no_picture_past_a_clear() {
    for seed in 0..200 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut arrival_us, mut interval_us) = (0, 0);
        let arrivals_us = Vec::from_iter((0..1_500).map(|index| {
            let capture_us = index * 40_000;
            if index > 25 && random.random_ratio(1, 60) {
                arrival_us += random.random_range(0..3 * SECOND_US);
                interval_us =
                    [0, 10_000, 25_000, 35_000, 40_000, 50_000][random.random_range(0..6)];
            }
            arrival_us = (arrival_us + interval_us).clamp(capture_us, capture_us + 9 * SECOND_US);
            arrival_us
        }));
        let pictures = map_pictures(60 * SECOND_US, |it| [arrivals_us[it as usize / 40_000]; 2]);
        // A shift of up to 80 ms counts as jitter.
        let exposed = pictures.iter().find(|it| it.1 > it.0 + it.2 + 80_000);
        assert_eq!(exposed, None, "seed={seed}");
    }
}

#[test]
fn steady_lateness_delays_a_clear_by_no_more_than_its_length() {
    let pictures = map_pictures(600 * SECOND_US, |time_us| {
        [time_us + SECOND_US * u64::from(time_us > 5 * SECOND_US); 2]
    });
    assert_eq!(pictures.last().unwrap().2, SECOND_US);
}

#[test]
fn a_forward_jump_of_one_whip_stream_delays_no_other() {
    let mut pipeline = IngestPipeline::with_independent_streams();
    pipeline.set_streams(&[Codec::Opus.into(), Codec::Opus.into()], SessionTimestamp(0));
    for time_us in (0..20 * SECOND_US).step_by(20_000) {
        let now = SessionTimestamp(SESSION_START_US + time_us);
        let jump_us = SECOND_US * u64::from(time_us > 8 * SECOND_US);
        let [timestamp, _] = [(0, time_us), (1, time_us + jump_us)].map(|(index, time_us)| {
            let frame = build_frame(index, time_us.cast_signed(), build_payload(Codec::Opus, 1));
            pipeline.handle_frame(now, frame).unwrap().unwrap().timestamp
        });
        assert!(timestamp.0.abs_diff(now.0) < 100_000, "the jump delays the other stream");
    }
}

#[test]
fn a_step_of_the_session_clock_moves_no_late_picture_past_a_clear() {
    let convert_time = |time_us| time_us + 60 * SECOND_US * u64::from(time_us > 22 * SECOND_US);
    let pictures = map_pictures(40 * SECOND_US, |capture_us| {
        let time_us = capture_us + 7 * SECOND_US * u64::from(capture_us > 5 * SECOND_US);
        [time_us, convert_time(time_us)]
    });
    for &(capture_us, timestamp_us, delay_us) in &pictures {
        // The step happens between two arrivals.
        let latest_capture_us = convert_time(capture_us + 40_000);
        assert!(timestamp_us <= latest_capture_us + delay_us, "capture_us={capture_us}");
    }
    assert_eq!(pictures.last().unwrap().2, 7 * SECOND_US);
}

/// One track, to which encoders connect one after another.
#[derive(Default)]
struct Track {
    pipeline: IngestPipeline,
    stored: Option<VerifiedTimeline>,
}

impl Track {
    /// Sends the audio of `times_s` on the current connection, and returns the last frame.
    fn send_frames(&mut self, times_s: Range<i64>, transit_s: i64) -> TrackFrame {
        self.pipeline.set_streams(&[Codec::Opus.into()], SessionTimestamp(0));
        let times_us = (times_s.start * 1_000_000..times_s.end * 1_000_000).step_by(20_000);
        let mut frames = Vec::from_iter(times_us.map(|time_us| {
            let arrival_us = time_us + transit_s * 1_000_000;
            let now = SessionTimestamp(SESSION_START_US.strict_add_signed(arrival_us));
            self.pipeline.handle_clock_reading(MonotonicTime(arrival_us), now);
            self.pipeline.set_earlier_timeline(0, self.stored);
            let frame = build_frame(0, time_us, build_payload(Codec::Opus, 1));
            let frame = self.pipeline.handle_frame(now, frame).unwrap().unwrap();
            self.stored = self.pipeline.find_verified_timeline(0).or(self.stored);
            frame
        }));
        frames.pop().unwrap()
    }
}

/// Connects once for each item, which has the encoder's times and its transit in seconds. Returns
/// the last added delay in seconds, or `None` if the last frame is unverified.
fn measure_last_delay_s(connections: &[(Range<i64>, i64)]) -> Option<u64> {
    let (mut track, mut delay_s) = (Track::default(), None);
    for (times_s, transit_s) in connections {
        track.pipeline = IngestPipeline::default();
        let frame = track.send_frames(times_s.clone(), *transit_s);
        delay_s = frame.is_verified.then(|| frame.added_delay.as_secs_f64().round() as u64);
    }
    delay_s
}

#[test]
fn an_encoder_is_verified_if_the_host_saw_its_start_or_it_continues_a_verified_time() {
    assert_eq!(measure_last_delay_s(&[(1..20, 0)]), Some(0));
    assert_eq!(measure_last_delay_s(&[(100..120, 0)]), None);
    assert_eq!(measure_last_delay_s(&[(1..20, 0), (1..5, 30)]), Some(0));
    assert_eq!(measure_last_delay_s(&[(1..20, 0), (3_000..3_005, 0)]), Some(0));
    assert_eq!(measure_last_delay_s(&[(100..120, 0), (120..125, 0)]), None);
    // The times of a new connection are negative from 13.3 hours on.
    let modulus_s = 95_444;
    let wrapped = (47_725 - modulus_s..47_730 - modulus_s, modulus_s);
    assert_eq!(measure_last_delay_s(&[(1..20, 0), wrapped]), Some(0));
}

#[test]
fn a_restart_is_verified_after_a_short_run_with_lower_times() {
    // The second connection may be the first encoder after a stall, but the third cannot be both.
    let connections = [(0..1, 0), (2..20, 30), (2..20, 60)];
    assert_eq!(measure_last_delay_s(&connections[..2]), None);
    assert_eq!(measure_last_delay_s(&connections), Some(0));
    assert_eq!(measure_last_delay_s(&[(0..1, 0), (2..3, 30), (3..20, 30)]), None);
}

#[test]
fn a_stall_of_any_length_between_connections_is_not_forgotten() {
    for run_time_s in [2, 4, 20] {
        for stall_s in [2, 15, 25, 700, 7_200] {
            let connections = [(1..run_time_s, 0), (run_time_s..run_time_s + 5, stall_s)];
            assert_eq!(measure_last_delay_s(&connections), None, "{connections:?}");
        }
    }
    assert_eq!(measure_last_delay_s(&[(0..20, 0), (20..25, 1)]), Some(1));
    assert_eq!(measure_last_delay_s(&[(0..20, 0), (20..25, 1), (25..30, 2)]), None);
}

#[test]
fn an_encoder_that_reconnects_with_a_backlog_is_verified_once_it_has_caught_up() {
    let mut track = Track::default();
    track.send_frames(0..20, 0);
    track.pipeline = IngestPipeline::default();
    assert!(!track.send_frames(20..22, 6).is_verified);
    assert!(track.send_frames(28..30, 0).is_verified);
}

#[test]
fn another_encoder_inherits_no_lateness_and_needs_one_confirmation() {
    // One has restarted unobserved, and one is a spare that has started 3 s after the first.
    for (missed_s, transit_s) in [(40, 35), (30, 3)] {
        let mut track = Track::default();
        track.send_frames(0..20, 0);
        assert_eq!(track.send_frames(20..25, 7).added_delay.as_secs(), 7);
        track.pipeline = IngestPipeline::default();
        assert!(!track.send_frames(missed_s..missed_s + 5, transit_s).is_verified);
        track.pipeline.confirm_input(0);
        for start_s in [missed_s + 5, missed_s + 10] {
            let frame = track.send_frames(start_s..start_s + 5, transit_s);
            assert!(frame.is_verified && frame.added_delay.is_zero(), "{frame:?}");
            track.pipeline = IngestPipeline::default();
        }
    }
}

#[test]
fn a_late_encoder_inherits_no_verification_from_the_spares_that_replaced_it() {
    // The first encoder stalls, and returns with the transit of the latest spare.
    for (stall_s, skipped_s) in [(3, 0), (6, 0), (20, 0), (20, 3)] {
        for spare_count in 1..=3 {
            let spares = (1..=spare_count).map(|index| (0..100 * index, 1000 * index));
            let mut connections = Vec::from_iter([(0..stall_s, 0)].into_iter().chain(spares));
            for start_s in [stall_s + skipped_s, stall_s + skipped_s + 10] {
                connections.push((start_s..start_s + 10, 1000 * spare_count));
                assert_eq!(measure_last_delay_s(&connections), None, "{connections:?}");
            }
        }
    }
    // The spare's own reconnection, and a restart, stay verified.
    assert_eq!(measure_last_delay_s(&[(0..20, 0), (0..40, 30), (41..45, 30)]), Some(0));
    assert_eq!(measure_last_delay_s(&[(0..20, 0), (0..9, 30), (20..25, 30), (0..5, 90)]), Some(0));
}

#[test]
fn a_timeline_that_release_0_3_0_stored_verifies_its_encoder() {
    let text = format!(r#"{{"transit_us":{SESSION_START_US},"max_start_time_us":5000000}}"#);
    let mut track = Track { stored: serde_json::from_str(&text).unwrap(), ..Track::default() };
    assert!(track.send_frames(100..101, 0).is_verified);
}

#[test]
fn a_confirmation_ends_the_lateness_of_a_pause_and_covers_no_later_stall() {
    let mut track = Track::default();
    track.send_frames(0..5, 0);
    assert_eq!(track.send_frames(5..20, 15).added_delay.as_secs(), 15);
    track.pipeline.take_warning();
    track.send_frames(20..21, 15);
    assert_eq!(track.pipeline.take_warning(), Some(IngestWarning::LateEncoder));
    track.pipeline.confirm_input(0);
    assert_eq!(track.send_frames(21..25, 15).added_delay.as_secs(), 0);
    track.pipeline.confirm_input(0);
    assert_eq!(track.send_frames(25..30, 19).added_delay.as_secs(), 4);
}

#[test]
fn a_confirmation_covers_only_the_streams_with_related_times() {
    for (offset_s, expected) in [(0, [true, true]), (500, [true, false])] {
        let mut pipeline = IngestPipeline::default();
        pipeline.set_streams(&vec![Codec::Opus.into(); 2], SessionTimestamp(0));
        let mut are_verified = [false; 2];
        for time_us in (100_000_000..104_000_000).step_by(20_000) {
            if time_us == 103_000_000 {
                assert_eq!(are_verified, [false; 2]);
                pipeline.confirm_input(0);
            }
            let now = SessionTimestamp(SESSION_START_US.strict_add_signed(time_us));
            are_verified = [0, 1].map(|index| {
                let time_us = time_us + index as i64 * offset_s * 1_000_000;
                let frame = build_frame(index, time_us, build_payload(Codec::Opus, 1));
                pipeline.handle_frame(now, frame).unwrap().unwrap().is_verified
            });
        }
        assert_eq!(are_verified, expected, "offset_s={offset_s}");
    }
}

#[test]
fn a_start_counts_although_its_frames_precede_the_join() {
    let mut track = Track::default();
    track.pipeline.set_streams(&[Codec::Opus.into()], SessionTimestamp(0));
    let frame = build_frame(0, 0, build_payload(Codec::Opus, 1));
    track.pipeline.discard_frame(MonotonicTime(0), &frame);
    let frame = track.send_frames(20..25, 3);
    assert_eq!((frame.is_verified, frame.added_delay.as_secs()), (true, 3));
}

#[test]
fn a_time_that_steps_back_is_verified_only_if_it_restarts() {
    let mut track = Track::default();
    track.send_frames(0..100, 0);
    assert!(track.send_frames(500..505, -400).is_verified);
    assert!(!track.send_frames(50..55, 55).is_verified);
    assert!(track.send_frames(1..5, 109).is_verified);
}

#[test]
fn the_delay_of_batched_silence_ends_without_cutting_the_next_speech() {
    let mut pipeline = IngestPipeline::default();
    pipeline.set_streams(&[Codec::Opus.into()], SessionTimestamp(0));
    let mut shifts_us = Vec::new();
    for time_us in (0..60 * SECOND_US).step_by(20_000) {
        // Digital silence comes in batches, and the later room noise does not.
        let is_batched = (5..8).contains(&(time_us / SECOND_US));
        let batch_end_us = time_us.next_multiple_of(280_000).min(8 * SECOND_US);
        let arrival_us = if is_batched { batch_end_us } else { time_us };
        let now = SessionTimestamp(SESSION_START_US + arrival_us);
        let frame = build_frame(0, time_us.cast_signed(), build_payload(Codec::Opus, 1));
        let timestamp = pipeline.handle_frame(now, frame).unwrap().unwrap().timestamp;
        pipeline.handle_silence(0, is_batched || time_us >= 50 * SECOND_US);
        shifts_us.push((timestamp.0 - SESSION_START_US).cast_signed() - time_us.cast_signed());
    }
    assert!(shifts_us[400] > 100_000 && shifts_us[2_700] == 0);
    let max_step_us = shifts_us[400..2_500].windows(2).map(|it| it[0] - it[1]).max();
    assert!(max_step_us <= Some(40), "max_step_us={max_step_us:?}");
}
