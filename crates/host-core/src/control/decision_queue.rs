//! Combines a publisher's edit decisions into reports that take a small share of its uplink.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::control::HostReport;
use trackmesh_protocol::edit::Verdict;
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::time::MonotonicTime;

/// The headers of one report, and the acknowledgements of the two updates that go with it.
const EXCHANGE_OVERHEAD_BITS: u64 = 8 * 250;
/// That overhead takes at most this fraction of the uplink limit.
const UPLINK_DIVISOR: u64 = 20;
const BURST_REPORT_COUNT: u32 = 4;
/// Keeps a report below the size that a director accepts.
const MAX_DECISIONS_PER_REPORT: usize = 256;

pub(crate) struct DecisionQueue {
    /// Has at most one entry for each edit that was pending since the last report.
    decisions: BTreeMap<EditId, Verdict>,
    interval: Duration,
    /// The time at which the whole burst is available again.
    replenished_at: MonotonicTime,
}

impl DecisionQueue {
    pub fn new(now: MonotonicTime, uplink_limit_bps: u64) -> Self {
        let interval_us =
            1_000_000 * EXCHANGE_OVERHEAD_BITS * UPLINK_DIVISOR / uplink_limit_bps.max(1);
        let interval = Duration::from_micros(interval_us);
        Self { decisions: BTreeMap::new(), interval, replenished_at: now }
    }

    pub fn push_decision(&mut self, edit: EditId, verdict: Verdict) {
        self.decisions.insert(edit, verdict);
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        if self.decisions.is_empty() {
            return MonotonicTime::MAX;
        }
        self.replenished_at - self.interval * (BURST_REPORT_COUNT - 1)
    }

    pub fn poll_report(&mut self, now: MonotonicTime) -> Option<HostReport> {
        if now < self.poll_timeout() {
            return None;
        }
        self.replenished_at = now.max(self.replenished_at) + self.interval;
        let decisions = std::iter::from_fn(|| self.decisions.pop_first());
        Some(HostReport::EditsDecided(decisions.take(MAX_DECISIONS_PER_REPORT).collect()))
    }
}
