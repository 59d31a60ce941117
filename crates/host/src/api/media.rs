//! Routes for encoders and recorders that use MPEG-TS, and the status of all media connections.

use axum::Json;
use axum::body::Body;
use axum::extract::{FromRequestParts, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use trackmesh_media::ingest::TrackMapping;
use trackmesh_protocol::api::Problem;
use trackmesh_protocol::http::ApiQuery;

use crate::handle::HostHandle;
use crate::ingest::receive_byte_stream;
use crate::media_status::ConnectionStatus;

/// The track mapping in the query of a request.
pub struct MappingQuery(pub TrackMapping);

impl<S: Send + Sync> FromRequestParts<S> for MappingQuery {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let ApiQuery::<Vec<(String, String)>>(mut parameters) =
            ApiQuery::from_request_parts(parts, state).await?;
        parameters.retain(|(name, _)| name != "token");
        let mapping = TrackMapping::from_parameters(parameters);
        mapping.map(Self).map_err(|error| Problem::new(400, "invalid_query", error))
    }
}

/// Publishes the live MPEG-TS in the request body, in place of earlier encoders of its tracks.
#[utoipa::path(
    method(post, put),
    path = "/v1/ingest",
    params(
        ("video" = Option<Vec<String>>, Query, description = "The track of each video stream"),
        ("audio" = Option<Vec<String>>, Query, description = "The track of each audio stream"),
    ),
    request_body(content_type = "video/mp2t"),
    responses((status = 204), (status = "default", body = Problem)),
)]
pub async fn ingest_mpegts(
    State(host): State<HostHandle>,
    MappingQuery(mapping): MappingQuery,
    body: Body,
) -> Result<StatusCode, Problem> {
    receive_byte_stream(&host, "http".into(), mapping, body.into_data_stream()).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Lists the open and the latest closed encoders and outputs, with their counters and problems.
#[utoipa::path(get, path = "/v1/media", responses(
    (status = 200, body = Vec<ConnectionStatus>),
    (status = "default", body = Problem),
))]
pub async fn list_connections(State(host): State<HostHandle>) -> Json<Vec<ConnectionStatus>> {
    Json(host.media.list_connections())
}
