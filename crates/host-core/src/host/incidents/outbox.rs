//! Combines occurrences into incidents, and repeats each update until the directors have saved it.

use std::time::Duration;

use trackmesh_protocol::codec::encode_wire;
use trackmesh_protocol::ids::Incarnation;
use trackmesh_protocol::incident::{
    Incident, IncidentKind, IncidentUpdate, MAX_INCIDENTS_PER_REPORT, RECURRENCE_WINDOW_US,
};
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use super::Occurrence;
use crate::control::ENCODER_TIMEOUT;

const REPORT_INTERVAL: Duration = Duration::from_secs(3);
/// A report ends with the update that reaches this size, so that it delays media only briefly.
const MAX_REPORT_BYTES: usize = 2048;
const RECURRENCE_WINDOW: Duration = Duration::from_micros(RECURRENCE_WINDOW_US);
/// Without a director, the oldest incidents that have ended are dropped beyond this count.
const MAX_INCIDENT_COUNT: usize = 1024;

struct Entry {
    update: IncidentUpdate,
    /// The start of a long freeze, which does not recur, because each has its own cause.
    long_freeze_at: Option<MonotonicTime>,
    /// The end of the latest occurrence, or the latest review during it.
    observed_at: MonotonicTime,
    /// Whether the current review has found an occurrence that lasts.
    is_open: bool,
    is_modified: bool,
}

impl Entry {
    fn is_continued_by(&self, occurrence: &Occurrence) -> bool {
        let incident = &self.update.incident;
        let is_adjacent = match (self.long_freeze_at, find_long_freeze_start(occurrence)) {
            (None, None) => occurrence.started_at - self.observed_at <= RECURRENCE_WINDOW,
            (Some(first), Some(second)) => (first - second).max(second - first) < ENCODER_TIMEOUT,
            _ => false,
        };
        is_adjacent
            && incident.is_initial == occurrence.is_initial
            && (incident.kind, &incident.suppliers, incident.unreachable_supplier)
                == (occurrence.kind, &occurrence.suppliers, occurrence.unreachable_supplier)
    }

    fn add_occurrence(&mut self, now: MonotonicTime, occurrence: Occurrence) {
        let incident = &mut self.update.incident;
        let previous = incident.clone();
        if occurrence.started_at > self.observed_at {
            incident.occurrence_count = incident.occurrence_count.saturating_add(1);
            incident.detail = occurrence.detail;
        }
        if let Some(ended_at) = occurrence.ended_at {
            let duration_us = (ended_at - occurrence.started_at).as_micros() as u64;
            incident.longest_us = incident.longest_us.max(duration_us);
        }
        incident.tracks.extend(occurrence.track);
        incident.has_loss |= occurrence.has_loss;
        self.is_modified |= *incident != previous;
        self.is_open |= occurrence.ended_at.is_none();
        self.observed_at = self.observed_at.max(occurrence.ended_at.unwrap_or(now));
    }
}

fn find_long_freeze_start(occurrence: &Occurrence) -> Option<MonotonicTime> {
    let &Occurrence { kind, started_at, ended_at, .. } = occurrence;
    let is_long = ended_at.is_none_or(|ended_at| ended_at - started_at >= ENCODER_TIMEOUT);
    (kind == IncidentKind::Freeze && is_long).then_some(started_at)
}

pub(in crate::host) struct Outbox {
    entries: Vec<Entry>,
    next_id: u64,
    last_sequence: u64,
    saved_through: u64,
    next_report_at: MonotonicTime,
    incarnation: Incarnation,
}

impl Outbox {
    pub fn new(first_id: u64) -> Self {
        Self {
            entries: Vec::new(),
            next_id: first_id,
            last_sequence: 0,
            saved_through: 0,
            next_report_at: MonotonicTime::MIN,
            incarnation: Incarnation::default(),
        }
    }

    pub fn record_acknowledgement(&mut self, through: u64) {
        self.saved_through = self.saved_through.max(through.min(self.last_sequence));
    }

    /// `occurrences` must have all that last. `timestamp` is `now` on the session clock.
    pub(super) fn record_occurrences(
        &mut self,
        now: MonotonicTime,
        timestamp: SessionTimestamp,
        occurrences: Vec<Occurrence>,
    ) {
        let convert_time = |time: MonotonicTime| {
            SessionTimestamp(timestamp.0.saturating_sub((now - time).as_micros() as u64))
        };
        for occurrence in occurrences {
            let index = self.entries.iter().rposition(|entry| entry.is_continued_by(&occurrence));
            let index = index.unwrap_or_else(|| {
                self.append_entry(&occurrence, convert_time(occurrence.started_at))
            });
            self.entries[index].add_occurrence(now, occurrence);
        }
        for entry in &mut self.entries {
            let (is_open, incident) =
                (std::mem::take(&mut entry.is_open), &mut entry.update.incident);
            if std::mem::take(&mut entry.is_modified) || is_open != incident.ended_at.is_none() {
                incident.ended_at = (!is_open).then(|| convert_time(entry.observed_at));
                self.last_sequence += 1;
                entry.update.sequence = self.last_sequence;
            }
        }
        let mut excess_count = self.entries.len().saturating_sub(MAX_INCIDENT_COUNT);
        self.entries.retain(|entry| {
            let is_excess = excess_count > 0 && entry.update.incident.ended_at.is_some();
            excess_count -= usize::from(is_excess);
            !is_excess
                && (entry.update.sequence > self.saved_through
                    || now - entry.observed_at < 2 * RECURRENCE_WINDOW)
        });
    }

    fn append_entry(&mut self, occurrence: &Occurrence, started_at: SessionTimestamp) -> usize {
        let incident = Incident {
            suppliers: occurrence.suppliers.clone(),
            unreachable_supplier: occurrence.unreachable_supplier,
            detail: occurrence.detail.clone(),
            is_initial: occurrence.is_initial,
            ..Incident::new(occurrence.kind, started_at)
        };
        self.next_id = self.next_id.wrapping_add(1);
        self.entries.push(Entry {
            update: IncidentUpdate { id: self.next_id, sequence: 0, incident },
            long_freeze_at: find_long_freeze_start(occurrence),
            observed_at: occurrence.started_at,
            is_open: false,
            is_modified: true,
        });
        self.entries.len() - 1
    }

    /// Returns the earliest unsaved updates, if a report is due.
    pub(super) fn poll_updates(
        &mut self,
        now: MonotonicTime,
        incarnation: Incarnation,
    ) -> Option<Vec<IncidentUpdate>> {
        // The directors end the incidents of an incarnation with it.
        if std::mem::replace(&mut self.incarnation, incarnation) != incarnation {
            for entry in self.entries.iter_mut().filter(|it| it.update.incident.ended_at.is_none())
            {
                self.last_sequence += 1;
                entry.update.sequence = self.last_sequence;
            }
        }
        let updates = self.entries.iter().map(|entry| &entry.update);
        let mut unsaved = Vec::from_iter(updates.filter(|it| it.sequence > self.saved_through));
        if unsaved.is_empty() || now < self.next_report_at {
            return None;
        }
        self.next_report_at = now + REPORT_INTERVAL;
        unsaved.sort_unstable_by_key(|update| update.sequence);
        let mut byte_count = 0;
        let fitting = unsaved.into_iter().take(MAX_INCIDENTS_PER_REPORT).take_while(|update| {
            let has_room = byte_count < MAX_REPORT_BYTES;
            byte_count += encode_wire(update).len();
            has_room
        });
        Some(fitting.cloned().collect())
    }
}
