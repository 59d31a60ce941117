use super::*;

const INTERVAL: Duration = Duration::from_millis(2);

/// Reads `datagram_count` datagrams every 10 ms for two rate windows, and returns the end time.
fn record_traffic(schedule: &mut BatchSchedule, datagram_count: u32) -> MonotonicTime {
    for _ in 0..20 {
        schedule.record_read(schedule.last_read_at + Duration::from_millis(10), datagram_count);
    }
    schedule.last_read_at
}

#[test]
fn polls_only_while_datagrams_arrive_more_often_than_the_interval() {
    let mut schedule = BatchSchedule::new(INTERVAL, MonotonicTime(0));
    for (datagram_count, expected) in [(4, false), (6, true), (8000, true), (0, false)] {
        record_traffic(&mut schedule, datagram_count);
        assert_eq!(schedule.is_polling(), expected, "datagram_count={datagram_count}");
    }
}

#[test]
fn polling_replaces_the_timeout_with_the_interval() {
    let mut schedule = BatchSchedule::new(INTERVAL, MonotonicTime(0));
    let now = record_traffic(&mut schedule, 20);
    for timeout in [now, MonotonicTime::MAX] {
        assert_eq!(schedule.get_wake_time(timeout) + TIMER_LATENESS, now + INTERVAL);
    }
}

#[test]
fn interval_of_zero_never_polls() {
    let mut schedule = BatchSchedule::new(Duration::ZERO, MonotonicTime(0));
    record_traffic(&mut schedule, 8000);
    assert_eq!(schedule.get_wake_time(MonotonicTime::MAX), MonotonicTime::MAX);
}
