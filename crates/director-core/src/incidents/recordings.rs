//! Compares the recordings that the crew has requested with those that hosts have reported.

use trackmesh_protocol::api::{RecordingList, RecordingState, RecordingStatus, RecordingView};
use trackmesh_protocol::incident::IncidentKind;

use crate::{MemberStatus, Session, SilentHostCounts};

pub fn list_recordings(session: &Session, silent_counts: &SilentHostCounts) -> RecordingList {
    // The last hosts to fail keep their status, because no host is left to report on them.
    let up_count = session.members.values().filter(|it| it.status == MemberStatus::Up).count();
    let is_silent = silent_counts.get(&session.id).is_some_and(|count| *count >= up_count);
    let manifest = &session.manifest;
    let hosts = manifest.hosts.iter().filter(|(id, host)| {
        host.take_number.is_some() || manifest.tracks.values().any(|it| it.publisher == **id)
    });
    let recordings = hosts.map(|(id, host)| {
        let find_latest = |kind| {
            let records = session.incidents.iter_records().filter(|it| it.incident.kind == kind);
            records.filter(|record| record.host == host.name).last().map(|it| &it.incident)
        };
        let recording = find_latest(IncidentKind::Recording);
        let failure = find_latest(IncidentKind::RecordingFailed).filter(|it| it.ended_at.is_none());
        let is_writing = recording.is_some_and(|incident| incident.ended_at.is_none());
        let is_up =
            !is_silent && session.members.get(id).is_some_and(|it| it.status == MemberStatus::Up);
        let state = match host.take_number {
            None if is_writing => RecordingState::Stopping,
            None => RecordingState::Stopped,
            Some(_) if is_up && failure.is_some() => RecordingState::Failed,
            Some(_) if is_up && is_writing => RecordingState::Recording,
            Some(_) => RecordingState::Waiting,
        };
        let status = RecordingStatus {
            state,
            directory: recording
                .filter(|_| state != RecordingState::Waiting)
                .and_then(|incident| incident.detail.clone()),
            error: failure
                .filter(|_| state == RecordingState::Failed)
                .and_then(|it| it.detail.clone()),
        };
        RecordingView { host: host.name.clone(), take_number: host.take_number, status }
    });
    RecordingList { recordings: recordings.collect() }
}
