//! When the harness reads a session's manifest or plan. Times are workload times.

use trackmesh_checker::SessionIndex;

use crate::workload::{Action, Workload};

const PLAN_INTERVAL_US: i64 = 200_000;
const MANIFEST_INTERVAL_US: i64 = 500_000;
/// Limits each kind of request to 100 a second over all sessions.
const MIN_REQUEST_SPACING_US: i64 = 10_000;
/// For this long after a host fault, that limit does not apply to the session's plan, from which
/// `protection_restore_ms` is measured.
const FAULT_PERIOD_US: i64 = 2_000_000;

pub(super) struct PollSchedule {
    interval_us: i64,
    /// Staggers the sessions.
    phase_us: i64,
    fault_times_us: Vec<i64>,
}

impl PollSchedule {
    fn new(workload: &Workload, session: SessionIndex, interval_us: i64) -> Self {
        Self {
            interval_us: interval_us.max(MIN_REQUEST_SPACING_US * workload.sessions.len() as i64),
            phase_us: MIN_REQUEST_SPACING_US * i64::from(session),
            fault_times_us: Vec::new(),
        }
    }

    pub fn for_manifest(workload: &Workload, session: SessionIndex) -> Self {
        Self::new(workload, session, MANIFEST_INTERVAL_US)
    }

    pub fn for_plan(workload: &Workload, session: SessionIndex) -> Self {
        let faults = workload.timeline.iter().filter(|entry| {
            matches!(&entry.action, Action::StartFault(fault)
                if fault.session == session && !fault.kind.targets_director())
        });
        let fault_times_us = faults.map(|entry| entry.time_us).collect();
        Self { fault_times_us, ..Self::new(workload, session, PLAN_INTERVAL_US) }
    }

    /// Returns the time of the first request after `now_us`.
    pub fn find_next_time_us(&self, now_us: i64) -> i64 {
        let find_tick_after = |time_us: i64, interval_us: i64| {
            time_us + interval_us - (time_us - self.phase_us).rem_euclid(interval_us)
        };
        let fault_ticks = self.fault_times_us.iter().filter_map(|&fault_us| {
            let tick_us = find_tick_after(now_us.max(fault_us), PLAN_INTERVAL_US);
            (tick_us <= fault_us + FAULT_PERIOD_US).then_some(tick_us)
        });
        fault_ticks.fold(find_tick_after(now_us, self.interval_us), i64::min)
    }
}

#[cfg(test)]
mod tests;
