//! Sets the sessions up and submits the workload's manifest changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use trackmesh_checker::{ChangeOutcome, Event, HostIndex, SessionIndex};
use trackmesh_client::{ClientError, DirectorClient};
use trackmesh_protocol::api::ChangeRequest;
use trackmesh_protocol::api::InvitationRequest;
use trackmesh_protocol::keys::Secret;

use super::{Playback, RECONNECT_INTERVAL};
use crate::recorder::Recorder;
use crate::workload::{Action, ManifestChange, Session, Workload};

/// The number of sessions that are set up at the same time.
const SETUP_CONCURRENCY: usize = 64;

/// Creates each session with its first manifest. Returns the invitations by host index.
pub(crate) async fn create_sessions(
    workload: &Workload,
    recorder: &Recorder,
    client: &DirectorClient,
) -> anyhow::Result<Vec<Secret>> {
    let sessions = stream::iter(&workload.sessions)
        .map(|session| create_session(session, recorder, client))
        .buffered(SETUP_CONCURRENCY);
    let invitations: Vec<_> = sessions.try_concat().await?;
    Ok(BTreeMap::from_iter(invitations).into_values().collect())
}

async fn create_session(
    session: &Session,
    recorder: &Recorder,
    client: &DirectorClient,
) -> anyhow::Result<Vec<(HostIndex, Secret)>> {
    let name = &session.name;
    client.create_session(name).await.with_context(|| format!("cannot create session={name:?}"))?;
    match attempt_change(recorder, client, name, &session.setup).await {
        ChangeOutcome::Saved { .. } => {}
        outcome => bail!("cannot set up session={name:?}: outcome={outcome:?}"),
    }
    let mut invitations = Vec::new();
    for (host, index) in &session.hosts {
        let request = InvitationRequest { host: host.clone(), expires_in_seconds: None };
        let response = client.create_invitation(name, &request).await;
        let response = response.with_context(|| format!("cannot invite host={host:?}"))?;
        invitations.push((*index, response.invitation));
    }
    Ok(invitations)
}

pub(super) async fn submit_changes(
    playback: Arc<Playback>,
    client: DirectorClient,
    session: SessionIndex,
) {
    let name = &playback.workload.sessions[session as usize].name;
    for timed_action in &playback.workload.timeline {
        if let Action::Change(change) = &timed_action.action
            && change.effect.session == session
        {
            playback.sleep_until(timed_action.time_us).await;
            let result = loop {
                match attempt_change(&playback.recorder, &client, name, change).await {
                    ChangeOutcome::Saved { version } => {
                        break format!("saved as version {version}");
                    }
                    ChangeOutcome::Rejected { reason } => break format!("rejected: {reason}"),
                    ChangeOutcome::Unknown => tokio::time::sleep(RECONNECT_INTERVAL).await,
                }
            };
            playback.report_verbose_progress(format!("manifest change {result}"));
        }
    }
}

async fn attempt_change(
    recorder: &Recorder,
    client: &DirectorClient,
    session: &str,
    change: &ManifestChange,
) -> ChangeOutcome {
    let index = change.effect.change;
    let client = client.clone().with_idempotency_key(format!("lab-change-{index}"));
    let request = ChangeRequest { end_edits: true, ..change.operations.clone().into() };
    recorder.record_event(Event::ChangeSubmitted(Box::new(change.effect.clone())));
    let outcome = match client.submit_change(session, &request).await {
        Ok(response) => ChangeOutcome::Saved { version: response.version },
        Err(ClientError::Problem(problem)) if problem.status < 500 => {
            ChangeOutcome::Rejected { reason: problem.to_string() }
        }
        Err(_) => ChangeOutcome::Unknown,
    };
    recorder.record_event(Event::ChangeAnswered { change: index, outcome: outcome.clone() });
    outcome
}
