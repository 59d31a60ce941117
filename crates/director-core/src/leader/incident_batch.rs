//! Collects the incident reports of a session's hosts into one log entry.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::incident::{IncidentUpdate, MAX_INCIDENTS_PER_REPORT};
use trackmesh_protocol::time::MonotonicTime;

use crate::{Action, IncidentReport, Session};

/// Lets the hosts that one fault has hit share an entry, which then follows the new plan.
const BATCH_DELAY: Duration = Duration::from_secs(1);
const MIN_PROPOSAL_INTERVAL: Duration = Duration::from_secs(5);
const MAX_TRACK_COUNT: usize = 64;
const MAX_SUPPLIER_COUNT: usize = 8;
const MAX_DETAIL_BYTES: usize = 512;

/// Hosts repeat a report until it is saved, so a lost batch needs no retry.
pub(super) struct IncidentBatch {
    reports: BTreeMap<HostId, IncidentReport>,
    next_proposal_at: MonotonicTime,
}

impl IncidentBatch {
    pub fn new(now: MonotonicTime) -> Self {
        Self { reports: BTreeMap::new(), next_proposal_at: now }
    }

    pub fn add_report(
        &mut self,
        now: MonotonicTime,
        session: &Session,
        mut report: IncidentReport,
    ) {
        let saved_sequence = session.incidents.get_saved_sequence(report.host, report.incarnation);
        report.updates.truncate(MAX_INCIDENTS_PER_REPORT);
        report.updates.retain(|it| it.sequence > saved_sequence && !it.incident.kind.is_derived());
        report.updates.iter_mut().for_each(truncate_update);
        report.updates.shrink_to_fit();
        if report.updates.is_empty() {
            return;
        }
        if self.reports.is_empty() {
            self.next_proposal_at = self.next_proposal_at.max(now + BATCH_DELAY);
        }
        self.reports.insert(report.host, report);
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        if self.reports.is_empty() { MonotonicTime::MAX } else { self.next_proposal_at }
    }

    pub fn poll_action(&mut self, now: MonotonicTime, session: &Session) -> Option<Action> {
        if now < self.poll_timeout() {
            return None;
        }
        self.next_proposal_at = now + MIN_PROPOSAL_INTERVAL;
        let reports = std::mem::take(&mut self.reports).into_values().collect();
        Some(Action::SaveIncidents { session: session.id, reports })
    }
}

fn truncate_update(IncidentUpdate { incident, .. }: &mut IncidentUpdate) {
    incident.tracks = incident.tracks.iter().copied().take(MAX_TRACK_COUNT).collect();
    incident.suppliers = incident.suppliers.iter().copied().take(MAX_SUPPLIER_COUNT).collect();
    incident.detail = (incident.detail.take())
        .map(|detail| detail[..detail.floor_char_boundary(MAX_DETAIL_BYTES)].to_owned());
}
