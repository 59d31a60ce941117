//! The bounded log of a session's incidents.
//!
//! Hosts report what only they can see. A change of a host's status or of the shed subscriptions is
//! logged by the command that makes it, and so costs no log entry of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trackmesh_protocol::ids::{HostId, Incarnation, TrackId};
use trackmesh_protocol::incident::{Incident, IncidentKind, IncidentUpdate, RECURRENCE_WINDOW_US};
use trackmesh_protocol::manifest::HostRole;
use trackmesh_protocol::plan::{DegradationCause, DegradationState};
use trackmesh_protocol::time::SessionTimestamp;

use super::{MemberStatus, Quirk, Session};
use crate::RulesVersion;

/// Entries plus the names in them.
const MAX_WEIGHT: usize = 8192;

/// The updates of one host, in order of their sequence.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IncidentReport {
    pub host: HostId,
    pub incarnation: Incarnation,
    pub updates: Vec<IncidentUpdate>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IncidentRecord {
    pub host: String,
    /// `IncidentUpdate::id`, if the host reported the incident.
    report_id: Option<u64>,
    pub shed_cause: Option<DegradationCause>,
    pub incident: Incident<String, String>,
    /// When the latest occurrence of a derived incident began, if it is not the first.
    #[serde(default)]
    recurred_at: Option<SessionTimestamp>,
}

impl IncidentRecord {
    fn new(host: &str, incident: Incident<String, String>) -> Self {
        Self {
            host: host.to_owned(),
            report_id: None,
            shed_cause: None,
            incident,
            recurred_at: None,
        }
    }

    pub(crate) fn end_occurrence(&mut self, now: SessionTimestamp) {
        let incident = &mut self.incident;
        incident.ended_at = Some(now.max(incident.started_at));
        if incident.occurrence_count == 1 {
            incident.longest_us = now.0.saturating_sub(incident.started_at.0);
        } else if let Some(recurred_at) = self.recurred_at {
            incident.longest_us = incident.longest_us.max(now.0.saturating_sub(recurred_at.0));
        }
    }

    pub(crate) fn is_open_recording(&self) -> bool {
        self.incident.ended_at.is_none()
            && matches!(self.incident.kind, IncidentKind::Recording | IncidentKind::RecordingFailed)
    }

    fn compute_weight(&self) -> usize {
        let Incident { tracks, suppliers, detail, .. } = &self.incident;
        1 + tracks.len() + suppliers.len() + detail.as_ref().map_or(0, |text| text.len() / 32)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct IncidentLog {
    /// In order of their first report.
    records: Vec<Arc<IncidentRecord>>,
    /// The latest saved `IncidentUpdate::sequence` of each host's incarnation.
    saved_sequences: BTreeMap<HostId, (Incarnation, u64)>,
    /// No evicted record lasted beyond this time.
    pub evicted_through: Option<SessionTimestamp>,
}

impl IncidentLog {
    pub fn iter_records(&self) -> impl Iterator<Item = &IncidentRecord> + Clone {
        self.records.iter().map(|record| &**record)
    }

    /// Returns 0 if no update of `incarnation` is saved.
    pub fn get_saved_sequence(&self, host: HostId, incarnation: Incarnation) -> u64 {
        let saved = self.saved_sequences.get(&host).filter(|(other, _)| *other == incarnation);
        saved.map_or(0, |(_, sequence)| *sequence)
    }

    /// Returns since when `host` has been down, unless it reports a lasting fault. A host that has lost
    /// only its peers is down too, but still runs.
    pub fn find_failure_time(&self, host: &str) -> Option<SessionTimestamp> {
        let is_lasting_fault = |record: &IncidentRecord| {
            record.report_id.is_some()
                && record.incident.ended_at.is_none()
                && !record.is_open_recording()
        };
        if self.iter_records().any(|record| record.host == host && is_lasting_fault(record)) {
            return None;
        }
        let record = self.records.iter().rfind(|record| {
            record.incident.kind == IncidentKind::HostDown && record.host == host
        })?;
        let start = record.recurred_at.unwrap_or(record.incident.started_at);
        record.incident.ended_at.is_none().then_some(start)
    }

    /// Starts an incident, or continues an equal one that lasts or has just ended.
    fn open_record(&mut self, record: IncidentRecord, rules_version: RulesVersion) {
        let (now, kind) = (record.incident.started_at, record.incident.kind);
        let since = SessionTimestamp(now.0.saturating_sub(RECURRENCE_WINDOW_US));
        let previous = self.records.iter_mut().rfind(|other| {
            (other.incident.kind, other.shed_cause) == (kind, record.shed_cause)
                && other.host == record.host
                && other.incident.overlaps(since, now)
        });
        let Some(previous) = previous else { return self.records.push(Arc::new(record)) };
        let IncidentRecord { incident, recurred_at, .. } = Arc::make_mut(previous);
        let has_recurred = incident.ended_at.take().is_some();
        if has_recurred && !rules_version.has_quirk(Quirk::ImpreciseIncidents) {
            *recurred_at = Some(now);
        }
        incident.occurrence_count = incident.occurrence_count.saturating_add(has_recurred.into());
        incident.tracks.extend(record.incident.tracks);
    }

    fn end_records(&mut self, now: SessionTimestamp, predicate: impl Fn(&IncidentRecord) -> bool) {
        let open_records = self.records.iter_mut().filter(|it| it.incident.ended_at.is_none());
        for record in open_records.filter(|record| predicate(record)) {
            Arc::make_mut(record).end_occurrence(now);
        }
    }

    /// Evicts the oldest records of the host that has the most, so that a host with a bad
    /// connection does not erase the incidents of the others. Keeps each host's open recording
    /// records, which are the state of its recording.
    fn evict_records(&mut self, now: SessionTimestamp, rules_version: RulesVersion) {
        let mut total_weight: usize = self.iter_records().map(|it| it.compute_weight()).sum();
        if total_weight <= MAX_WEIGHT {
            return;
        }
        // By host, its weight, and its records in reverse order of eviction.
        let mut hosts = BTreeMap::<&str, (usize, Vec<usize>)>::new();
        let mut kept_recordings = BTreeSet::new();
        for (index, record) in self.records.iter().enumerate().rev() {
            if record.is_open_recording()
                && !rules_version.has_quirk(Quirk::ImpreciseIncidents)
                && kept_recordings.insert((&record.host, record.incident.kind))
            {
                continue;
            }
            let (weight, indexes) = hosts.entry(&record.host).or_default();
            *weight += record.compute_weight();
            indexes.push(index);
        }
        for (_, indexes) in hosts.values_mut() {
            indexes.sort_by_key(|index| self.records[*index].incident.ended_at.is_some());
        }
        let mut evicted_indexes = BTreeSet::new();
        while total_weight > MAX_WEIGHT
            && let Some((weight, indexes)) = hosts.values_mut().max_by_key(|(weight, _)| *weight)
            && let Some(index) = indexes.pop()
        {
            let record = &self.records[index];
            *weight -= record.compute_weight();
            total_weight -= record.compute_weight();
            self.evicted_through = self.evicted_through.max(record.incident.ended_at.or(Some(now)));
            evicted_indexes.insert(index);
        }
        let mut indexes = 0..;
        self.records.retain(|_| !indexes.next().is_some_and(|it| evicted_indexes.contains(&it)));
    }
}

impl Session {
    pub(super) fn save_incidents(&mut self, reports: &[IncidentReport]) {
        let mut log = IncidentLog::clone(&self.incidents);
        for IncidentReport { host, incarnation, updates } in reports {
            let name = self.find_host_name(*host);
            let Some(name) = self.get_joined_member(*host, *incarnation).and(name) else {
                continue;
            };
            for update in updates {
                if update.sequence <= log.get_saved_sequence(*host, *incarnation) {
                    continue;
                }
                log.saved_sequences.insert(*host, (*incarnation, update.sequence));
                let record = IncidentRecord::new(&name, self.resolve_names(&update.incident));
                let mut record = IncidentRecord { report_id: Some(update.id), ..record };
                let is_same = |other: &&mut Arc<IncidentRecord>| {
                    other.report_id == record.report_id && other.host == name
                };
                match log.records.iter_mut().rfind(is_same) {
                    Some(previous) => {
                        // The manifest may no longer have the names.
                        let Incident { tracks, suppliers, unreachable_supplier, .. } =
                            previous.incident.clone();
                        record.incident.tracks.extend(tracks);
                        let incident =
                            Incident { suppliers, unreachable_supplier, ..record.incident };
                        *previous = Arc::new(IncidentRecord { incident, ..record });
                    }
                    None => log.records.push(Arc::new(record)),
                }
            }
        }
        self.incidents = Arc::new(log);
    }

    /// No broadcast depends on a monitor, so its faults are no incidents.
    pub(crate) fn is_in_show(&self, host: HostId) -> bool {
        self.manifest.hosts.get(&host).is_some_and(|host| host.role != HostRole::Monitor)
    }

    fn find_host_name(&self, host: HostId) -> Option<String> {
        self.manifest.hosts.get(&host).map(|host| host.name.clone())
    }

    fn find_track_name(&self, track: TrackId) -> Option<String> {
        self.manifest.tracks.get(&track).map(|track| track.name.clone())
    }

    fn resolve_names(&self, incident: &Incident<HostId, TrackId>) -> Incident<String, String> {
        let started_at = incident.started_at.min(self.updated_at);
        Incident {
            kind: incident.kind,
            started_at,
            ended_at: incident.ended_at.map(|time| time.clamp(started_at, self.updated_at)),
            occurrence_count: incident.occurrence_count,
            longest_us: incident.longest_us,
            tracks: incident.tracks.iter().filter_map(|id| self.find_track_name(*id)).collect(),
            suppliers: (incident.suppliers.iter().filter_map(|id| self.find_host_name(*id)))
                .collect(),
            unreachable_supplier: incident
                .unreachable_supplier
                .and_then(|id| self.find_host_name(id)),
            has_loss: incident.has_loss,
            detail: incident.detail.clone(),
            is_initial: incident.is_initial,
        }
    }

    /// Logs what a command has changed since the state `previous`.
    pub(super) fn log_transitions(&mut self, previous: &Self) {
        if self.has_quirk(Quirk::NoIncidentLog) {
            return;
        }
        if !Arc::ptr_eq(&self.members, &previous.members) {
            self.log_member_changes(previous);
        }
        let may_have_changed = !Arc::ptr_eq(&self.plan, &previous.plan)
            || !(self.has_quirk(Quirk::ImpreciseIncidents)
                || Arc::ptr_eq(&self.manifest, &previous.manifest));
        if may_have_changed && !self.iter_shed().eq(previous.iter_shed()) {
            self.log_shed_subscriptions();
        }
        if !Arc::ptr_eq(&self.incidents, &previous.incidents) {
            Arc::make_mut(&mut self.incidents).evict_records(self.updated_at, self.rules_version);
        }
    }

    fn log_member_changes(&mut self, previous: &Self) {
        let (now, rules_version) = (self.updated_at, self.rules_version);
        let is_precise = !rules_version.has_quirk(Quirk::ImpreciseIncidents);
        for (id, old) in previous.members.iter() {
            let new = self.members.get(id).map(|it| (it.peer.incarnation, it.status));
            if new == Some((old.peer.incarnation, old.status)) {
                continue;
            }
            let Some(name) = previous.find_host_name(*id).filter(|_| previous.is_in_show(*id))
            else {
                continue;
            };
            let log = Arc::make_mut(&mut self.incidents);
            let continues = new.is_some_and(|(incarnation, status)| {
                incarnation == old.peer.incarnation && status.is_joined()
            });
            // A recording has ended with its process, and not when its successor joins.
            if let Some(down_at) = log.find_failure_time(&name).filter(|_| is_precise && !continues)
            {
                log.end_records(down_at, |it| it.host == name && it.is_open_recording());
            }
            log.end_records(now, |IncidentRecord { host, incident, .. }| match incident.kind {
                _ if *host != name => false,
                IncidentKind::HostDown => true,
                IncidentKind::Shed if is_precise => false,
                _ => !continues,
            });
            let kind = match new.map(|(_, status)| status) {
                Some(MemberStatus::Down) => IncidentKind::HostDown,
                Some(MemberStatus::Left | MemberStatus::Revoked) => IncidentKind::HostLeft,
                Some(MemberStatus::Up) if old.status == MemberStatus::Up => {
                    IncidentKind::HostRestarted
                }
                Some(MemberStatus::Up | MemberStatus::Expired) => continue,
                None => {
                    log.saved_sequences.remove(id);
                    continue;
                }
            };
            log.open_record(IncidentRecord::new(&name, Incident::new(kind, now)), rules_version);
            log.end_records(now, |record| record.incident.kind == IncidentKind::HostRestarted);
        }
    }

    fn iter_shed(&self) -> impl Iterator<Item = (HostId, DegradationCause, TrackId)> {
        let entries = self.plan.degradations.iter().filter(|it| it.state == DegradationState::Shed);
        entries
            .filter(|entry| self.is_in_show(entry.host))
            .map(|entry| (entry.host, entry.cause, entry.track))
    }

    fn log_shed_subscriptions(&mut self) {
        let mut shed_tracks = BTreeMap::<_, BTreeSet<String>>::new();
        for (host, cause, track) in self.iter_shed() {
            if let Some((host, track)) = self.find_host_name(host).zip(self.find_track_name(track))
            {
                shed_tracks.entry((host, cause)).or_default().insert(track);
            }
        }
        let (log, now) = (Arc::make_mut(&mut self.incidents), self.updated_at);
        log.end_records(now, |record| {
            record
                .shed_cause
                .is_some_and(|it| !shed_tracks.contains_key(&(record.host.clone(), it)))
        });
        for ((host, cause), tracks) in shed_tracks {
            let incident = Incident { tracks, ..Incident::new(IncidentKind::Shed, now) };
            let record = IncidentRecord::new(&host, incident);
            log.open_record(
                IncidentRecord { shed_cause: Some(cause), ..record },
                self.rules_version,
            );
        }
    }
}
