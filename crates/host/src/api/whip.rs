//! The HTTP side of WHIP (RFC 9725).

use axum::extract::{ConnectInfo, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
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
    if host.media.request_close(&id) {
        return Ok(());
    }
    Err(Problem::new(404, "unknown_connection", format!("no WHIP connection has id={id:?}")))
}

/// Answers the CORS preflight of a page on an allowed origin, which never carries the token.
pub async fn answer_preflight() -> impl IntoResponse {
    [
        ("access-control-allow-methods", "POST, DELETE"),
        ("access-control-allow-headers", "authorization, content-type"),
        ("accept-post", SDP_CONTENT_TYPE),
    ]
}
