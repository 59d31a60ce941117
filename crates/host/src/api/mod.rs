//! The host's local HTTP and WebSocket API.

mod access;
mod composition;
mod edits;
mod frames;
mod media;
mod metrics;
mod page;
mod publish;
mod state;
mod whip;

use std::io;
use std::sync::Arc;

use axum::middleware::from_fn_with_state;
use axum::routing::{get, options};
use axum::{Extension, Router};
use socket2::SockRef;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use trackmesh_host_core::PublishError;
use trackmesh_protocol::api::Problem;
use trackmesh_protocol::http::{add_openapi_route, add_problem_responses};
use trackmesh_support::HttpServer;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use access::AccessPolicy;
pub use page::PageStore;

use crate::handle::{HostError, HostHandle};

const INVALID_TIMESTAMP_CODE: &str = "invalid_timestamp";

#[derive(OpenApi)]
#[openapi(
    info(title = "trackmesh host API", description = "Publishes and reads the frames of one host."),
    security(("bearer" = []))
)]
struct ApiDescription;

/// Serves the API of `host` until the future is dropped.
pub async fn serve_api(
    listener: TcpListener,
    host: HostHandle,
    policy: AccessPolicy,
    page_store: PageStore,
) -> io::Result<()> {
    let router =
        build_router(host, Arc::new(policy), page_store, trackmesh_web::create_host_router());
    serve_router(listener, router).await
}

/// As [`serve_api`], but with the crew console in place of the talent's page. `director_routes`,
/// which that calls, require the API's token.
pub async fn serve_monitor_api(
    listener: TcpListener,
    host: HostHandle,
    policy: AccessPolicy,
    director_routes: Router,
) -> io::Result<()> {
    let policy = Arc::new(policy);
    let console = director_routes
        .route_layer(from_fn_with_state(policy.clone(), access::require_token))
        .with_state(())
        .merge(trackmesh_web::create_monitor_router());
    serve_router(listener, build_router(host, policy, PageStore::default(), console)).await
}

async fn serve_router(listener: TcpListener, router: Router) -> io::Result<()> {
    crate::socket::limit_unsent_bytes(&listener)?;
    // The connections end with this future, because they would keep serving its host.
    let shutdown = CancellationToken::new();
    let _shutdown_guard = shutdown.clone().drop_guard();
    HttpServer::new(None)?.serve(listener, router, shutdown).await;
    Ok(())
}

/// Answers the requests at `listener` while `start` runs, so that they do not wait for the host.
pub async fn serve_api_during_start<T>(
    listener: &TcpListener,
    policy: AccessPolicy,
    start: impl Future<Output = T>,
) -> io::Result<T> {
    let socket = SockRef::from(listener).try_clone()?;
    socket.set_nonblocking(true)?;
    let listener = TcpListener::from_std(socket.into())?;
    let router = Router::new()
        .route("/healthz", get(async || "ok\n"))
        .merge(trackmesh_web::create_host_router())
        .fallback(async || Problem::from(HostError::NotJoined))
        .layer(from_fn_with_state(Arc::new(policy), access::require_trusted_origin));
    let shutdown = CancellationToken::new();
    let _shutdown_guard = shutdown.clone().drop_guard();
    tokio::spawn(HttpServer::new(None)?.serve(listener, router, shutdown));
    Ok(start.await)
}

fn build_router(
    host: HostHandle,
    policy: Arc<AccessPolicy>,
    page_store: PageStore,
    pages: Router<HostHandle>,
) -> Router {
    let (router, description) = OpenApiRouter::with_openapi(ApiDescription::openapi())
        .routes(routes!(publish::publish_track))
        .routes(routes!(frames::read_frames))
        .routes(routes!(media::ingest_mpegts))
        .routes(routes!(media::confirm_input))
        .routes(routes!(media::read_output))
        .routes(routes!(whip::create_connection, whip::get_endpoint))
        .routes(routes!(whip::delete_connection, whip::get_connection))
        .routes(routes!(media::list_connections))
        .routes(routes!(frames::read_early_frames))
        .routes(routes!(frames::read_published_frames))
        .routes(routes!(edits::watch_edits))
        .routes(routes!(composition::watch_composition))
        .routes(routes!(state::get_clock))
        .routes(routes!(state::get_status))
        .routes(routes!(state::get_manifest))
        .routes(routes!(state::watch_events))
        .routes(routes!(metrics::get_metrics))
        .routes(routes!(page::get_page_state))
        .routes(routes!(page::change_track_record))
        .route_layer(Extension(Arc::new(page_store)))
        .route_layer(from_fn_with_state(policy.clone(), access::require_token))
        .route("/v1/whip", options(whip::answer_preflight))
        .route("/v1/whip/{id}", options(whip::answer_preflight))
        .routes(routes!(state::get_health))
        .routes(routes!(state::get_readiness))
        .split_for_parts();
    let router = router.merge(pages);
    add_problem_responses(add_openapi_route(router, description))
        .layer(from_fn_with_state(policy, access::require_trusted_origin))
        .with_state(host)
}

impl From<HostError> for Problem {
    fn from(error: HostError) -> Self {
        let (status, code) = match &error {
            HostError::Stopped => (503, "host_stopped"),
            HostError::NotJoined | HostError::Publish(PublishError::NotJoined) => {
                (503, "not_joined")
            }
            HostError::PublisherReplaced { .. } => (409, "publisher_replaced"),
            HostError::Publish(PublishError::UnknownTrack { .. }) => (404, "unknown_track"),
            HostError::Publish(PublishError::UnknownRendition { .. }) => (404, "unknown_rendition"),
            HostError::Publish(
                PublishError::FrameTooLarge { .. } | PublishError::FrameExceedsUplink { .. },
            ) => (413, "frame_too_large"),
            HostError::Publish(PublishError::TimestampOutOfRange { .. }) => {
                (422, INVALID_TIMESTAMP_CODE)
            }
            HostError::Publish(
                PublishError::EditUnsettled { .. }
                | PublishError::PrecedesNextFrameEdit { .. }
                | PublishError::StageUnavailable(_)
                | PublishError::UndeclaredFormat
                | PublishError::UnknownFrameAge
                | PublishError::PrecedesClear
                | PublishError::UnverifiedInput,
            ) => (503, "frame_withheld"),
        };
        Self::new(status, code, error)
    }
}
