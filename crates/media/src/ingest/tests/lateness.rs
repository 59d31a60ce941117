//! Input that gets a timestamp later than its capture must not pass the `clear` of its edit.

use std::ops::Range;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use crate::codec::Codec;
use crate::ingest::{IngestPipeline, IngestWarning, LatenessCandidates, StreamLateness};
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

fn build_candidates(predecessor: Option<StreamLateness>) -> LatenessCandidates {
    LatenessCandidates { predecessor, records: Vec::from_iter(predecessor), ..Default::default() }
}

#[test]
fn a_new_connection_keeps_the_lateness_only_of_an_encoder_whose_time_continues() {
    let send_frames = |pipeline: &mut IngestPipeline, start_s: u64, transit_s: u64, lateness| {
        pipeline.set_streams(&[Codec::Opus.into()], SessionTimestamp(0));
        let times_us = (start_s * SECOND_US..(start_s + 5) * SECOND_US).step_by(20_000);
        let delays = times_us.map(|time_us| {
            let now = SessionTimestamp(SESSION_START_US + time_us + transit_s * SECOND_US);
            let frame = build_frame(0, time_us.cast_signed(), build_payload(Codec::Opus, 1));
            pipeline.inherit_lateness(now, &frame, || build_candidates(lateness));
            pipeline.handle_frame(now, frame).unwrap().unwrap().added_delay.as_secs()
        });
        Vec::from_iter(delays)
    };
    let mut first = IngestPipeline::default();
    send_frames(&mut first, 0, 0, None);
    assert!(first.find_lateness(0).unwrap().is_punctual);
    send_frames(&mut first, 5, 15, None);
    first.take_warning();
    send_frames(&mut first, 10, 15, None);
    assert_eq!(first.take_warning(), Some(IngestWarning::LateEncoder));
    // The encoder continues, falls further behind, catches up, restarts, or is another on the next day.
    for (start_s, transit_s, expected_s) in
        [(20, 15, 15), (20, 18, 18), (35, 0, 0), (1, 34, 0), (600, 86_400, 0)]
    {
        let mut second = IngestPipeline::default();
        let delays_s = send_frames(&mut second, start_s, transit_s, first.find_lateness(0));
        assert_eq!(delays_s.iter().min(), Some(&expected_s), "start_s={start_s}");
    }
}

/// Sends audio that becomes 7 s late for `late_duration_us`, and then restarts the host. Its new
/// connection has times that are lower by `wrap_us`. Returns the least delay that it adds.
fn measure_inherited_delay_us(late_duration_us: u64, wrap_us: u64) -> u64 {
    let create_pipeline = || {
        let mut pipeline = IngestPipeline::default();
        pipeline.set_streams(&[Codec::Opus.into()], SessionTimestamp(0));
        pipeline
    };
    let create_frame =
        |time_us: u64| build_frame(0, time_us.cast_signed(), build_payload(Codec::Opus, 1));
    let compute_arrival = |time_us: u64| {
        let lateness_us = if time_us < 5 * SECOND_US { 0 } else { 7 * SECOND_US };
        SessionTimestamp(SESSION_START_US + time_us + lateness_us)
    };
    let (mut first, mut second) = (create_pipeline(), create_pipeline());
    let end_us = 5 * SECOND_US + late_duration_us;
    for time_us in (0..end_us).step_by(20_000) {
        first.handle_frame(compute_arrival(time_us), create_frame(time_us + wrap_us)).unwrap();
    }
    let delays_us = (end_us..end_us + 5 * SECOND_US).step_by(20_000).map(|time_us| {
        let (now, frame) = (compute_arrival(time_us), create_frame(time_us));
        second.inherit_lateness(now, &frame, || build_candidates(first.find_lateness(0)));
        second.handle_frame(now, frame).unwrap().unwrap().added_delay.as_micros() as u64
    });
    delays_us.min().unwrap()
}

#[test]
fn a_restart_keeps_lateness_that_has_just_begun() {
    assert!(measure_inherited_delay_us(5 * SECOND_US, 0) >= 7 * SECOND_US);
    let delay_us = measure_inherited_delay_us(SECOND_US / 2, 0);
    assert!(delay_us >= 7 * SECOND_US, "the restart forgets the lateness");
}

#[test]
fn a_restart_keeps_lateness_after_the_time_has_wrapped() {
    let delay_us = measure_inherited_delay_us(5 * SECOND_US, (1 << 33) * SECOND_US / 90_000);
    assert!(delay_us >= 7 * SECOND_US, "the restart forgets the lateness");
}

/// Connects to one track once for each item, which has the encoder's times and its transit in
/// seconds. Returns the last added delay in seconds.
fn measure_last_delay_s(has_same_source: bool, connections: &[(Range<i64>, i64)]) -> u64 {
    let (mut records, mut added_delay) = (Vec::new(), Duration::ZERO);
    for (times_s, transit_s) in connections {
        let mut pipeline = IngestPipeline::default();
        pipeline.set_streams(&[Codec::Opus.into()], SessionTimestamp(0));
        for time_us in (times_s.start * 1_000_000..times_s.end * 1_000_000).step_by(20_000) {
            let arrival_us = time_us + transit_s * 1_000_000;
            let now = SessionTimestamp(SESSION_START_US + arrival_us.cast_unsigned());
            let frame = build_frame(0, time_us, build_payload(Codec::Opus, 1));
            pipeline.inherit_lateness(now, &frame, || LatenessCandidates {
                predecessor: records.last().copied().filter(|_| has_same_source),
                records: records.clone(),
                other_records: Vec::new(),
            });
            added_delay = pipeline.handle_frame(now, frame).unwrap().unwrap().added_delay;
        }
        records.extend(pipeline.find_lateness(0));
    }
    added_delay.as_secs_f64().round() as u64
}

#[test]
fn a_new_connection_states_lateness_that_arose_after_the_previous_one() {
    let measure_delay_s = |connections: &[_]| measure_last_delay_s(false, connections);
    assert_eq!(measure_delay_s(&[(0..20, 0), (20..25, 7)]), 7);
    assert_eq!(measure_delay_s(&[(0..200, 0), (200..205, 100)]), 100);
    assert_eq!(measure_delay_s(&[(0..20, 0), (25..27, 0), (30..35, 15)]), 15);
    assert_eq!(measure_delay_s(&[(0..20, 0), (20..3_000, 0), (3_000..3_005, 5)]), 5);
    // The times of a new connection are negative from 13.3 hours on.
    let modulus_s = 95_444;
    let second = (47_725 - modulus_s..47_730 - modulus_s, modulus_s + 7);
    assert_eq!(measure_delay_s(&[(47_700..47_720, 0), second]), 7);
}

#[test]
fn encoders_that_alternate_on_a_track_keep_their_own_lateness() {
    let connections = [(0..20, 0), (20..25, 4), (0..10, 30), (40..45, 4), (30..35, 30)];
    for has_same_source in [false, true] {
        let delays_s =
            [2, 3, 4, 5].map(|count| measure_last_delay_s(has_same_source, &connections[..count]));
        assert_eq!(delays_s, [4, 0, 4, 0]);
    }
}

#[test]
fn a_restarted_encoder_inherits_no_lateness_of_a_punctual_one_or_from_another_address() {
    for (run_time_s, lateness_s) in [(1, 0), (3, 0), (20, 0), (100, 0), (20, 7)] {
        // The host misses the new encoder's first seconds.
        for (pause_s, missed_s) in [(0, 0), (0, 3), (1, 20), (0, 100), (30, 200), (86_400, 0)] {
            let connections = [
                (0..run_time_s, 0),
                (run_time_s..run_time_s + 1, lateness_s),
                (missed_s..missed_s + 5, run_time_s + 1 + lateness_s + pause_s),
            ];
            assert_eq!(measure_last_delay_s(lateness_s == 0, &connections), 0, "{connections:?}");
        }
    }
    // The same encoder returns after 50 minutes, in which its clock has lost 1 s.
    assert_eq!(measure_last_delay_s(true, &[(0..20, 0), (3_000..3_005, 1)]), 0);
}

#[test]
#[should_panic(expected = "the new encoder inherits lateness")]
fn known_issue_another_encoder_with_a_later_time_inherits_lateness() {
    let measure_delay_s = |missed_s, transit_s| {
        measure_last_delay_s(true, &[(0..20, 0), (20..25, 7), (missed_s..missed_s + 5, transit_s)])
    };
    assert_eq!(measure_delay_s(20, 35), 0);
    // One restarts unobserved, and one is a spare that has started 3 s after the first.
    let delays_s = [measure_delay_s(40, 35), measure_delay_s(30, 3)];
    assert_eq!(delays_s, [0, 0], "the new encoder inherits lateness");
}

#[test]
#[should_panic(expected = "the new connection forgets the lateness")]
fn known_issue_a_stall_between_connections_that_exceeds_the_run_time_is_forgotten() {
    assert_eq!(measure_last_delay_s(true, &[(0..20, 0), (20..25, 15)]), 15);
    let delay_s = measure_last_delay_s(true, &[(0..20, 0), (20..25, 25)]);
    assert_eq!(delay_s, 25, "the new connection forgets the lateness");
}

#[test]
fn a_record_that_fits_better_reduces_no_lateness() {
    // An encoder has run for 20 s, and is 1 s late.
    let build_record = |started_at_s: u64| StreamLateness {
        decode_time_us: 20_000_000,
        captured_at: SessionTimestamp((started_at_s + 20) * SECOND_US),
        arrived_at: SessionTimestamp((started_at_s + 21) * SECOND_US),
        is_punctual: false,
        run_time_us: 20_000_000,
    };
    let select_start_s = |transit_s: u64, own_s: &[u64], others_s: &[u64]| {
        let [records, other_records] =
            [own_s, others_s].map(|starts_s| starts_s.iter().copied().map(build_record).collect());
        let candidates = LatenessCandidates { predecessor: None, records, other_records };
        let now = SessionTimestamp((30 + transit_s) * SECOND_US);
        candidates.select_record(now, 30_000_000).unwrap().captured_at.0 / SECOND_US - 20
    };
    // The first has lost 3 s more, and so has the transit of one that started 3 s after it.
    for (own_s, others_s) in [(&[0][..], &[3][..]), (&[0, 3], &[]), (&[], &[0, 3])] {
        assert_eq!(select_start_s(4, own_s, others_s), 0, "own_s={own_s:?}");
    }
    assert_eq!(select_start_s(4, &[3], &[0]), 3);
    assert_eq!(select_start_s(1, &[3], &[0]), 0);
}

#[test]
fn a_spare_inherits_nothing_from_an_earlier_run_of_a_punctual_encoder() {
    let measure_delay_s =
        |transit_s| measure_last_delay_s(true, &[(0..33, 0), (0..22, 33), (55..60, transit_s)]);
    assert_eq!(measure_delay_s(20), 0);
    // The first run itself may return a little late.
    assert_eq!(measure_delay_s(4), 4);
}
