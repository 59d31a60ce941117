//! Combines a publisher's edit decisions into reports that take a small share of its uplink.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::control::HostReport;
use trackmesh_protocol::edit::Verdict;
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::time::MonotonicTime;

/// The headers of one report, and the acknowledgements of the two updates that go with it.
const REPORT_OVERHEAD_BYTES: usize = 250;
const DECISION_BYTES: usize = 24;
/// Reports take at most this fraction of the uplink limit.
const UPLINK_DIVISOR: u64 = 20;
const BURST_BYTES: usize = 4 * REPORT_OVERHEAD_BYTES;
const MAX_DECISIONS_PER_REPORT: usize = 64;

pub(crate) struct DecisionQueue {
    /// Has at most one entry for each pending edit.
    decisions: BTreeMap<EditId, Verdict>,
    rate_bps: u64,
    /// The time at which the whole burst is available again.
    replenished_at: MonotonicTime,
}

impl DecisionQueue {
    pub fn new(now: MonotonicTime, uplink_limit_bps: u64) -> Self {
        let rate_bps = uplink_limit_bps.div_ceil(UPLINK_DIVISOR).max(1);
        Self { decisions: BTreeMap::new(), rate_bps, replenished_at: now }
    }

    pub fn push_decision(&mut self, edit: EditId, verdict: Verdict) {
        self.decisions.insert(edit, verdict);
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        if self.decisions.is_empty() {
            return MonotonicTime::MAX;
        }
        self.replenished_at - self.compute_send_time(BURST_BYTES)
    }

    /// Takes the newest decisions first, so that a backlog does not delay the verdict of a `blank`.
    pub fn poll_report(&mut self, now: MonotonicTime) -> Option<HostReport> {
        if now < self.poll_timeout() {
            return None;
        }
        let decisions = std::iter::from_fn(|| self.decisions.pop_last());
        let decisions = Vec::from_iter(decisions.take(MAX_DECISIONS_PER_REPORT));
        let send_time =
            self.compute_send_time(REPORT_OVERHEAD_BYTES + decisions.len() * DECISION_BYTES);
        self.replenished_at = now.max(self.replenished_at) + send_time;
        Some(HostReport::EditsDecided(decisions))
    }

    fn compute_send_time(&self, byte_count: usize) -> Duration {
        Duration::from_micros(byte_count as u64 * 8_000_000 / self.rate_bps)
    }
}
