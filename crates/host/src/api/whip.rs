//! The HTTP side of WHIP (RFC 9725).

use axum::extract::{ConnectInfo, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use tokio_util::sync::CancellationToken;
use trackmesh_protocol::api::Problem;
use trackmesh_protocol::http::ApiPath;
use trackmesh_support::LocalIp;

use super::media::MappingQuery;
use crate::handle::HostHandle;
use crate::ingest::start_whip_connection;

const SDP_CONTENT_TYPE: &str = "application/sdp";

/// WHIP: answers an SDP offer of H.264 and Opus, and publishes in place of earlier encoders.
#[utoipa::path(
    post,
    path = "/v1/whip",
    params(MappingQuery),
    request_body(content = String, content_type = "application/sdp"),
    responses(
        (status = 201, body = String, content_type = "application/sdp"),
        (status = "default", body = Problem),
    ),
)]
pub async fn create_connection(
    State(host): State<HostHandle>,
    ConnectInfo(LocalIp(local_ip)): ConnectInfo<LocalIp>,
    MappingQuery(mapping): MappingQuery,
    headers: HeaderMap,
    offer: String,
) -> Result<impl IntoResponse, Problem> {
    let content_type = headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let content_type = content_type.unwrap_or_default();
    if !content_type.to_ascii_lowercase().starts_with(SDP_CONTENT_TYPE) {
        let detail = format!("Content-Type={content_type:?} must be {SDP_CONTENT_TYPE}");
        return Err(Problem::new(415, "unsupported_media_type", detail));
    }
    let (id, answer) = start_whip_connection(&host, local_ip, mapping, &offer).await?;
    let headers = [
        (header::CONTENT_TYPE, SDP_CONTENT_TYPE.to_owned()),
        (header::LOCATION, format!("/v1/whip/{id}")),
        (header::ACCESS_CONTROL_EXPOSE_HEADERS, header::LOCATION.to_string()),
    ];
    Ok((StatusCode::CREATED, headers, answer))
}

/// Returns no content, as WHIP requires.
#[utoipa::path(get, path = "/v1/whip", responses((status = 204), (status = "default", body = Problem)))]
pub async fn get_endpoint() -> StatusCode {
    StatusCode::NO_CONTENT
}

/// Returns no content if the WHIP connection is open or has ended recently.
#[utoipa::path(
    get,
    path = "/v1/whip/{id}",
    params(("id" = String, Path)),
    responses((status = 204), (status = "default", body = Problem)),
)]
pub async fn get_connection(
    State(host): State<HostHandle>,
    ApiPath(id): ApiPath<String>,
) -> Result<StatusCode, Problem> {
    require_connection(&host, &id).map(|_| StatusCode::NO_CONTENT)
}

/// Ends a WHIP connection.
#[utoipa::path(
    delete,
    path = "/v1/whip/{id}",
    params(("id" = String, Path)),
    responses((status = 200), (status = "default", body = Problem)),
)]
pub async fn delete_connection(
    State(host): State<HostHandle>,
    ApiPath(id): ApiPath<String>,
) -> Result<(), Problem> {
    require_connection(&host, &id).map(|close_request| close_request.cancel())
}

fn require_connection(host: &HostHandle, id: &str) -> Result<CancellationToken, Problem> {
    host.media.find_close_request(id).ok_or_else(|| {
        Problem::new(404, "unknown_connection", format!("no WHIP connection has id={id:?}"))
    })
}

/// Answers the CORS preflight of a page on an allowed origin, which never carries the token.
///
/// Allows `PATCH`, so that a page that trickles candidates gets a 405 and not a network error.
pub async fn answer_preflight() -> impl IntoResponse {
    [
        ("access-control-allow-methods", "POST, PATCH, DELETE"),
        ("access-control-allow-headers", "authorization, content-type, if-match"),
        ("accept-post", SDP_CONTENT_TYPE),
    ]
}
