//! Summarizes what is wrong in a session now.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_protocol::api::{HealthLevel, SessionHealth};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::incident::IncidentKind;
use trackmesh_protocol::plan::DegradationState;
use trackmesh_protocol::time::SessionTimestamp;

use super::causes::FaultIndex;
use super::describe_kind;
use crate::{IncidentRecord, MemberStatus, Session, SilentHostCounts};

const RECENT_PERIOD_US: u64 = 300_000_000;
const MAX_LISTED_HOSTS: usize = 3;

/// The hosts that have each problem. The kind orders the problems of one level.
type Problems<'a> = BTreeMap<(HealthLevel, Option<IncidentKind>, &'static str), BTreeSet<&'a str>>;

pub fn assess_health(
    session: &Session,
    now: SessionTimestamp,
    silent_counts: &SilentHostCounts,
) -> SessionHealth {
    let mut problems = Problems::new();
    let (mut up_hosts, mut hosts_down) = (BTreeSet::new(), 0);
    for (id, host) in session.manifest.hosts.iter().filter(|(id, _)| session.is_in_show(**id)) {
        let title = match session.members.get(id).map(|member| member.status) {
            Some(MemberStatus::Up) => {
                up_hosts.insert(host.name.as_str());
                continue;
            }
            _ if session.get_other_release(*id).is_some() => "Needs upgrade",
            Some(MemberStatus::Down | MemberStatus::Expired)
                if session.has_used_invitation(*id) =>
            {
                hosts_down += 1;
                describe_kind(IncidentKind::HostDown)
            }
            Some(MemberStatus::Left) if has_subscriber_up(session, *id) => {
                let key = (HealthLevel::Warning, None, describe_kind(IncidentKind::HostLeft));
                problems.entry(key).or_default().insert(&host.name);
                continue;
            }
            _ => continue,
        };
        problems.entry((HealthLevel::Critical, None, title)).or_default().insert(&host.name);
    }
    collect_plan_problems(session, &mut problems);
    let faults = FaultIndex::new(&session.incidents);
    let records = session.incidents.iter_records().filter(|record| faults.is_incident(record));
    let records = Vec::from_iter(records.filter(|it| it.incident.kind != IncidentKind::Recording));
    collect_incident_problems(&records, now, &up_hosts, &mut problems);

    let silent_host_count = up_hosts.len().min(*silent_counts.get(&session.id).unwrap_or(&0));
    let mut descriptions = Vec::new();
    if session.is_restore_unconfirmed {
        descriptions.push("Restore not confirmed".to_owned());
    }
    if silent_host_count > 0 {
        descriptions.push(format!("Not reporting: {silent_host_count} of the hosts"));
    }
    let level = match problems.keys().next() {
        _ if !descriptions.is_empty() => HealthLevel::Critical,
        Some((level, ..)) => *level,
        None if up_hosts.is_empty() => HealthLevel::Idle,
        None => HealthLevel::Ok,
    };
    let worst_problems = problems.iter().filter(|((other, ..), _)| *other == level);
    let affected_hosts = BTreeSet::from_iter(worst_problems.flat_map(|(_, hosts)| hosts));
    descriptions.extend(problems.iter().map(|((.., title), hosts)| describe_problem(title, hosts)));
    SessionHealth {
        level,
        problems: descriptions,
        hosts_up: up_hosts.len() - silent_host_count,
        hosts_down: hosts_down + silent_host_count,
        affected_host_count: affected_hosts.len().max(silent_host_count),
        last_incident_at_us: records.iter().map(|record| record.incident.started_at).max(),
    }
}

fn has_subscriber_up(session: &Session, publisher: HostId) -> bool {
    let tracks = session.manifest.tracks.values().filter(|track| track.publisher == publisher);
    tracks.flat_map(|track| track.subscriptions.keys()).any(|host| {
        session.is_in_show(*host)
            && session.members.get(host).is_some_and(|member| member.status == MemberStatus::Up)
    })
}

fn collect_plan_problems<'a>(session: &'a Session, problems: &mut Problems<'a>) {
    for entry in session.plan.degradations.iter().filter(|it| session.is_in_show(it.host)) {
        let (level, title) = match entry.state {
            DegradationState::Shed => (HealthLevel::Critical, describe_kind(IncidentKind::Shed)),
            DegradationState::Downgraded => (HealthLevel::Warning, "Lower quality"),
            DegradationState::Unprotected => (HealthLevel::Warning, "No backup path"),
            DegradationState::Staged | DegradationState::Inactive => continue,
        };
        if let Some(host) = session.manifest.hosts.get(&entry.host) {
            problems
                .entry((level, Some(IncidentKind::Shed), title))
                .or_default()
                .insert(&host.name);
        }
    }
}

fn collect_incident_problems<'a>(
    records: &[&'a IncidentRecord],
    now: SessionTimestamp,
    up_hosts: &BTreeSet<&str>,
    problems: &mut Problems<'a>,
) {
    use IncidentKind::*;
    let since = SessionTimestamp(now.0.saturating_sub(RECENT_PERIOD_US));
    for record in records.iter().filter(|_| !up_hosts.is_empty()) {
        let (kind, incident) = (record.incident.kind, &record.incident);
        let lasts = incident.ended_at.is_none() && up_hosts.contains(&*record.host);
        // An encoder that stopped is critical through the freezes of its subscribers, if it has any.
        let (level, title) = match kind {
            Freeze | RecordingFailed if lasts => (HealthLevel::Critical, describe_kind(kind)),
            SlowUplink | SlowDownlink | EncoderStopped | EncoderRefused if lasts => {
                (HealthLevel::Warning, describe_kind(kind))
            }
            Freeze if incident.ended_at >= Some(since) => (HealthLevel::Warning, "Froze recently"),
            HostDown if incident.ended_at >= Some(since) => (HealthLevel::Warning, "Down recently"),
            _ => continue,
        };
        problems.entry((level, Some(kind), title)).or_default().insert(&record.host);
    }
}

fn describe_problem(title: &str, hosts: &BTreeSet<&str>) -> String {
    let names = Vec::from_iter(hosts.iter().copied().take(MAX_LISTED_HOSTS)).join(", ");
    match hosts.len().saturating_sub(MAX_LISTED_HOSTS) {
        0 => format!("{title}: {names}"),
        omitted_count => format!("{title}: {names} and {omitted_count} more"),
    }
}
