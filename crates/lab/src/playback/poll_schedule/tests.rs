use super::*;
use crate::scenario::{Overrides, Scenario};

#[test]
fn among_many_sessions_only_those_with_a_host_fault_are_polled_every_200_ms() {
    let scenario = Scenario::load("fleet-surges").unwrap();
    let workload =
        scenario.expand(1, &Overrides { host_count: Some(4), ..Overrides::default() }).unwrap();
    let mut timeline = workload.timeline.iter();
    let fault_us =
        timeline.find(|entry| matches!(entry.action, Action::StartFault(_))).unwrap().time_us;
    let count_requests = |session, start_us| {
        let schedule = PollSchedule::for_plan(&workload, session);
        std::iter::successors(Some(start_us), |time_us| Some(schedule.find_next_time_us(*time_us)))
            .skip(1)
            .take_while(|time_us| *time_us <= start_us + 1_500_000)
            .count()
    };
    let session = workload.list_faults().next().unwrap().session;
    assert!((7..=9).contains(&count_requests(session, fault_us)));
    assert_eq!(count_requests(session, fault_us - 1_500_000), 1);
    assert_eq!(count_requests(session, fault_us + FAULT_PERIOD_US), 1);
    assert_eq!(count_requests(0, fault_us), 1);
}
