use super::*;

/// Receives one packet each millisecond from three peers in turn. Returns whether the queue is
/// then occupied. `get_delay_ms` takes the peer's index and the time in milliseconds.
fn detect_queue(duration_ms: u64, get_delay_ms: impl Fn(u64, u64) -> u64) -> bool {
    let mut detector = SharedQueueDetector::new(MonotonicTime(0));
    for time_ms in 0..duration_ms {
        let (now, peer) = (MonotonicTime(time_ms as i64 * 1000), HostId(time_ms as u32 % 3));
        detector.record_packet(
            now,
            peer,
            Duration::from_millis(get_delay_ms(time_ms % 3, time_ms)),
        );
    }
    detector.is_occupied()
}

#[test]
fn queue_of_all_links_is_occupied_before_its_delay_is_reported() {
    assert!(detect_queue(30, |_, time_ms| time_ms / 2));
}

#[test]
fn queues_of_separate_uplinks_are_not_shared() {
    assert!(!detect_queue(200, |peer, time_ms| if peer == 1 { time_ms / 2 } else { 0 }));
    assert!(!detect_queue(200, |peer, time_ms| time_ms / (2 + peer)));
}

#[test]
fn longer_path_counts_as_a_queue_for_at_most_three_seconds() {
    assert!(!detect_queue(3100, |_, time_ms| if time_ms < 100 { 0 } else { 60 }));
}
