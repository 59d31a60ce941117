//! Routes for encoders and recorders that use MPEG-TS, and the status of all media connections.

use std::convert::Infallible;

use axum::Json;
use axum::body::Body;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use futures_util::stream;
use serde::Deserialize;
use trackmesh_media::ingest::TrackMapping;
use trackmesh_media::mpegts::Framing;
use trackmesh_protocol::api::Problem;
use trackmesh_protocol::http::{ApiJson, ApiPath};
use utoipa::openapi::path::{Parameter, ParameterIn};
use utoipa::{IntoParams, PartialSchema, ToSchema};

use super::access::QueryPairs;
use crate::handle::{HostError, HostHandle};
use crate::ingest::receive_byte_stream;
use crate::media_status::ConnectionStatus;
use crate::output::SourceOutput;

/// The track mapping in the query of a request.
pub struct MappingQuery(pub TrackMapping);

impl<S: Send + Sync> FromRequestParts<S> for MappingQuery {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let QueryPairs(parameters) = QueryPairs::from_request_parts(parts, state).await?;
        let mapping = TrackMapping::from_parameters(parameters);
        mapping.map(Self).map_err(|error| Problem::new(400, "invalid_query", error))
    }
}

impl IntoParams for MappingQuery {
    fn into_params(_: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        let describe_parameter = |kind| {
            let builder = Parameter::builder().name(kind).parameter_in(ParameterIn::Query);
            let description = format!("The track of each {kind} stream; an empty name skips one");
            builder.description(Some(description)).schema(Some(Vec::<String>::schema())).build()
        };
        ["video", "audio"].map(describe_parameter).into()
    }
}

/// Publishes the live MPEG-TS in the request body, in place of earlier encoders of its tracks.
#[utoipa::path(
    method(post, put),
    path = "/v1/ingest",
    params(MappingQuery),
    request_body(content_type = "video/mp2t"),
    responses((status = 204), (status = "default", body = Problem)),
)]
pub async fn ingest_mpegts(
    State(host): State<HostHandle>,
    MappingQuery(mapping): MappingQuery,
    body: Body,
) -> Result<StatusCode, Problem> {
    // FFmpeg closes its connection after the last chunk, which cancels this handler but not a task.
    let chunks = body.into_data_stream();
    let task = tokio::spawn(async move {
        receive_byte_stream(&host, "http".into(), mapping, Framing::ByteStream, chunks).await
    });
    task.await.map_err(|_| HostError::Stopped)??;
    Ok(StatusCode::NO_CONTENT)
}

/// Streams the tracks of one host as live MPEG-TS, with black or silence while an edit applies.
#[utoipa::path(
    get,
    path = "/v1/output/{host}",
    params(
        ("host" = String, Path, description = "The host that publishes the tracks"),
        ("track" = Option<Vec<String>>, Query, description = "By default, all subscribed tracks"),
    ),
    responses((status = 200, content_type = "video/mp2t"), (status = "default", body = Problem)),
)]
pub async fn read_output(
    State(host): State<HostHandle>,
    ApiPath(source): ApiPath<String>,
    QueryPairs(parameters): QueryPairs,
) -> Result<impl IntoResponse, Problem> {
    let (names, selection): (Vec<_>, Vec<_>) = parameters.into_iter().unzip();
    if let Some(name) = names.iter().find(|name| *name != "track") {
        return Err(Problem::new(
            400,
            "invalid_query",
            format!("parameter={name:?} must be track"),
        ));
    }
    let output = SourceOutput::open(&host, &source, &selection).await?;
    let packets = stream::unfold(output, async |mut output| {
        Some((Ok::<_, Infallible>(output.read_packets().await?), output))
    });
    let headers = [(header::CONTENT_TYPE, "video/mp2t"), (header::CACHE_CONTROL, "no-store")];
    Ok((headers, Body::from_stream(packets)))
}

/// Lists the open and the latest closed encoders and outputs, with their counters and problems.
#[utoipa::path(get, path = "/v1/media", responses(
    (status = 200, body = Vec<ConnectionStatus>),
    (status = "default", body = Problem),
))]
pub async fn list_connections(State(host): State<HostHandle>) -> Json<Vec<ConnectionStatus>> {
    Json(host.media.list_connections())
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InputConfirmation {
    /// Without the host prefix. `TRACK/RENDITION` names the separate encoder of a rendition.
    track: String,
}

/// States that the encoder that now sends a track is at most the track's `max_input_delay_ms` behind.
#[utoipa::path(post, path = "/v1/input-confirmations", request_body = InputConfirmation,
    responses((status = 204), (status = "default", body = Problem)))]
pub async fn confirm_input(
    State(host): State<HostHandle>,
    ApiJson(InputConfirmation { track }): ApiJson<InputConfirmation>,
) -> Result<StatusCode, Problem> {
    if !host.media.confirm_input(&track) {
        let detail = format!("track={track:?} has no connected MPEG-TS or WHIP encoder");
        return Err(Problem::new(404, "no_encoder", detail));
    }
    Ok(StatusCode::NO_CONTENT)
}
