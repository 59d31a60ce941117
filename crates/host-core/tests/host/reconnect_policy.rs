use std::time::Duration;

use trackmesh_host_core::ReconnectPolicy;
use trackmesh_protocol::time::MonotonicTime;

#[test]
fn an_unanswered_attempt_is_joined_by_one_on_the_next_replica_each_second() {
    let mut policy = ReconnectPolicy::new(3, 1, MonotonicTime(0));
    let first_index = policy.poll_attempt(MonotonicTime(0)).unwrap();
    for second in 1..=4 {
        let time_us = second as i64 * 1_000_000;
        assert_eq!(policy.poll_attempt(MonotonicTime(time_us - 1)), None);
        assert_eq!(policy.poll_attempt(MonotonicTime(time_us)), Some((first_index + second) % 3));
    }
    policy.handle_connected(MonotonicTime(4_100_000));
    assert_eq!(policy.poll_timeout(), MonotonicTime::MAX);
}

/// Makes the next attempt connect for `duration`, and returns the delay of the following attempt.
fn measure_retry_delay(policy: &mut ReconnectPolicy, duration: Duration) -> Duration {
    let now = policy.poll_timeout();
    policy.poll_attempt(now).unwrap();
    policy.handle_connected(now);
    policy.handle_failure(now + duration);
    policy.poll_timeout() - (now + duration)
}

#[test]
fn short_connections_raise_the_retry_delay_and_a_stable_one_resets_it() {
    let mut policy = ReconnectPolicy::new(3, 1, MonotonicTime(0));
    let delays = (0..50).map(|_| measure_retry_delay(&mut policy, Duration::from_millis(10)));
    let max_delay = delays.max().unwrap();
    assert!((400..=800).contains(&max_delay.as_millis()), "max_delay={max_delay:?}");
    let delay = measure_retry_delay(&mut policy, Duration::from_secs(2));
    assert!(delay <= Duration::from_millis(50), "delay={delay:?}");
}
