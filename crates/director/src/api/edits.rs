//! Edit commands and their verdicts.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequestParts, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::{Extension, Json};
use tokio::time::Instant;
use trackmesh_director_core::{
    Action, CommandError, EditRecord, EditTarget, Response, Session, SessionId,
};
use trackmesh_protocol::api::{EditList, EditRequest, EditView, Problem, StopConfirmation};
use trackmesh_protocol::edit::Verdict;
use trackmesh_protocol::http::{ApiJson, ApiPath};
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::validation::InvalidValue;

use super::ApiState;
use super::access::{CrewAccess, SessionAccess, SessionPath};
use super::idempotency::IdempotencyKey;
use super::memory::SavedResult;
use super::problem::convert_error;

/// Longer than the leader takes to settle an edit whose publisher has failed.
const VERDICT_TIMEOUT: Duration = Duration::from_secs(4);

/// Must be the first extractor, because authentication waits for a replica that is starting.
pub(super) struct ArrivalTime(Instant);

impl FromRequestParts<ApiState> for ArrivalTime {
    type Rejection = Infallible;

    async fn from_request_parts(_: &mut Parts, _: &ApiState) -> Result<Self, Infallible> {
        Ok(Self(Instant::now()))
    }
}

/// Commits an edit command and waits for the publisher's verdict.
#[utoipa::path(post, path = "/v1/sessions/{session}/edits", tag = "edits",
    params(SessionPath, IdempotencyKey), request_body = EditRequest, responses(
    (status = 200, body = EditView, description = "The verdict is `accepted`."),
    (status = 202, body = EditView, description = "The verdict is `pending` or `indeterminate`."),
    (status = 409, body = EditView, description = "The verdict is `refused`."),
))]
pub(super) async fn submit_edit(
    ArrivalTime(received_at): ArrivalTime,
    State(api): State<ApiState>,
    CrewAccess(access): CrewAccess,
    key: IdempotencyKey,
    ApiJson(edit): ApiJson<EditRequest>,
) -> Result<(StatusCode, Extension<SavedResult>, Json<EditView>), Problem> {
    let token_hash = access.caller.stored_hash;
    let action = Action::SubmitEdit {
        request: key.into_crew_request(access),
        target: parse_target(&edit).map_err(convert_error)?,
        track: edit.track,
        operation: edit.operation,
        publisher_clock_lead_us: 0,
    };
    let (session, record) = match api.driver.submit_request(action, token_hash, received_at).await?
    {
        Response::Edit { session, record } => {
            (session, wait_for_verdict(&api, session, record.edit.id).await.unwrap_or(record))
        }
        response => unreachable!("SubmitEdit returned response={response:?}"),
    };
    let status = match record.edit.verdict {
        Verdict::Accepted { .. } => StatusCode::OK,
        Verdict::Refused(_) => StatusCode::CONFLICT,
        Verdict::Pending | Verdict::Indeterminate { .. } => StatusCode::ACCEPTED,
    };
    // A session that has ended meanwhile has no tracks.
    let session = api.consensus.read_local(|state| state.get_session(session).cloned());
    let view = describe_edit(&session.unwrap_or_default(), &record);
    Ok((status, SavedResult::new(&view), Json(view)))
}

/// States that no replaced or removed process of a host runs, so that it keeps no edit `indeterminate`.
#[utoipa::path(post, path = "/v1/sessions/{session}/stop-confirmations", tag = "edits",
    params(SessionPath, IdempotencyKey), request_body = StopConfirmation, responses((status = 204)))]
pub(super) async fn confirm_stopped(
    State(api): State<ApiState>,
    CrewAccess(access): CrewAccess,
    key: IdempotencyKey,
    ApiJson(StopConfirmation { host, revision }): ApiJson<StopConfirmation>,
) -> Result<StatusCode, Problem> {
    let build_action = |revision| Action::ConfirmStopped {
        session: access.session.clone(),
        host: host.clone(),
        revision,
    };
    // A command that is repeated with its key has read a later revision.
    key.submit_spelled_action(&api, &access.caller, &build_action(None), build_action(revision))
        .await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Lists the edits that are pending or in force, and the latest refused and cleared ones.
#[utoipa::path(get, path = "/v1/sessions/{session}/edits", tag = "edits", params(SessionPath),
    responses((status = 200, body = EditList)))]
pub(super) async fn list_edits(
    State(api): State<ApiState>,
    access: SessionAccess,
) -> Result<Json<EditList>, Problem> {
    let session = access.read_session(&api).await?;
    let edits = session.edits.list_records().map(|record| describe_edit(&session, record));
    Ok(Json(EditList { edits: edits.collect() }))
}

/// Returns an edit with its current verdict.
#[utoipa::path(get, path = "/v1/sessions/{session}/edits/{id}", tag = "edits",
    params(SessionPath, ("id" = u64, Path)), responses((status = 200, body = EditView)))]
pub(super) async fn get_edit(
    State(api): State<ApiState>,
    access: SessionAccess,
    ApiPath((_, id)): ApiPath<(String, EditId)>,
) -> Result<Json<EditView>, Problem> {
    let session = access.read_session(&api).await?;
    let edit = session.edits.get(id).map(|record| Json(describe_edit(&session, record)));
    edit.ok_or_else(|| convert_error(CommandError::not_found("edit_id", id)))
}

fn parse_target(edit: &EditRequest) -> Result<EditTarget, InvalidValue> {
    match (edit.target_timestamp_us, edit.offset_us) {
        (None, None) => Ok(EditTarget::NextFrame),
        (Some(timestamp), None) => Ok(EditTarget::Timestamp(timestamp)),
        (None, Some(offset_us)) => Ok(EditTarget::Offset(offset_us)),
        (Some(timestamp), Some(offset_us)) => {
            let reason = format!("cannot be combined with target_timestamp_us={timestamp}");
            Err(InvalidValue::new("offset_us", offset_us, reason))
        }
    }
}

/// Returns `None` if the edit is still pending at the timeout or when its session ends.
async fn wait_for_verdict(
    api: &ApiState,
    session: SessionId,
    id: EditId,
) -> Option<Arc<EditRecord>> {
    let mut updates = api.driver.watch_session(session);
    let settled = updates.wait_for(|session| {
        let record = session.as_ref().and_then(|session| session.edits.get(id));
        record.is_none_or(|record| record.edit.verdict != Verdict::Pending)
    });
    let session = tokio::time::timeout(VERDICT_TIMEOUT, settled).await.ok()?.ok()?;
    session.as_ref()?.edits.get(id).cloned()
}

pub(super) fn describe_edit(session: &Session, record: &EditRecord) -> EditView {
    EditView {
        unconfirmed_hosts: session.list_unconfirmed_hosts(record),
        track_removed: !session.manifest.tracks.contains_key(&record.edit.track),
        ..EditView::new(&record.edit, &record.track_name, &record.author, &record.exposed_hosts)
    }
}
