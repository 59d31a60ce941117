//! The origins at which browsers reach the replicas, so that a console can outlive its own.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderName, Method, header};
use tower_http::cors::{AllowOrigin, CorsLayer};
use trackmesh_director_core::DirectorState;
use trackmesh_protocol::api::IDEMPOTENCY_KEY_HEADER;

use crate::consensus::Consensus;

const PREFLIGHT_LIFETIME: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub(super) struct ConsoleOrigins {
    pub consensus: Consensus<DirectorState>,
    /// The group file's `console_origins`.
    pub configured_origins: Arc<[String]>,
}

impl ConsoleOrigins {
    /// Returns the configured origins or, without any, those of the members' addresses.
    pub fn list_origins(&self) -> Vec<String> {
        if !self.configured_origins.is_empty() {
            return self.configured_origins.to_vec();
        }
        let members = self.consensus.get_status().members;
        members.iter().flat_map(|member| derive_origins(&member.address)).collect()
    }

    /// Lets only the pages of these origins read responses. Every request still needs its token.
    pub fn create_cors_layer(self) -> CorsLayer {
        let idempotency_key = HeaderName::from_static(IDEMPOTENCY_KEY_HEADER);
        CorsLayer::new()
            .allow_origin(AllowOrigin::predicate(move |origin, _| {
                self.list_origins().iter().any(|named_origin| origin == named_origin)
            }))
            .allow_methods([Method::GET, Method::POST])
            .allow_headers([header::AUTHORIZATION, header::CONTENT_TYPE, idempotency_key])
            .max_age(PREFLIGHT_LIFETIME)
    }
}

/// A replica serves plain HTTP on loopback, where a browser may also call it `localhost`.
fn derive_origins(address: &str) -> Vec<String> {
    let urls = match address.parse::<SocketAddr>() {
        Ok(socket) if socket.ip().is_loopback() => {
            let is_localhost = address.starts_with("127.0.0.1:");
            let alias = is_localhost.then(|| format!("http://localhost:{}", socket.port()));
            [format!("http://{address}")].into_iter().chain(alias).collect()
        }
        _ if address.starts_with("localhost:") => vec![format!("http://{address}")],
        _ => vec![format!("https://{address}")],
    };
    urls.iter().filter_map(|url| crate::group::parse_console_origin(url).ok()).collect()
}
