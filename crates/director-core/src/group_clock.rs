//! A replica's share of the group's session clock, and its view of whether the group kept running.
//!
//! The session clock follows the latest Unix time that a majority of the voters has reached, so a
//! minority of wrong system clocks does not move it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use crate::SessionClock;

/// Four times the interval between the reports of a replica.
const MAX_REPORT_AGE: Duration = Duration::from_secs(2);

/// What each replica sends to all, itself included.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReport {
    pub unix_time: SessionTimestamp,
    /// `None` until the sender has committed `Action::StartGroup`, or has joined a running group.
    pub session_time: Option<SessionTimestamp>,
}

/// What the latest reports of the voters show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupStatus {
    /// No majority has reported.
    Unknown,
    /// A voter has a session time.
    Running,
    /// A majority has restarted, and the other voters have not reported.
    MajorityRestarted,
    AllRestarted,
}

#[derive(Clone, Debug)]
pub struct GroupClock<Id> {
    session_clock: SessionClock,
    /// The recent report of each voter, with its arrival time.
    reports: BTreeMap<Id, (MonotonicTime, ClockReport)>,
    voter_count: usize,
    /// Continues the Unix time of the majority since its last report.
    unix_clock: Option<SessionClock>,
}

impl<Id: Ord> GroupClock<Id> {
    pub fn new(now: MonotonicTime) -> Self {
        let session_clock = SessionClock::new(now, SessionTimestamp::default());
        Self { session_clock, reports: BTreeMap::new(), voter_count: 0, unix_clock: None }
    }

    pub fn handle_report(
        &mut self,
        now: MonotonicTime,
        voters: &BTreeSet<Id>,
        sender: Id,
        report: ClockReport,
    ) {
        self.voter_count = voters.len();
        self.reports.insert(sender, (now, report));
        self.reports.retain(|id, (time, _)| voters.contains(id) && now - *time <= MAX_REPORT_AGE);
        let mut unix_clocks = Vec::from_iter(
            self.reports.values().map(|(time, report)| SessionClock::new(*time, report.unix_time)),
        );
        unix_clocks.sort_by_key(|clock| clock.get_timestamp(now));
        self.unix_clock = unix_clocks.into_iter().nth_back(voters.len() / 2);
        self.observe_lower_bound(now, report.session_time.unwrap_or_default());
    }

    pub fn get_status(&self) -> GroupStatus {
        if self.reports.values().any(|(_, report)| report.session_time.is_some()) {
            GroupStatus::Running
        } else if self.unix_clock.is_none() {
            GroupStatus::Unknown
        } else if self.reports.len() < self.voter_count {
            GroupStatus::MajorityRestarted
        } else {
            GroupStatus::AllRestarted
        }
    }

    /// Steps to the Unix time of the majority, and returns the timestamp for `Action::StartGroup`.
    pub fn restart_clock(&mut self, now: MonotonicTime) -> SessionTimestamp {
        if let Some(unix_clock) = self.unix_clock {
            self.observe_lower_bound(now, unix_clock.get_timestamp(now));
        }
        self.get_timestamp(now)
    }

    pub fn observe_lower_bound(&mut self, now: MonotonicTime, timestamp: SessionTimestamp) {
        self.session_clock.observe_lower_bound(now, timestamp);
    }

    /// Returns whether a majority of several voters has reported recently.
    pub fn has_peer_majority(&self) -> bool {
        self.voter_count > 1 && self.unix_clock.is_some()
    }

    /// Returns the Unix time that a majority has reached, if one has reported.
    pub fn get_unix_time(&self, now: MonotonicTime) -> Option<SessionTimestamp> {
        self.unix_clock.map(|clock| clock.get_timestamp(now))
    }

    /// Call it at least once a second.
    pub fn get_timestamp(&mut self, now: MonotonicTime) -> SessionTimestamp {
        let unix_time = self.get_unix_time(now);
        self.session_clock.follow_unix_time(now, unix_time.unwrap_or_default());
        self.session_clock.get_timestamp(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_US: u64 = 3_600_000_000;
    const NOW: MonotonicTime = MonotonicTime(0);

    /// Replicas 0 to 2 are the voters. Each report has a Unix time and a session time, in hours.
    fn create_clock(reports: &[(u64, Option<u64>)]) -> GroupClock<usize> {
        let convert_hours = |hours| SessionTimestamp(hours * HOUR_US);
        let mut clock = GroupClock::new(NOW);
        for (sender, &(unix_hours, session_hours)) in reports.iter().enumerate() {
            let report = ClockReport {
                unix_time: convert_hours(unix_hours),
                session_time: session_hours.map(convert_hours),
            };
            clock.handle_report(NOW, &BTreeSet::from([0, 1, 2]), sender, report);
            clock.get_timestamp(NOW);
        }
        clock
    }

    #[test]
    fn a_minority_of_wrong_system_clocks_does_not_move_the_session_clock() {
        for unix_hours in [&[9, 5, 5][..], &[5, 1, 5], &[9, 5, 1], &[9, 5], &[9, 5, 5, 9]] {
            let reports = Vec::from_iter(unix_hours.iter().map(|hours| (*hours, None)));
            assert_eq!(create_clock(&reports).restart_clock(NOW).0, 5 * HOUR_US, "{unix_hours:?}");
        }
        let mut clock = create_clock(&[(9, Some(5)), (9, Some(5)), (5, Some(5))]);
        assert_eq!(clock.get_timestamp(NOW).0, 9 * HOUR_US);
    }

    #[test]
    fn the_group_has_restarted_unless_a_voter_kept_running() {
        let (restarted, running) = ((5, None), (5, Some(7)));
        for (reports, expected) in [
            (&[restarted][..], GroupStatus::Unknown),
            (&[restarted, restarted], GroupStatus::MajorityRestarted),
            (&[restarted, restarted, running], GroupStatus::Running),
            (&[restarted, restarted, restarted, running], GroupStatus::AllRestarted),
        ] {
            assert_eq!(create_clock(reports).get_status(), expected);
        }
    }
}
