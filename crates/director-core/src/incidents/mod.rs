//! Explains a session's incident log and its health to people.

mod causes;
mod health;
mod recordings;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::collections::BTreeMap;

use trackmesh_protocol::api::{
    AffectedHost, FreezeCause, IncidentList, IncidentQuery, IncidentView,
};
use trackmesh_protocol::incident::IncidentKind;
use trackmesh_protocol::name::fold_name;
use trackmesh_protocol::plan::DegradationCause;
use trackmesh_protocol::time::SessionTimestamp;

use self::causes::FaultIndex;
pub use self::health::assess_health;
pub use self::recordings::list_recordings;
use crate::{IncidentRecord, Session};

const DEFAULT_LIMIT: usize = 200;
/// Records with one description that start within this time of the first form one incident.
const GROUP_WINDOW_US: u64 = 3_000_000;

/// Causes are found when the log is read, because their evidence is saved in any order.
pub fn list_incidents(session: &Session, query: &IncidentQuery) -> IncidentList {
    let faults = FaultIndex::new(&session.incidents);
    let since = SessionTimestamp(query.since_us.unwrap_or(0));
    let until = SessionTimestamp(query.until_us.unwrap_or(u64::MAX));
    let records = session.incidents.iter_records().filter(|record| faults.is_incident(record));
    let records = records.map(|record| end_at_outage(session, record));
    let mut records = Vec::from_iter(records.filter(|it| it.incident.overlaps(since, until)));
    records.sort_by_key(|record| record.incident.started_at);
    let folded_host = query.host.as_deref().map(fold_name);
    let (mut incidents, mut latest_indexes) = (Vec::<IncidentView>::new(), BTreeMap::new());
    for record in records {
        let view = describe_record(&record, &faults);
        let is_selected =
            |host: &String| folded_host.as_ref().is_none_or(|it| fold_name(host) == *it);
        if !is_selected(&record.host) && !view.cause_host.as_ref().is_some_and(is_selected) {
            continue;
        }
        let index = latest_indexes.entry(view.description.clone()).or_insert(incidents.len());
        match incidents.get_mut(*index) {
            Some(group) if view.started_at_us.0 - group.started_at_us.0 <= GROUP_WINDOW_US => {
                merge_views(group, view)
            }
            _ => {
                *index = incidents.len();
                incidents.push(view);
            }
        }
    }
    let omitted_count = incidents.len().saturating_sub(query.limit.unwrap_or(DEFAULT_LIMIT));
    IncidentList {
        incidents: incidents.split_off(omitted_count),
        omitted_count,
        evicted_through_us: session.incidents.evicted_through,
    }
}

/// Ends the recording of a host that has failed, because it cannot do so. Its return may reopen it.
fn end_at_outage<'a>(session: &Session, record: &'a IncidentRecord) -> Cow<'a, IncidentRecord> {
    let mut record = Cow::Borrowed(record);
    if record.is_open_recording()
        && let Some(down_at) = session.incidents.find_failure_time(&record.host)
    {
        record.to_mut().end_occurrence(down_at);
    }
    record
}

fn merge_views(group: &mut IncidentView, view: IncidentView) {
    group.ended_at_us = group.ended_at_us.zip(view.ended_at_us).map(|(old, new)| old.max(new));
    for added in view.hosts {
        match group.hosts.binary_search_by(|other| other.host.cmp(&added.host)) {
            Ok(index) => {
                let host = &mut group.hosts[index];
                host.tracks.extend(added.tracks);
                host.tracks.sort();
                host.tracks.dedup();
                host.occurrence_count = host.occurrence_count.max(added.occurrence_count);
                host.longest_us = host.longest_us.max(added.longest_us);
                host.is_ongoing |= added.is_ongoing;
            }
            Err(index) => group.hosts.insert(index, added),
        }
    }
}

fn describe_record(record: &IncidentRecord, faults: &FaultIndex) -> IncidentView {
    let incident = &record.incident;
    let cause = (incident.kind == IncidentKind::Freeze).then(|| faults.find_cause(record));
    let explanation = (cause.map(|(cause, host)| describe_freeze_cause(cause, host)))
        .or(record.shed_cause.map(|cause| describe_shed_cause(cause).to_owned()))
        .or(incident.detail.clone().filter(|_| incident.kind != IncidentKind::Recording));
    let title = describe_kind(incident.kind);
    IncidentView {
        kind: incident.kind,
        started_at_us: incident.started_at,
        ended_at_us: incident.ended_at,
        hosts: vec![AffectedHost {
            host: record.host.clone(),
            tracks: incident.tracks.iter().cloned().collect(),
            occurrence_count: incident.occurrence_count,
            longest_us: incident.longest_us,
            is_ongoing: incident.ended_at.is_none(),
        }],
        cause: cause.map(|(cause, _)| cause),
        cause_host: cause.and_then(|(_, host)| host).map(str::to_owned),
        description: explanation.map_or(title.to_owned(), |text| format!("{title}: {text}")),
    }
}

fn describe_kind(kind: IncidentKind) -> &'static str {
    match kind {
        IncidentKind::HostDown => "Down",
        IncidentKind::HostLeft => "Left",
        IncidentKind::HostRestarted => "Restarted",
        IncidentKind::HostStalled => "Process stalled",
        IncidentKind::HostOffline => "Offline",
        IncidentKind::SlowUplink => "Slow uplink",
        IncidentKind::SlowDownlink => "Slow downlink",
        IncidentKind::EncoderStopped => "Encoder stopped",
        IncidentKind::EncoderRefused => "Encoder refused",
        IncidentKind::Shed => "Subscriptions shed",
        IncidentKind::Freeze => "Frozen",
        IncidentKind::Recording => "Recording",
        IncidentKind::RecordingFailed => "Recording failed",
    }
}

fn describe_freeze_cause(cause: FreezeCause, host: Option<&str>) -> String {
    let host = host.unwrap_or_default();
    match cause {
        FreezeCause::SubscriberFailed => format!("{host} itself stalled or was cut off"),
        FreezeCause::PublisherFailed => format!("the publisher {host} failed or left"),
        FreezeCause::EncoderStopped => format!("the encoder of {host} stopped or was refused"),
        FreezeCause::RelayFailed => format!("the relay {host} failed or left"),
        FreezeCause::Shed => "the subscriptions were shed".to_owned(),
        FreezeCause::SlowUplink => format!("the uplink of {host} was too slow"),
        FreezeCause::SlowDownlink => format!("the downlink of {host} was too slow"),
        FreezeCause::PacketLoss => "frames were lost or late on the network".to_owned(),
        FreezeCause::Unknown => "no frames arrived, and no host reported a fault".to_owned(),
    }
}

fn describe_shed_cause(cause: DegradationCause) -> &'static str {
    match cause {
        DegradationCause::UplinkCapacity => "the uplinks were full",
        DegradationCause::DownlinkCapacity => "the subscriber's downlink was full",
        DegradationCause::DelayBudget => "every path was too slow",
        DegradationCause::NoLink => "the hosts could not reach each other",
        _ => "the plan had no route",
    }
}
