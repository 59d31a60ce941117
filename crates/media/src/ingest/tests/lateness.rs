//! Input that gets a timestamp later than its capture must not pass the `clear` of its edit.

use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use crate::codec::Codec;
use crate::ingest::IngestPipeline;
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
    for lateness_us in [0, 200_000, 2 * SECOND_US, 9 * SECOND_US] {
        assert_no_picture_passes_a_clear(600 * SECOND_US, |capture_us| {
            capture_us + if capture_us < 5 * SECOND_US { 0 } else { lateness_us }
        });
    }
}

#[test]
fn lateness_that_grows_for_long_moves_no_picture_past_a_clear() {
    assert_no_picture_passes_a_clear(60 * SECOND_US, |capture_us| {
        capture_us + capture_us.min(30 * SECOND_US) / 4
    });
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
fn drift_clock_slewing_ended_lateness_and_a_long_pause_delay_no_clear() {
    let cases: [fn(u64) -> [u64; 2]; 4] = [
        |time_us| [time_us + time_us / 1_000; 2],
        |time_us| [time_us, time_us + time_us.min(20 * SECOND_US) / 20],
        |time_us| {
            [(time_us + 2 * SECOND_US * u64::from(time_us > 5 * SECOND_US))
                .min(time_us.max(20 * SECOND_US)); 2]
        },
        |time_us| [time_us + 60 * SECOND_US * u64::from(time_us > 5 * SECOND_US); 2],
    ];
    for (index, compute_arrival_us) in cases.into_iter().enumerate() {
        let pictures = map_pictures(600 * SECOND_US, compute_arrival_us);
        let last_delayed = pictures.iter().rfind(|(.., delay_us)| *delay_us > 0).unwrap();
        assert!(last_delayed.0 < 25 * SECOND_US, "index={index} picture={last_delayed:?}");
    }
}

#[test]
fn a_slow_clock_delays_a_clear_by_a_bounded_time() {
    let pictures = map_pictures(600 * SECOND_US, |time_us| [time_us * 10 / 9; 2]);
    assert!(pictures.iter().all(|(.., delay_us)| *delay_us < 11 * SECOND_US));
}
