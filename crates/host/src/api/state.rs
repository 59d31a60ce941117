//! Routes that report the host's state.

use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures_util::StreamExt;
use trackmesh_host_core::HostStatus;
use trackmesh_protocol::api::{ClockResponse, HostFeedEvent, ManifestView, Problem};

use crate::handle::HostHandle;

/// Returns the session clock.
#[utoipa::path(get, path = "/v1/clock", responses(
    (status = 200, body = ClockResponse),
    (status = "default", body = Problem),
))]
pub async fn get_clock(State(host): State<HostHandle>) -> Result<Json<ClockResponse>, Problem> {
    Ok(Json(ClockResponse { timestamp_us: host.get_session_timestamp().await? }))
}

/// Returns the host's links, uplink and counters.
#[utoipa::path(get, path = "/v1/status", responses(
    (status = 200, body = HostStatus),
    (status = "default", body = Problem),
))]
pub async fn get_status(State(host): State<HostHandle>) -> Result<Json<HostStatus>, Problem> {
    Ok(Json(host.get_status().await?))
}

/// Returns the manifest that the host applied last.
#[utoipa::path(get, path = "/v1/manifest", responses(
    (status = 200, body = ManifestView),
    (status = "default", body = Problem),
))]
pub async fn get_manifest(State(host): State<HostHandle>) -> Result<Json<ManifestView>, Problem> {
    Ok(Json(ManifestView::from(&*host.get_manifest().await?)))
}

/// Streams the current manifest version, then each one that the host applies.
#[utoipa::path(get, path = "/v1/events", responses(
    (status = 200, body = HostFeedEvent, content_type = "text/event-stream"),
    (status = "default", body = Problem),
))]
pub async fn watch_events(State(host): State<HostHandle>) -> Result<impl IntoResponse, Problem> {
    let events = host.watch_manifests().await?.map(|manifest| {
        Event::default().json_data(HostFeedEvent::ManifestApplied { version: manifest.version })
    });
    Ok(Sse::new(events).keep_alive(KeepAlive::default()))
}

/// Succeeds while the host's event loop responds.
#[utoipa::path(get, path = "/healthz", security(()), responses(
    (status = 200),
    (status = 503, body = Problem),
))]
pub async fn get_health(State(host): State<HostHandle>) -> Result<&'static str, Problem> {
    Ok(host.call(|_, _| "ok\n").await?)
}

/// Succeeds once the host has joined its session, also while no director is reachable.
#[utoipa::path(get, path = "/readyz", security(()), responses(
    (status = 200),
    (status = 503, body = Problem),
))]
pub async fn get_readiness(State(host): State<HostHandle>) -> Result<&'static str, Problem> {
    host.get_manifest().await?;
    Ok("ok\n")
}
