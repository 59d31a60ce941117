//! The hosts of one pool machine, one for each of its sessions, and the port that they share.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZero;

use anyhow::Context;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;
use trackmesh_host_core::HostConfig;
use trackmesh_protocol::api::RelayAssignment;
use trackmesh_protocol::control::{InstanceId, Rejection};
use trackmesh_protocol::keys::{PrivateKey, Secret, SecretHash};
use trackmesh_protocol::limits::compute_max_pool_sessions;
use trackmesh_support::bind_tcp_listener;

use super::PoolOptions;
use super::shares::{SessionDemand, divide_uplink};
use crate::clock::Clock;
use crate::director_link::DirectorLink;
use crate::driver::Driver;
use crate::exit_record::ExitRecord;
use crate::network::{TunnelRecipients, resolve_static_addresses, serve_tunnels};
use crate::socket::SharedPort;
use crate::{Host, HostHandle, KnownReplicas};

/// Receiving a datagram costs much less than forwarding its copies.
const CORES_PER_READER: usize = 4;

struct SessionHost {
    handle: HostHandle,
    /// A host that is leaving keeps its share.
    demand: SessionDemand,
    leave_request: CancellationToken,
}

pub struct PoolMachine {
    pub addresses: Vec<SocketAddr>,
    uplink_limit_bps: u64,
    replicas: KnownReplicas,
    port: SharedPort,
    tunnel_recipients: TunnelRecipients,
    _tunnel_server: AbortOnDropHandle<anyhow::Result<()>>,
    /// By the hash of the invitation.
    hosts: BTreeMap<SecretHash, SessionHost>,
    tasks: JoinSet<(SecretHash, anyhow::Result<()>)>,
}

impl PoolMachine {
    pub fn bind(options: &PoolOptions, replicas: KnownReplicas) -> anyhow::Result<Self> {
        let listener = bind_tcp_listener(options.listen_address)?;
        let address = listener.local_addr()?;
        let mut advertised_addresses = options.advertised_addresses.clone();
        if advertised_addresses.is_empty() && !address.ip().is_unspecified() {
            advertised_addresses.push(address);
        }
        let addresses =
            resolve_static_addresses(advertised_addresses, address)?.with_context(|| {
                format!("listen={address} names no IP address for hosts to reach; add --advertise")
            })?;
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let port = SharedPort::bind(address, core_count.div_ceil(CORES_PER_READER))
            .with_context(|| format!("cannot listen on UDP address {address}"))?;
        let tunnel_recipients = TunnelRecipients::default();
        let tunnel_server = tokio::spawn(serve_tunnels(listener, tunnel_recipients.clone()));
        Ok(Self {
            addresses,
            uplink_limit_bps: options.uplink_limit_bps,
            replicas,
            port,
            tunnel_recipients,
            _tunnel_server: AbortOnDropHandle::new(tunnel_server),
            hosts: BTreeMap::new(),
            tasks: JoinSet::new(),
        })
    }

    /// Joins the sessions of `assignments`, leaves all others, and divides the uplink again.
    pub async fn apply_assignments(&mut self, assignments: Vec<RelayAssignment>) {
        let mut assignments = BTreeMap::from_iter(
            assignments.into_iter().map(|it| (it.invitation.compute_hash(), it)),
        );
        for (key, host) in &mut self.hosts {
            match assignments.remove(key) {
                Some(assignment) => host.demand.load_bps = assignment.load_bps,
                None => host.leave_request.cancel(),
            }
        }
        // The directors replace a machine that does not join.
        let free_count = compute_max_pool_sessions(self.uplink_limit_bps) - self.hosts.len();
        let added = Vec::from_iter(assignments.into_values().take(free_count));
        let added_demands =
            added.iter().map(|it| SessionDemand { load_bps: it.load_bps, share_bps: 0 });
        let demands = self.hosts.values().map(|host| host.demand).chain(added_demands);
        let mut shares_bps = divide_uplink(self.uplink_limit_bps, &Vec::from_iter(demands));
        let added_shares_bps = shares_bps.split_off(self.hosts.len());
        self.apply_shares(shares_bps).await;
        for (assignment, share_bps) in added.iter().zip(added_shares_bps) {
            let span = tracing::info_span!("pool", session = assignment.session);
            if let Err(error) = span.in_scope(|| self.start_host(assignment, share_bps)) {
                tracing::warn!(session = assignment.session, %error, "cannot open a socket");
            }
        }
    }

    /// Lowers shares before it raises any, so that their sum never exceeds the limit.
    async fn apply_shares(&mut self, shares_bps: Vec<u64>) {
        let mut changes = Vec::from_iter(self.hosts.values_mut().zip(shares_bps));
        changes.retain(|(host, share_bps)| host.demand.share_bps != *share_bps);
        changes.sort_by_key(|(host, share_bps)| *share_bps > host.demand.share_bps);
        for (host, share_bps) in changes {
            host.demand.share_bps = share_bps;
            // A host that has stopped sends nothing.
            let call = host.handle.call(move |it, now| it.core.set_uplink_limit(now, share_bps));
            call.await.ok();
        }
    }

    fn start_host(&mut self, assignment: &RelayAssignment, share_bps: u64) -> std::io::Result<()> {
        let mut socket = self.port.open_socket()?;
        socket.enable_reply_sources();
        // A derived key lets a restarted process use the invitation again without a file.
        let key_material = Secret(format!("trackmesh pool key 1 {}", assignment.invitation.0));
        let config = HostConfig {
            session: assignment.session.clone(),
            invitation: assignment.invitation.clone(),
            private_key: PrivateKey(key_material.compute_hash().0),
            addresses: self.addresses.clone(),
            uplink_limit_bps: Some(share_bps),
            instance: InstanceId(rand::random()),
            process_history: Default::default(),
            seed: rand::random(),
            trace: false,
        };
        let director = DirectorLink::start(self.replicas.clone());
        let (mut driver, handle) =
            Driver::new(config, socket, None, director, None, Clock::start(None), None);
        driver.accept_shared_tunnels(&self.tunnel_recipients);
        let task = driver.run(ExitRecord::open(None, Default::default())).in_current_span();
        let host =
            Host { handle: handle.clone(), task: AbortOnDropHandle::new(tokio::spawn(task)) };
        let (key, leave_request) = (assignment.invitation.compute_hash(), CancellationToken::new());
        let exit = host.run_until(leave_request.clone().cancelled_owned());
        let task = async move {
            let result = exit.await;
            tracing::info!(
                error = result.as_ref().err().map(tracing::field::display),
                "left the session"
            );
            (key, result)
        };
        self.tasks.spawn(task.in_current_span());
        let demand = SessionDemand { load_bps: assignment.load_bps, share_bps };
        self.hosts.insert(key, SessionHost { handle, demand, leave_request });
        Ok(())
    }

    /// Forgets the hosts that have stopped, so that an assignment starts them again. Fails if
    /// another process has replaced one.
    pub fn remove_stopped_hosts(&mut self) -> anyhow::Result<()> {
        while let Some(exit) = self.tasks.try_join_next() {
            let (key, result) = exit?;
            self.hosts.remove(&key);
            if let Err(error) = result
                && let Some(Rejection::Fenced(_) | Rejection::Superseded(_)) = error.downcast_ref()
            {
                return Err(error.context("each process needs a credential of its own"));
            }
        }
        Ok(())
    }

    /// Hands over the children in all sessions.
    pub async fn leave_sessions(self) {
        self.hosts.values().for_each(|host| host.leave_request.cancel());
        self.tasks.join_all().await;
    }
}
