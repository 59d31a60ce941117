//! One replica on one TCP port, which serves both the other replicas and the application.
//!
//! Raft and the replica connections have their own thread, so that no number of client tasks
//! delays a heartbeat.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use trackmesh_support::{HttpServer, bind_tcp_listener};

use crate::consensus::connection::{ConnectionPool, GroupKey, create_replica_router};
use crate::consensus::storage::Disk;
use crate::consensus::{Consensus, Member, ReplicaConfig, ReplicaMessage, ReplicatedState};
use crate::group::{GroupFile, parse_replica_address};
use crate::platform::Platform;
use crate::runtime_thread::RuntimeThread;

/// How long requests in progress may take at shutdown. Event feeds never end by themselves.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(500);
/// Frees the response of a client that has stopped reading.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const SUCCESSOR_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct ServerConfig {
    pub group: GroupFile,
    pub data_directory: PathBuf,
    pub listen_address: SocketAddr,
    /// Where the other replicas reach this one; by default `listen_address`.
    pub advertised_address: Option<String>,
    pub platform: &'static dyn Platform,
}

pub struct ReplicaServer<S: ReplicatedState> {
    pub consensus: Consensus<S>,
    listener: TcpListener,
    http_server: HttpServer,
    key: GroupKey,
    transport: Arc<ConnectionPool>,
    restored_at_us: i64,
    consensus_thread: RuntimeThread,
}

impl<S: ReplicatedState> ReplicaServer<S> {
    /// Binds the port and loads the data directory.
    pub fn open(config: &ServerConfig) -> anyhow::Result<(Self, mpsc::Receiver<ReplicaMessage>)> {
        let ServerConfig { group, data_directory, listen_address, advertised_address, platform } =
            config;
        let address = match advertised_address {
            Some(address) => parse_replica_address(address)?,
            None => parse_replica_address(&listen_address.to_string())
                .with_context(|| format!("--listen {listen_address} requires --advertise"))?,
        };
        let listener = bind_tcp_listener(*listen_address)?;
        let mut http_server = HttpServer::new(Some(group.tls.create_server_config()?))?;
        http_server.write_timeout = Some(WRITE_TIMEOUT);
        let disk = Disk::open_on_platform(data_directory, *platform)?;
        let key = GroupKey::new(group);
        let consensus_thread = RuntimeThread::start("consensus")?;
        let context = consensus_thread.handle.enter();
        let transport = Arc::new(ConnectionPool::new(key.clone(), group.tls.compute_pin()?));
        let replica = ReplicaConfig {
            token_hash: group.administrator_token_hash().0,
            ..ReplicaConfig::new(group.group_id.clone(), address, group.replicas.clone())
        };
        let (consensus, messages) = Consensus::open(replica, disk, transport.clone())
            .with_context(|| format!("cannot load data_directory={data_directory:?}"))?;
        tracing::info!(replica_id = %consensus.replica_id(), %listen_address, "the replica is listening");
        drop(context);
        let restored_at_us = group.restored_at_us;
        Ok((
            Self {
                consensus,
                listener,
                http_server,
                key,
                transport,
                restored_at_us,
                consensus_thread,
            },
            messages,
        ))
    }

    /// Serves the other replicas and `application` until `shutdown` completes or storage fails.
    pub async fn serve(
        self,
        application: Router,
        shutdown: impl Future<Output = ()>,
    ) -> anyhow::Result<()> {
        let Self {
            consensus,
            listener,
            http_server,
            key,
            transport,
            restored_at_us,
            consensus_thread,
        } = self;
        let runtime = &consensus_thread.handle;
        let router = application.merge(create_replica_router(
            consensus.clone(),
            key.clone(),
            restored_at_us,
            runtime.clone(),
        ));
        let stop_replica = CancellationToken::new();
        let mut replica = runtime.spawn(run_replica(consensus.clone(), stop_replica.clone()));
        let stop_accepting = CancellationToken::new();
        let http_server = http_server.serve(listener, router, stop_accepting.clone());
        let drain = async {
            shutdown.await;
            consensus.transfer_leadership().await;
            stop_accepting.cancel();
            tokio::time::sleep(DRAIN_TIMEOUT).await;
        };
        let result = tokio::select! {
            result = &mut replica => return result?,
            error = wait_for_successor(&consensus, &transport, &key, restored_at_us) => Err(error),
            () = http_server => Ok(()),
            () = drain => Ok(()),
        };
        stop_replica.cancel();
        replica.await?.and(result)
    }
}

/// Returns once a later restore has formed a group at a voter's address. Both groups would accept
/// the same hosts and tokens. A restore at other addresses, as in a drill, stops nothing.
async fn wait_for_successor<S: ReplicatedState>(
    consensus: &Consensus<S>,
    transport: &ConnectionPool,
    key: &GroupKey,
    restored_at_us: i64,
) -> anyhow::Error {
    loop {
        tokio::time::sleep(SUCCESSOR_POLL_INTERVAL).await;
        let membership = consensus.get_committed_membership();
        if membership.log_id().is_some() {
            key.announce_restore_time(restored_at_us);
        }
        // A sole voter connects to nobody, so it learns of a successor when that connects to it.
        if membership.voter_ids().count() == 1 && key.get_peer_restore_time() > restored_at_us {
            return anyhow::anyhow!(
                "a restore has replaced this group of one, and has this address. Start this replica \
                 with the new group file and an empty data directory"
            );
        }
        let is_successor = |member: &Member| {
            member.is_voter && transport.get_restore_time(&member.address) > Some(restored_at_us)
        };
        let find_successor = || consensus.get_status().members.into_iter().find(is_successor);
        // A replica that lags may list a retired machine. Without a majority it serves nothing.
        if find_successor().is_some()
            && consensus.read_linearizable(|_| ()).await.is_ok()
            && let Some(member) = find_successor()
        {
            // The address may have served a drill before it became a voter's.
            transport.refresh_restore_time(&member.address).await;
            if !is_successor(&member) {
                continue;
            }
            return anyhow::anyhow!(
                "a restore has replaced this group: replica={} belongs to the new one. Start this \
                 replica with the new group file and an empty data directory",
                member.address
            );
        }
    }
}

async fn run_replica<S: ReplicatedState>(
    consensus: Consensus<S>,
    stop: CancellationToken,
) -> anyhow::Result<()> {
    let result = tokio::select! {
        result = consensus.run() => result.map(drop).context("the replica stopped"),
        () = stop.cancelled() => Ok(()),
    };
    consensus.shut_down().await;
    result
}
