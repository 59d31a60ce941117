//! The HTTP API. Any replica accepts any request, and reads are linearizable.

mod access;
mod console_origins;
mod edits;
mod events;
mod idempotency;
mod incidents;
mod invitations;
mod manifest;
mod memory;
mod metrics;
mod plan;
mod problem;
mod query;
mod relays;
mod replica;
mod restore;
mod sessions;
mod status;
mod tokens;

pub use plan::describe_plan;

use std::sync::Arc;

use axum::middleware::from_fn_with_state;
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use serde::Serialize;
use tower_http::compression::predicate::{DefaultPredicate, Predicate, SizeAbove};
use tower_http::compression::{CompressionLayer, CompressionLevel};
use trackmesh_director_core::{DirectorState, SessionId};
use trackmesh_protocol::api::Problem;
use trackmesh_protocol::http::{add_openapi_route, add_problem_responses};
use trackmesh_protocol::keys::SecretHash;
use trackmesh_support::PermitPool;
use trackmesh_support::tls::KeyPin;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::console_origins::ConsoleOrigins;
use crate::consensus::{Consensus, ConsensusError};
use crate::driver::Driver;
use crate::session_permits::SessionPermits;

/// Exceeds every response that contains a secret.
const MIN_COMPRESSED_BYTES: u64 = 8192;

#[derive(OpenApi)]
#[openapi(
    info(title = "trackmesh director API", description = "Manages sessions, manifests and edits."),
    components(schemas(Problem)),
    security(("bearer" = []))
)]
struct ApiDescription;

#[derive(Clone)]
struct ApiState {
    consensus: Consensus<DirectorState>,
    driver: Driver,
    /// The token from `trackmesh director init`, which is not in the replicated state.
    administrator_token_hash: SecretHash,
    key_pin: KeyPin,
    console_origins: ConsoleOrigins,
    /// The open event feeds, by token.
    feed_permits: PermitPool<[u8; 32]>,
    view_permits: Arc<SessionPermits>,
    metrics: Arc<metrics::RequestMetrics>,
}

impl ApiState {
    /// Builds and encodes a view that grows with `session`, off the runtime that serves all sessions.
    async fn render_view<T: Serialize>(
        &self,
        session: SessionId,
        build_view: impl FnOnce() -> T + Send + 'static,
    ) -> Result<Response, Problem> {
        let permit = self.view_permits.acquire_permit(session).await;
        let rendering = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            Json(build_view()).into_response()
        });
        Ok(rendering.await.map_err(ConsensusError::from_rejection)?)
    }
}

/// Returns the routes of the crew API and of the hosts' control connection.
pub fn create_router(
    consensus: Consensus<DirectorState>,
    driver: Driver,
    administrator_token_hash: SecretHash,
    key_pin: KeyPin,
    configured_origins: &[String],
) -> Router {
    let console_origins = ConsoleOrigins {
        consensus: consensus.clone(),
        configured_origins: configured_origins.into(),
    };
    let state = ApiState {
        consensus,
        driver,
        administrator_token_hash,
        key_pin,
        console_origins: console_origins.clone(),
        feed_permits: PermitPool::new(events::MAX_FEEDS),
        view_permits: Arc::default(),
        metrics: Arc::default(),
    };
    let (router, mut description) = OpenApiRouter::with_openapi(ApiDescription::openapi())
        .routes(routes!(sessions::create_session, sessions::list_sessions))
        .routes(routes!(sessions::get_session, sessions::end_session))
        .routes(routes!(invitations::create_invitation))
        .routes(routes!(invitations::revoke_invitation))
        .routes(routes!(tokens::create_token, tokens::list_tokens))
        .routes(routes!(tokens::revoke_token))
        .routes(routes!(relays::create_relay, relays::list_relays))
        .routes(routes!(relays::revoke_relay))
        .routes(routes!(relays::submit_heartbeat))
        .routes(routes!(restore::get_restore_status))
        .routes(routes!(restore::confirm_restore))
        .routes(routes!(manifest::get_manifest))
        .routes(routes!(manifest::submit_change))
        .routes(routes!(manifest::take_scene))
        .routes(routes!(manifest::get_history))
        .routes(routes!(edits::submit_edit, edits::list_edits))
        .routes(routes!(edits::get_edit))
        .routes(routes!(edits::confirm_stopped))
        .routes(routes!(plan::get_plan))
        .routes(routes!(status::get_status))
        .routes(routes!(incidents::list_incidents))
        .routes(routes!(incidents::list_recordings))
        .routes(routes!(events::watch_events))
        .routes(routes!(replica::get_clock))
        .routes(routes!(replica::get_replica_status))
        .routes(routes!(replica::get_health))
        .routes(routes!(replica::get_readiness))
        .routes(routes!(replica::answer_ping))
        .routes(routes!(metrics::get_metrics))
        .route_layer(from_fn_with_state(
            (state.clone(), memory::MemoryBudget::default()),
            memory::meter_bodies,
        ))
        .route_layer(from_fn_with_state(state.metrics.clone(), metrics::record_request))
        .route_layer(
            (CompressionLayer::new().quality(CompressionLevel::Fastest))
                .compress_when(DefaultPredicate::new().and(SizeAbove::new(MIN_COMPRESSED_BYTES))),
        )
        .split_for_parts();
    problem::describe_problem_responses(&mut description);
    let paths = Arc::new(description.paths.clone());
    let router = router.route_layer(from_fn_with_state(paths, query::refuse_undeclared_query));
    let control_router = state.driver.create_control_router();
    let router = add_openapi_route(router, description).with_state(state);
    let host_router = control_router.merge(crate::stun_server::create_router());
    let cors_layer = console_origins.clone().create_cors_layer();
    let pages = trackmesh_web::create_console_router(move || console_origins.list_origins());
    add_problem_responses(router.merge(host_router).merge(pages)).layer(cors_layer)
}
