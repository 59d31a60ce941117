//! Proxies between director replicas that delay their connections, and can isolate a replica in
//! both directions.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use tokio::sync::watch;
use trackmesh_director::runtime_thread::RuntimeThread;

use super::site_proxies::create_link;
use crate::cluster::DirectorGroup;
use crate::cluster::operating_system::list_tcp_ports;
use crate::emulator::{LinkCondition, TcpProxy};
use crate::workload::Workload;

const QUEUE_CAPACITY: usize = 4096;

struct Connection {
    client_port: u16,
    /// `None` until a lookup has found `client_port`.
    client_replica: Option<usize>,
    server_replica: usize,
    condition: watch::Sender<LinkCondition>,
}

enum Update {
    Connected(Connection),
    /// The process ID of each running replica, which identifies the connections that it opens.
    Processes(Vec<Option<u32>>),
    Isolated(usize),
    Reconnected(usize),
}

/// Sets the conditions of the connections until `updates` is closed. `links` is indexed by the
/// client's replica, then the server's. Needs its own thread, because `list_tcp_ports` can block
/// for over 100 ms, which would delay the run's frames.
fn apply_updates(
    updates: Receiver<Update>,
    links: Vec<Vec<LinkCondition>>,
    list_tcp_ports: impl Fn(&[Option<u32>]) -> Vec<Vec<u16>>,
) {
    let (mut connections, mut pids, mut isolated) = (Vec::new(), Vec::new(), BTreeSet::new());
    let has_delays = links.iter().flatten().any(|link| *link != LinkCondition::default());
    while let Ok(first_update) = updates.recv() {
        for update in std::iter::once(first_update).chain(updates.try_iter()) {
            match update {
                Update::Connected(connection) => connections.push(connection),
                Update::Processes(current_pids) => pids = current_pids,
                Update::Isolated(replica) => _ = isolated.insert(replica),
                Update::Reconnected(replica) => _ = isolated.remove(&replica),
            }
        }
        connections.retain(|connection| !connection.condition.is_closed());
        let needs_lookup = (has_delays || !isolated.is_empty())
            && connections.iter().any(|connection| connection.client_replica.is_none());
        let ports = if needs_lookup { list_tcp_ports(&pids) } else { Vec::new() };
        for Connection { client_port, client_replica, server_replica, condition } in
            &mut connections
        {
            *client_replica =
                client_replica.or(ports.iter().position(|ports| ports.contains(client_port)));
            let blocked = isolated.contains(server_replica)
                || client_replica.is_some_and(|replica| isolated.contains(&replica));
            let link = client_replica.map(|replica| links[replica][*server_replica]);
            condition.send_replace(LinkCondition { blocked, ..link.unwrap_or_default() });
        }
    }
}

pub(super) struct ReplicaNetwork {
    proxies: Vec<TcpProxy>,
    updates: SyncSender<Update>,
    /// Keeps the run's frames from delaying the proxies.
    thread: RuntimeThread,
}

impl ReplicaNetwork {
    pub fn start(workload: &Workload) -> std::io::Result<Self> {
        let (sites, get_delay_us) =
            (&workload.replica_sites, |from, to| workload.get_backbone_delay_us(from, to));
        let list_links = |client: &usize| {
            sites.iter().map(|server| create_link(*client, *server, get_delay_us)).collect()
        };
        Self::start_with_lookup(sites.iter().map(list_links).collect(), list_tcp_ports)
    }

    fn start_with_lookup(
        links: Vec<Vec<LinkCondition>>,
        list_tcp_ports: impl Fn(&[Option<u32>]) -> Vec<Vec<u16>> + Send + 'static,
    ) -> std::io::Result<Self> {
        let (updates, receiver) = sync_channel(QUEUE_CAPACITY);
        std::thread::spawn(move || apply_updates(receiver, links, list_tcp_ports));
        Ok(Self { proxies: Vec::new(), updates, thread: RuntimeThread::start("replica-proxies")? })
    }

    /// Returns the address that the replica advertises.
    pub fn add_replica(
        &mut self,
        server_replica: usize,
        address: SocketAddr,
    ) -> anyhow::Result<SocketAddr> {
        let updates = self.updates.clone();
        let watch_condition = move |client_address: SocketAddr| {
            // The connection may come from an isolated replica.
            let (condition, receiver) =
                watch::channel(LinkCondition { blocked: true, ..LinkCondition::default() });
            let client_port = client_address.port();
            send_update(
                &updates,
                Update::Connected(Connection {
                    client_port,
                    client_replica: None,
                    server_replica,
                    condition,
                }),
            );
            receiver
        };
        let _context = self.thread.handle.enter();
        let proxy =
            TcpProxy::start((Ipv4Addr::LOCALHOST, 0).into(), address, watch_condition, drop)?;
        let advertised_address = proxy.address;
        self.proxies.push(proxy);
        Ok(advertised_address)
    }

    /// Call it whenever a replica's process has started.
    pub fn identify_replicas(&self, directors: &DirectorGroup) {
        let pids = directors.replicas.iter().map(|replica| replica.node.pid());
        send_update(&self.updates, Update::Processes(pids.collect()));
    }

    pub fn isolate_replica(&self, replica: usize) {
        send_update(&self.updates, Update::Isolated(replica));
    }

    pub fn reconnect_replica(&self, replica: usize) {
        send_update(&self.updates, Update::Reconnected(replica));
    }
}

fn send_update(updates: &SyncSender<Update>, update: Update) {
    updates.send(update).expect("apply_updates runs while a sender exists");
}

#[cfg(test)]
mod tests;
