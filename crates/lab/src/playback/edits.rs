//! Submits the workload's edit commands and records their verdicts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use trackmesh_checker::{EditVerdict, Event, HostIndex};
use trackmesh_client::{ClientError, DirectorClient};
use trackmesh_director_core::EditTarget;
use trackmesh_protocol::api::{EditRequest, EditView, RefusalReason, VerdictKind};
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::time::SessionTimestamp;

use super::Playback;
use crate::workload::{EditTracker, ScheduledEdit};

const VERDICT_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn submit_edits(playback: Arc<Playback>, client: DirectorClient) {
    let create_entry = |(time_us, edit): (i64, ScheduledEdit)| ((time_us, edit.command), edit);
    let mut schedule: BTreeMap<_, _> = playback.workload.list_edits().map(create_entry).collect();
    let mut tracker = EditTracker::new(&playback.workload);
    let mut requests = FuturesUnordered::new();
    loop {
        let due_at_us = schedule.keys().next().map(|(time_us, _)| *time_us);
        let edit = tokio::select! {
            () = playback.sleep_until(due_at_us.unwrap_or(0)), if due_at_us.is_some() => {
                schedule.pop_first().expect("an edit is due").1
            }
            Some(answer) = requests.next() => {
                if playback.get_workload_time_us() > playback.workload.end_us {
                    tracker.end_timeline();
                }
                if let Some((command, edit_id, verdict)) = answer
                    && let Some((delay_us, clear)) = tracker.record_verdict(command, edit_id, verdict)
                {
                    let time_us = playback.get_workload_time_us() + delay_us;
                    schedule.extend([create_entry((time_us, clear))]);
                }
                continue;
            }
            else => return,
        };
        let track = &playback.workload.tracks[edit.track as usize];
        let now = estimate_session_time(&playback, track.publisher);
        let record_event = |event| playback.recorder.record_event(event);
        if let Some((operation, target)) = tracker.prepare_edit(edit, now, record_event) {
            let session = &playback.workload.get_host_session(track.publisher).name;
            let (target_timestamp_us, offset_us) = match target {
                EditTarget::Timestamp(timestamp) => (Some(timestamp), None),
                EditTarget::Offset(offset_us) => (None, Some(offset_us)),
                EditTarget::NextFrame => (None, None),
            };
            let request = EditRequest {
                track: track.name.clone(),
                target_timestamp_us,
                offset_us,
                operation,
            };
            requests.push(wait_for_verdict(&playback, &client, session, edit.command, request));
        }
    }
}

/// Uses Unix time, which the session clock follows, if `publisher` is down or on another machine.
fn estimate_session_time(playback: &Playback, publisher: HostIndex) -> SessionTimestamp {
    let clock = playback.recorder.clock;
    let offset_us = *playback.hosts[publisher as usize].clock_offset_us.lock();
    let offset_us = offset_us.unwrap_or_else(|| clock.measure_unix_offset_us());
    SessionTimestamp((clock.now_us() + offset_us) as u64)
}

/// Returns `None` if the director rejects the request itself.
async fn wait_for_verdict(
    playback: &Playback,
    client: &DirectorClient,
    session: &str,
    command: u32,
    request: EditRequest,
) -> Option<(u32, EditId, EditVerdict)> {
    let client = client.clone().with_idempotency_key(format!("lab-edit-{command}"));
    let mut edit_id = None;
    loop {
        let response = match edit_id {
            None => client.submit_edit(session, &request).await,
            Some(edit_id) => client.get_edit(session, edit_id).await,
        };
        match response {
            Ok(edit) => {
                let verdict = convert_verdict(&edit);
                let event = Event::EditAnswered { command, edit_id: edit.id.0, verdict };
                playback.recorder.record_event(event);
                if edit.verdict == VerdictKind::Indeterminate {
                    let hosts = playback.workload.find_hosts(&edit.exposed_hosts);
                    playback.recorder.record_event(Event::ExposedHostsListed { command, hosts });
                }
                if verdict != EditVerdict::Pending {
                    playback.report_verbose_progress(describe_edit(&edit, verdict));
                    return Some((command, edit.id, verdict));
                }
                edit_id = Some(edit.id);
            }
            Err(ClientError::Problem(problem)) if problem.status < 500 => {
                playback
                    .recorder
                    .record_error(format!("edit command={command} rejected: {problem}"));
                return None;
            }
            Err(error) => tracing::debug!(command, %error, "edit request failed; retrying"),
        }
        tokio::time::sleep(VERDICT_POLL_INTERVAL).await;
    }
}

fn convert_verdict(edit: &EditView) -> EditVerdict {
    let target_timestamp_us = edit.target_timestamp_us.unwrap_or_default().0;
    match (edit.verdict, edit.reason) {
        (VerdictKind::Pending, _) => EditVerdict::Pending,
        (VerdictKind::Accepted, _) => EditVerdict::Accepted { target_timestamp_us },
        (VerdictKind::Indeterminate, _) => EditVerdict::Indeterminate { target_timestamp_us },
        (VerdictKind::Refused, Some(RefusalReason::TooLate)) => EditVerdict::TooLate,
        (VerdictKind::Refused, _) => EditVerdict::PublisherUnavailable,
    }
}

fn describe_edit(edit: &EditView, verdict: EditVerdict) -> String {
    let operation = serde_json::to_value(edit.operation).expect("operations serialize to JSON");
    let outcome = match verdict {
        EditVerdict::Pending => "pending",
        EditVerdict::Accepted { .. } => "accepted",
        EditVerdict::Indeterminate { .. } => "indeterminate",
        EditVerdict::TooLate => "refused, its target frame was already sent",
        EditVerdict::PublisherUnavailable => "refused, its publisher is down",
    };
    format!("edit {} on {}: {outcome}", operation["type"], edit.track)
}
