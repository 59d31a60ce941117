use super::*;
use crate::send_history::SendHistory;

#[test]
fn verdict_of_random_loss_does_not_lower_an_estimate_that_has_risen_since() {
    const LIMIT_BPS: u64 = 25_000_000;
    let start = MonotonicTime(0);
    let (mut estimator, mut sent) = (UplinkEstimator::new(LIMIT_BPS), SendHistory::new(start));
    estimator.estimate.current_bps = 3_600_000;
    let mut evaluations = Vec::new();
    for index in 1..=80 {
        let now = start + Duration::from_millis(20) * index;
        sent.record_packet(now, 1000, u64::from(index) * 1000);
        let interval = sent.acknowledge_packet(i64::from(index) - 1, index * 500).unwrap();
        let report = DelayReport {
            peer: HostId(1),
            queue_delay: Duration::ZERO,
            delay_increase: Duration::ZERO,
            jitter_delay: Duration::ZERO,
            measured_delay: Duration::ZERO,
            excess_delay: Duration::ZERO,
            interval,
        };
        estimator.loss_monitor.handle_report(now, &report);
        if now >= estimator.loss_monitor.evaluate_at {
            evaluations.push(estimator.evaluate_loss(now, 1));
            if evaluations.len() == 1 {
                estimator.estimate.revert_decrease(LIMIT_BPS);
            }
        }
    }
    assert!(evaluations == [Evaluation::Decreased, Evaluation::Unchanged]);
    assert_eq!(estimator.estimate.current_bps, LIMIT_BPS);
}
