//! Reading and changing a manifest.

use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{FromRequest, Request, State};
use axum::{Extension, Json};
use serde::Deserialize;
use trackmesh_director_core::{
    Action, ChangeRecord, CrewRequest, DirectorState, Preview, Response, Session,
};
use trackmesh_protocol::api::{
    ChangeRequest, ChangeResponse, History, HistoryEntry, ManifestView, Problem,
};
use trackmesh_protocol::http::{ApiBody, ApiPath, ApiQuery, NoBody, discard_body};
use trackmesh_protocol::operation::{Operation, validate_operation_sizes, validate_total_size};
use utoipa::IntoParams;

use super::ApiState;
use super::access::{CrewAccess, SessionAccess, SessionPath};
use super::idempotency::IdempotencyKey;
use super::memory::SavedResult;
use super::plan::describe_plan;
use super::problem::convert_error;

const DEFAULT_HISTORY_LIMIT: usize = 100;
/// A saved change is answered without its report after this time.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

type ChangeReply = (Option<Extension<SavedResult>>, Json<ChangeResponse>);

/// Unknown parameters are refused, so that a misspelled `dry_run` does not save the change.
#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ChangeQuery {
    /// Reports what would fit, and saves nothing.
    dry_run: bool,
    /// Also reports the plan that results from the saved change, if that takes at most 2 s.
    report: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct HistoryQuery {
    /// Lists the retained changes that follow this version; by default the latest changes.
    after_version: Option<u64>,
    /// The maximum number of changes; 100 by default.
    limit: Option<usize>,
}

/// Returns the current manifest.
#[utoipa::path(get, path = "/v1/sessions/{session}/manifest", tag = "manifest",
    params(SessionPath), responses((status = 200, body = ManifestView)))]
pub(super) async fn get_manifest(
    State(api): State<ApiState>,
    access: SessionAccess,
) -> Result<Json<ManifestView>, Problem> {
    Ok(Json(ManifestView::from(&*access.read_session(&api).await?.manifest)))
}

/// Saves all operations or none, and responds once a majority of the replicas has them on disk.
#[utoipa::path(post, path = "/v1/sessions/{session}/changes", tag = "manifest",
    params(SessionPath, ChangeQuery, IdempotencyKey), request_body = ChangeRequest,
    responses((status = 200, body = ChangeResponse)))]
pub(super) async fn submit_change(
    State(api): State<ApiState>,
    CrewAccess(access): CrewAccess,
    ApiQuery(query): ApiQuery<ChangeQuery>,
    key: IdempotencyKey,
    request: Request,
) -> Result<ChangeReply, Problem> {
    let declared_bytes = request.body().size_hint().lower();
    if let Err(error) = api.driver.check_rate_limit(&access.session, declared_bytes).await {
        discard_body(request.into_body().into_data_stream()).await;
        return Err(convert_error(error));
    }
    let body = ApiBody::from_request(request, &()).await?;
    process_change(&api, access, query, key, body.0.len(), body.parse_json(validate_change)).await
}

/// Refuses, before the log, what would take the replicas too much time or memory to refuse.
fn validate_change(change: ChangeRequest) -> Result<ChangeRequest, Problem> {
    validate_operation_sizes(&change.operations).map_err(convert_error)?;
    validate_total_size(&change.operations).map_err(convert_error)?;
    Ok(change)
}

/// Parses the change only once it is admitted, so that a refusal takes little CPU time.
async fn process_change(
    api: &ApiState,
    access: SessionAccess,
    query: ChangeQuery,
    key: IdempotencyKey,
    body_bytes: usize,
    change: impl Future<Output = Result<ChangeRequest, Problem>>,
) -> Result<ChangeReply, Problem> {
    let permit = api.driver.admit_change(&access.session, body_bytes).await?;
    let change = change.await?;
    if query.dry_run {
        drop(permit);
        let session = access.read_session(api).await?;
        return Ok((None, Json(preview_change(api, session, Some(change)).await?)));
    }
    let (token_hash, session) = (access.caller.stored_hash, access.session.clone());
    let action = Action::ChangeManifest {
        request: CrewRequest {
            fingerprint: change.fingerprint,
            end_edits: change.end_edits,
            keep_edits: change.keep_edits,
            keep_priorities: change.keep_priorities,
            expected_subscriptions: change.expected_subscriptions,
            expected_created_at: change.expected_created_at_us,
            ..key.into_crew_request(access)
        },
        operations: change.operations.into(),
        expected_version: change.expected_version,
    };
    match api.driver.submit_with_token(action, token_hash).await? {
        Response::Changed { version } => {
            drop(permit);
            let report = if query.report { report_saved_change(api, &session).await } else { None };
            let result = SavedResult::new(&ChangeResponse { version, ..ChangeResponse::default() });
            Ok((Some(result), Json(ChangeResponse { version, ..report.unwrap_or_default() })))
        }
        Response::ChangedEndedSession { version } => {
            Ok((None, Json(ChangeResponse { version, session_ended: true, ..Default::default() })))
        }
        response => unreachable!("ChangeManifest returned response={response:?}"),
    }
}

/// Takes a scene: a change with the single operation `take_scene`, and no request body.
#[utoipa::path(post, path = "/v1/sessions/{session}/scenes/{scene}/take", tag = "manifest",
    params(SessionPath, ("scene" = String, Path), ChangeQuery, IdempotencyKey),
    responses((status = 200, body = ChangeResponse)))]
pub(super) async fn take_scene(
    State(api): State<ApiState>,
    CrewAccess(access): CrewAccess,
    ApiPath((_, name)): ApiPath<(String, String)>,
    ApiQuery(query): ApiQuery<ChangeQuery>,
    key: IdempotencyKey,
    _: NoBody,
) -> Result<ChangeReply, Problem> {
    let change = ChangeRequest::from(vec![Operation::TakeScene { name }]);
    process_change(&api, access, query, key, 0, async { Ok(change) }).await
}

/// Lists saved changes with their authors. Only recent changes are retained.
#[utoipa::path(get, path = "/v1/sessions/{session}/history", tag = "manifest",
    params(SessionPath, HistoryQuery), responses((status = 200, body = History)))]
pub(super) async fn get_history(
    State(api): State<ApiState>,
    access: SessionAccess,
    ApiQuery(query): ApiQuery<HistoryQuery>,
) -> Result<Json<History>, Problem> {
    let session = access.read_session(&api).await?;
    let limit = query.limit.unwrap_or(DEFAULT_HISTORY_LIMIT);
    Ok(Json(History { changes: list_changes(&session, query.after_version, limit) }))
}

/// Lists the latest changes unless `after_version` is present. Versions are not consecutive.
fn list_changes(session: &Session, after_version: Option<u64>, limit: usize) -> Vec<HistoryEntry> {
    let after_version = after_version.unwrap_or_else(|| {
        session.history.list_after(0).nth_back(limit).map_or(0, |record| record.version)
    });
    session.history.list_after(after_version).take(limit).map(describe_change).collect()
}

/// Returns `None` instead of an error, because the change is saved either way.
async fn report_saved_change(api: &ApiState, session: &str) -> Option<ChangeResponse> {
    let report = async {
        let state = api.consensus.read_linearizable(DirectorState::clone).await.ok()?;
        preview_change(api, state.find_session(session)?.clone(), None).await.ok()
    };
    tokio::time::timeout(REPORT_TIMEOUT, report).await.ok()?
}

async fn preview_change(
    api: &ApiState,
    session: Arc<Session>,
    change: Option<ChangeRequest>,
) -> Result<ChangeResponse, Problem> {
    let version = session.manifest.version;
    let Preview { manifest, plan, assumed_uplinks, absent_hosts } =
        api.driver.preview_change(session, change).await?.map_err(|error| {
            Problem::new(500, "internal_error", format!("the dry run failed: {error}"))
        })?;
    let plan = describe_plan(&manifest, &plan);
    let fits = plan.degradations.shed.is_empty() && plan.degradations.downgraded.is_empty();
    Ok(ChangeResponse {
        version,
        fits: Some(fits),
        plan: Some(plan),
        assumed_uplinks,
        absent_hosts,
        session_ended: false,
    })
}

pub(super) fn describe_change(record: &ChangeRecord) -> HistoryEntry {
    HistoryEntry {
        version: record.version,
        timestamp_us: record.timestamp,
        author: record.author.clone(),
        operations: record.operations.clone().into(),
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_director_core::{Command, DirectorState};
    use trackmesh_protocol::time::SessionTimestamp;

    use super::*;

    #[test]
    fn the_latest_changes_include_those_before_an_epoch() {
        let mut state = DirectorState::default();
        let creation = Action::CreateSession { session: "show".into() };
        state.apply_command(&Command::new(SessionTimestamp(0), creation)).0.unwrap();
        let versions = [1, 2, 3].map(|seconds| {
            state.mark_restored();
            let start = Action::StartGroup { start_id: 1, signer: Default::default() };
            state
                .apply_command(&Command::new(SessionTimestamp(seconds * 1_000_000), start))
                .0
                .unwrap();
            state.find_session("show").unwrap().manifest.version
        });
        for (limit, expected) in [(2, &versions[1..]), (100, &versions)] {
            let changes = list_changes(state.find_session("show").unwrap(), None, limit);
            assert_eq!(Vec::from_iter(changes.iter().map(|change| change.version)), expected);
        }
    }
}
