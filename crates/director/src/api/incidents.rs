//! The incident log of a session, and the recordings that it lists.

use axum::Json;
use axum::extract::State;
use trackmesh_protocol::api::{IncidentList, IncidentQuery, Problem, RecordingList};
use trackmesh_protocol::http::ApiQuery;
use trackmesh_protocol::name::validate_spelling_length;
use trackmesh_protocol::validation::validate_range;

use super::ApiState;
use super::access::{SessionAccess, SessionPath};
use super::problem::convert_error;

/// Lists freezes with their likely causes, and the faults of hosts. Old entries are evicted.
#[utoipa::path(get, path = "/v1/sessions/{session}/incidents", tag = "monitoring",
    params(SessionPath, IncidentQuery), responses((status = 200, body = IncidentList)))]
pub(super) async fn list_incidents(
    State(api): State<ApiState>,
    access: SessionAccess,
    ApiQuery(query): ApiQuery<IncidentQuery>,
) -> Result<Json<IncidentList>, Problem> {
    let IncidentQuery { since_us, until_us, host, .. } = &query;
    validate_range("since_us", since_us.unwrap_or(0), 0..=until_us.unwrap_or(u64::MAX))
        .and(validate_spelling_length("host", host.as_deref().unwrap_or_default()))
        .map_err(convert_error)?;
    let session = access.read_session(&api).await?;
    Ok(Json(trackmesh_director_core::list_incidents(&session, &query)))
}

/// Lists the state of each publisher's isolated recording. The operations `start_recording` and
/// `stop_recording` change it.
#[utoipa::path(get, path = "/v1/sessions/{session}/recordings", tag = "monitoring",
    params(SessionPath), responses((status = 200, body = RecordingList)))]
pub(super) async fn list_recordings(
    State(api): State<ApiState>,
    access: SessionAccess,
) -> Result<Json<RecordingList>, Problem> {
    let session = access.read_session(&api).await?;
    let silent_counts = api.driver.fetch_silent_host_counts().await?;
    Ok(Json(trackmesh_director_core::list_recordings(&session, &silent_counts)))
}
