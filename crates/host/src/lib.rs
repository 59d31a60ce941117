//! Host daemon: sockets, local API, ingest and output.
//!
//! One task owns the host's state machine and its UDP socket. Everything else, the local API
//! included, reaches it through a [`HostHandle`]. Many hosts can share a runtime.

pub mod api;
mod backlog;
mod batching;
mod busy_time;
mod clock;
pub mod director_link;
mod driver;
mod exit_record;
mod frame_reader;
mod handle;
mod incidents;
mod ingest;
pub mod instance_lock;
mod known_replicas;
mod media_status;
pub mod network;
mod output;
mod pool;
mod publisher;
mod recorder;
mod socket;
mod stage;
mod trace;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use tokio_util::task::AbortOnDropHandle;
use trackmesh_host_core::HostConfig;
use trackmesh_protocol::control::{InstanceId, Rejection};
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::keys::PrivateKey;
use trackmesh_protocol::validation::validate_range;

pub use clock::ClockSkew;
pub use frame_reader::FrameReader;
pub use handle::{EditsInForce, HostError, HostHandle};
pub use ingest::{IngestAddress, IngestListener, close_orphaned_whip_connections};
pub use known_replicas::KnownReplicas;
pub use pool::{PoolOptions, run_pool_machine};
pub use publisher::Publisher;
pub use recorder::RecorderTask;
pub use stage::StageCommand;
pub use trace::TraceRecord;

use clock::Clock;
use director_link::DirectorLink;
use driver::Driver;
use exit_record::ExitRecord;
pub use instance_lock::{Instance, InstanceLock};
use network::{Discovery, resolve_static_addresses};
use socket::MediaSocket;
use trace::TraceWriter;

/// The longest that a host waits for its handover before it exits.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_UPLINK_LIMIT_BPS: u64 = 100_000;
const MAX_UPLINK_LIMIT_BPS: u64 = 100_000_000_000;

#[derive(Clone, Debug)]
pub struct HostOptions {
    pub invitation: Invitation,
    pub private_key: PrivateKey,
    /// From an [`InstanceLock`] that this process holds, if it has one.
    pub instance: Option<Instance>,
    /// The UDP address to bind. `[::]` also accepts IPv4.
    pub listen_address: SocketAddr,
    /// The UDP addresses at which peers reach this host. If empty, they are discovered, unless
    /// `listen_address` is on loopback.
    pub advertised_addresses: Vec<SocketAddr>,
    /// Without it, probes find the capacity of the uplink.
    pub uplink_limit_bps: Option<u64>,
    /// The file to which the host appends a [`TraceRecord`] per line.
    pub trace_file: Option<PathBuf>,
    /// Runs the media stage, as `trackmesh stage` does. Without it, edited H.264 is withheld.
    pub stage_command: Option<StageCommand>,
    /// Where WHIP connections leave what [`close_orphaned_whip_connections`] needs after a crash.
    pub whip_state_directory: Option<PathBuf>,
    /// Where the verified timelines of encoders outlast a restart.
    pub timeline_file: Option<PathBuf>,
    /// Where the latest list of replicas outlasts a restart. Without it, only `invitation` counts.
    pub replica_file: Option<PathBuf>,
    /// Where the exit of this process is recorded for the next one.
    pub exit_file: Option<PathBuf>,
    /// `None` except in fault tests.
    pub clock_skew: Option<&'static dyn ClockSkew>,
}

/// A running host. Dropping it stops the host without a handover, as a crash does.
pub struct Host {
    handle: HostHandle,
    task: AbortOnDropHandle<Result<(), Rejection>>,
}

impl Host {
    /// Binds the UDP socket and starts to join the session, retrying until a director answers.
    pub async fn start(options: HostOptions) -> anyhow::Result<Self> {
        let HostOptions { invitation, private_key, listen_address, uplink_limit_bps, .. } = options;
        if let Some(limit_bps) = uplink_limit_bps {
            validate_range(
                "uplink_limit_bps",
                limit_bps,
                MIN_UPLINK_LIMIT_BPS..=MAX_UPLINK_LIMIT_BPS,
            )?;
        }
        let replicas = KnownReplicas::open(&invitation, options.replica_file)?;
        let mut socket = MediaSocket::bind(listen_address)
            .with_context(|| format!("cannot listen on UDP address {listen_address}"))?;
        let (addresses, discovery) =
            match resolve_static_addresses(options.advertised_addresses, socket.local_address)? {
                Some(addresses) => {
                    socket.enable_reply_sources();
                    (addresses, None)
                }
                None => {
                    let replicas = replicas.clone();
                    let list_urls = move || replicas.list_control_urls().urls;
                    let discovery = Discovery::start(socket.local_address, list_urls).await;
                    (discovery.list_addresses(), Some(discovery))
                }
            };
        let trace = options.trace_file.as_deref().map(TraceWriter::open).transpose()?;
        let instance = (options.instance)
            .unwrap_or(Instance { id: InstanceId(rand::random()), history: Default::default() });
        let exit_record = ExitRecord::open(options.exit_file, instance.history);
        let config = HostConfig {
            session: invitation.session,
            invitation: invitation.secret,
            private_key,
            addresses,
            uplink_limit_bps,
            instance: instance.id,
            process_history: exit_record.history.clone(),
            seed: rand::random(),
            trace: trace.is_some(),
        };
        let clock = Clock::start(options.clock_skew);
        let (driver, mut handle) = Driver::new(
            config,
            socket,
            discovery,
            DirectorLink::start(replicas),
            trace,
            clock,
            options.stage_command,
        );
        handle.timelines =
            options.timeline_file.map(ingest::TimelineStore::open).unwrap_or_default().into();
        handle.whip_state_directory = options.whip_state_directory.map(Into::into);
        tokio::spawn(publisher::announce_still_pictures(handle.clone()));
        if !listen_address.ip().is_loopback() {
            tokio::spawn(network::report_interface_bytes(handle.clone()));
        }
        tokio::spawn(incidents::review_incidents(handle.clone()));
        tokio::spawn(ingest::follow_input_confirmations(handle.clone()));
        Ok(Self { handle, task: AbortOnDropHandle::new(tokio::spawn(driver.run(exit_record))) })
    }

    pub fn handle(&self) -> &HostHandle {
        &self.handle
    }

    /// Runs until `shutdown` completes, then hands this host's children over to other hosts.
    ///
    /// Returns an error earlier if the director rejects the host.
    pub async fn run_until(mut self, shutdown: impl Future<Output = ()>) -> anyhow::Result<()> {
        let leave_timeout = async {
            shutdown.await;
            if self.handle.call(|state, now| state.core.begin_leave(now)).await.is_err() {
                tracing::debug!("the host stopped before it could leave");
            }
            tokio::time::sleep(LEAVE_TIMEOUT).await;
        };
        tokio::select! {
            result = &mut self.task => result??,
            () = leave_timeout => tracing::warn!("handover exceeded timeout={LEAVE_TIMEOUT:?}"),
        }
        Ok(())
    }
}
