//! The pool machines that currently report, and their loads.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trackmesh_protocol::api::RelayHeartbeat;
use trackmesh_protocol::keys::SecretHash;
use trackmesh_protocol::limits::compute_max_pool_sessions;
use trackmesh_protocol::time::MonotonicTime;

const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// Each assignment counts as this much further load, because a new one has none in its plan yet.
const ASSIGNMENT_BPS: u64 = 10_000_000;

/// A heartbeat, and what the committed state assigns to its machine. It may be lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MachineReport {
    pub token_hash: SecretHash,
    pub heartbeat: RelayHeartbeat,
    pub session_count: usize,
    pub load_bps: u64,
}

impl MachineReport {
    pub(super) fn compute_utilization(&self) -> f64 {
        let load_bps = self.load_bps + self.session_count as u64 * ASSIGNMENT_BPS;
        load_bps as f64 / self.heartbeat.uplink_limit_bps as f64
    }

    pub(super) fn admits_session(&self) -> bool {
        self.session_count < compute_max_pool_sessions(self.heartbeat.uplink_limit_bps)
    }
}

#[derive(Clone, Debug, Default)]
pub struct PoolMachines(BTreeMap<SecretHash, (MachineReport, MonotonicTime)>);

impl PoolMachines {
    pub fn record_report(&mut self, now: MonotonicTime, report: MachineReport) {
        self.0.insert(report.token_hash, (report, now + REPORT_TIMEOUT));
    }

    /// Call it before reading the reports.
    pub fn remove_expired_reports(&mut self, now: MonotonicTime) {
        self.0.retain(|_, (_, expires_at)| now < *expires_at);
    }

    pub fn get_report(&self, token_hash: SecretHash) -> Option<&MachineReport> {
        self.0.get(&token_hash).map(|(report, _)| report)
    }

    pub fn iter_reports(&self) -> impl Iterator<Item = &MachineReport> {
        self.0.values().map(|(report, _)| report)
    }

    /// Counts a proposed assignment until the machine's next report.
    pub(super) fn record_assignment(&mut self, token_hash: SecretHash) {
        self.0.entry(token_hash).and_modify(|(report, _)| report.session_count += 1);
    }
}
