//! Input that gets a timestamp later than its capture, and thereby passes the `clear` of its edit.

use trackmesh_protocol::time::SessionTimestamp;

use crate::codec::Codec;
use crate::ingest::IngestPipeline;
use crate::test_frames::*;

const SESSION_START_US: u64 = 1_800_000_000_000_000;
const SECOND_US: u64 = 1_000_000;

/// Counts the pictures captured before `clear_us` whose timestamp, less their stated delay, is not.
fn count_exposed_pictures(clear_us: u64, compute_arrival_us: impl Fn(u64) -> u64) -> usize {
    let mut pipeline = IngestPipeline::default();
    pipeline.set_streams(&[Codec::H264.into()], SessionTimestamp(0));
    let is_exposed = |capture_us: &u64| {
        let now = SessionTimestamp(SESSION_START_US + compute_arrival_us(*capture_us));
        let frame = build_frame(0, capture_us.cast_signed(), build_payload(Codec::H264, 10));
        let frame = pipeline.handle_frame(now, frame).unwrap();
        frame.is_some_and(|it| {
            it.timestamp.0 - it.added_delay.as_micros() as u64 >= SESSION_START_US + clear_us
        })
    };
    (0..clear_us).step_by(40_000).filter(is_exposed).count()
}

#[test]
#[should_panic(expected = "pictures from under the edit follow its clear")]
fn known_issue_steady_lateness_moves_pictures_past_a_clear() {
    let [punctual_count, late_count] = [0, 2 * SECOND_US].map(|lateness_us| {
        count_exposed_pictures(15 * SECOND_US, |capture_us| {
            capture_us + if capture_us < 5 * SECOND_US { 0 } else { lateness_us }
        })
    });
    assert_eq!(punctual_count, 0);
    assert_eq!(late_count, 0, "pictures from under the edit follow its clear");
}

#[test]
#[should_panic(expected = "pictures from under the edit follow its clear")]
fn known_issue_an_initial_burst_moves_pictures_past_a_clear() {
    let [punctual_count, burst_count] = [0, 2 * SECOND_US]
        .map(|burst_us| count_exposed_pictures(SECOND_US, |capture_us| capture_us.max(burst_us)));
    assert_eq!(punctual_count, 0);
    assert_eq!(burst_count, 0, "pictures from under the edit follow its clear");
}
