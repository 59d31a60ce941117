//! Director replica: Raft, storage and the HTTP API.

pub mod api;
pub mod backup;
pub mod consensus;
pub mod driver;
pub mod group;
pub mod operator;
pub mod platform;
pub mod runtime_thread;
pub mod server;
mod session_permits;
mod stun_server;

pub use trackmesh_director_core::DirectorState;

use crate::driver::Driver;
use crate::server::{ReplicaServer, ServerConfig};

/// Runs one director replica until `shutdown` completes or its storage fails.
pub async fn run_director(
    config: &ServerConfig,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    trackmesh_support::raise_open_file_limit();
    let (server, messages) = ReplicaServer::<DirectorState>::open(config)?;
    let _stun_server = stun_server::start_udp_server(config.listen_address)?;
    let driver = Driver::start(server.consensus.clone(), messages, config);
    let token_hash = config.group.administrator_token_hash();
    let router = api::create_router(
        server.consensus.clone(),
        driver,
        token_hash,
        config.group.tls.compute_pin()?,
        &config.group.console_origins,
    );
    server.serve(router, shutdown).await
}
