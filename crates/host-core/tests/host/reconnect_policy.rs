use std::time::Duration;

use trackmesh_host_core::ReconnectPolicy;
use trackmesh_protocol::control::Rejection;
use trackmesh_protocol::time::MonotonicTime;

#[test]
fn an_unanswered_attempt_is_joined_by_one_on_the_next_replica_each_second() {
    let mut policy = ReconnectPolicy::new(3, 1, MonotonicTime(0));
    let mut indices = vec![policy.poll_attempt(MonotonicTime(0)).unwrap()];
    for second in 1..=4 {
        let time_us = second * 1_000_000;
        assert_eq!(policy.poll_attempt(MonotonicTime(time_us - 1)), None);
        indices.push(policy.poll_attempt(MonotonicTime(time_us)).unwrap());
    }
    assert_eq!(indices[3..], indices[..2]);
    assert!((0..3).all(|index| indices[..3].contains(&index)), "{indices:?}");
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

#[test]
fn an_expired_incarnation_resets_the_retry_delay_and_an_unavailable_replica_does_not() {
    let measure_max_delay = |rejection: Rejection| {
        let mut policy = ReconnectPolicy::new(3, 1, MonotonicTime(0));
        let delays = (0..50).map(|_| {
            policy.handle_rejection(&rejection);
            measure_retry_delay(&mut policy, Duration::from_millis(10))
        });
        delays.max().unwrap()
    };
    assert!(measure_max_delay(Rejection::Expired) <= Duration::from_millis(50));
    assert!(measure_max_delay(Rejection::Unavailable(String::new())) > Duration::from_millis(400));
}

#[test]
fn hosts_of_a_failed_replica_spread_over_all_others() {
    let mut host_counts = [0; 5];
    for seed in 0..2000 {
        let mut policy = ReconnectPolicy::new(5, seed, MonotonicTime(0));
        if policy.poll_attempt(policy.poll_timeout()) == Some(0) {
            host_counts[policy.poll_attempt(policy.poll_timeout()).unwrap()] += 1;
        }
    }
    assert_eq!(host_counts[0], 0);
    assert!(host_counts[1..].iter().all(|count| (70..130).contains(count)), "{host_counts:?}");
}
