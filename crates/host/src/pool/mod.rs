//! A machine of the relay pool: one process that is a relay node in many sessions.
//!
//! It stores nothing but the list of replicas. Its heartbeats fetch its sessions, and while no
//! director answers, it continues to serve those that it has.

mod machine;
mod shares;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{bail, ensure};
use tokio::time::{MissedTickBehavior, interval};
use trackmesh_client::{ClientError, DirectorClient};
use trackmesh_protocol::api::RelayHeartbeat;
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::limits::POOL_UPLINK_RANGE_BPS;
use trackmesh_protocol::validation::validate_range;
use trackmesh_support::WarningThrottle;

use self::machine::PoolMachine;
use crate::KnownReplicas;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct PoolOptions {
    /// See [`Invitation::for_pool_machine`].
    pub credential: Invitation,
    /// The UDP and TCP address of all sessions.
    pub listen_address: SocketAddr,
    /// May be empty if `listen_address` has a specific IP address.
    pub advertised_addresses: Vec<SocketAddr>,
    /// For all sessions together.
    pub uplink_limit_bps: u64,
    /// See [`crate::HostOptions::replica_file`].
    pub replica_file: Option<PathBuf>,
}

/// Serves sessions until `shutdown` completes, then hands over its children in each. Fails if the
/// credential is revoked, or another process uses it.
pub async fn run_pool_machine(
    options: PoolOptions,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let Invitation { session, host, .. } = &options.credential;
    ensure!(
        options.credential.is_for_pool_machine(),
        "the credential is the invitation of host={host:?} to session={session:?}; \
         run `trackmesh relay create`"
    );
    validate_range("uplink_limit_bps", options.uplink_limit_bps, POOL_UPLINK_RANGE_BPS)?;
    let replicas = KnownReplicas::open(&options.credential, options.replica_file.clone())?;
    let mut machine = PoolMachine::bind(&options, replicas.clone())?;
    tracing::info!(name = host, addresses = ?machine.addresses, "pool relay started");
    let result = tokio::select! {
        result = follow_assignments(&options, &replicas, &mut machine) => result,
        () = shutdown => Ok(()),
    };
    machine.leave_sessions().await;
    result
}

async fn follow_assignments(
    options: &PoolOptions,
    replicas: &KnownReplicas,
    machine: &mut PoolMachine,
) -> anyhow::Result<()> {
    let (address, uplink_limit_bps) = (machine.addresses[0], options.uplink_limit_bps);
    let heartbeat = RelayHeartbeat { address, uplink_limit_bps };
    let (mut timer, mut warnings) = (interval(HEARTBEAT_INTERVAL), WarningThrottle::default());
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let urls = replicas.list_eligible_urls();
        let client = DirectorClient::new(&urls, options.credential.secret.clone())?
            .with_timeout(HEARTBEAT_TIMEOUT);
        while replicas.list_eligible_urls() == urls {
            timer.tick().await;
            machine.remove_stopped_hosts()?;
            let result = client.submit_heartbeat(&heartbeat).await;
            if matches!(result, Err(ClientError::Timeout { .. })) {
                probe_retired_replicas(options, replicas).await;
            }
            match result {
                Ok(response) => {
                    replicas.record_answer(false);
                    response.replicas.into_iter().for_each(|list| replicas.set_list(list));
                    machine.apply_assignments(response.assignments).await;
                }
                Err(ClientError::Problem(problem)) if problem.status == 401 => {
                    bail!(
                        "the credential of relay={:?} is unknown or revoked",
                        options.credential.host
                    )
                }
                Err(error) if warnings.admit_warning() => {
                    tracing::warn!(%error, "a heartbeat failed; the current sessions continue");
                }
                Err(_) => {}
            }
        }
    }
}

/// A refusal also shows that a replica answers.
async fn probe_retired_replicas(options: &PoolOptions, replicas: &KnownReplicas) {
    let secret = options.credential.secret.clone();
    if let Ok(client) = DirectorClient::new(replicas.list_retired_urls(), secret)
        && let Ok(_) | Err(ClientError::Problem(_)) =
            client.with_timeout(HEARTBEAT_TIMEOUT).get_clock().await
    {
        replicas.record_answer(true);
    }
}
