//! Proxies between director replicas that can isolate a replica in both directions.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use tokio::sync::watch;

use crate::cluster::operating_system::list_tcp_ports;
use crate::emulator::{LinkCondition, TcpProxy};

const QUEUE_CAPACITY: usize = 4096;

struct Connection {
    client_port: u16,
    server_replica: usize,
    condition: watch::Sender<LinkCondition>,
}

enum Update {
    Connected(Connection),
    /// The replica's process ID identifies the connections that it opened.
    Isolated(usize, Option<u32>),
    Reconnected(usize),
}

/// Blocks the connections of isolated replicas until `updates` is closed. Needs its own thread,
/// because `list_tcp_ports` can block for over 100 ms, which would delay the run's frames.
fn apply_updates(updates: Receiver<Update>, list_tcp_ports: impl Fn(u32) -> Option<Vec<u16>>) {
    let (mut connections, mut isolated_replicas) = (Vec::new(), BTreeMap::new());
    while let Ok(first_update) = updates.recv() {
        for update in std::iter::once(first_update).chain(updates.try_iter()) {
            match update {
                Update::Connected(connection) => connections.push(connection),
                Update::Isolated(replica, pid) => _ = isolated_replicas.insert(replica, pid),
                Update::Reconnected(replica) => _ = isolated_replicas.remove(&replica),
            }
        }
        connections.retain(|connection| !connection.condition.is_closed());
        let pids = isolated_replicas.values().flatten();
        let isolated_ports: Vec<_> =
            pids.filter_map(|&pid| list_tcp_ports(pid)).flatten().collect();
        for connection in &connections {
            let blocked = isolated_replicas.contains_key(&connection.server_replica)
                || isolated_ports.contains(&connection.client_port);
            connection.condition.send_modify(|link| link.blocked = blocked);
        }
    }
}

pub(super) struct ReplicaNetwork {
    proxies: Vec<TcpProxy>,
    updates: SyncSender<Update>,
}

impl ReplicaNetwork {
    pub fn start() -> Self {
        Self::start_with_lookup(list_tcp_ports)
    }

    fn start_with_lookup(
        list_tcp_ports: impl Fn(u32) -> Option<Vec<u16>> + Send + 'static,
    ) -> Self {
        let (updates, receiver) = sync_channel(QUEUE_CAPACITY);
        std::thread::spawn(move || apply_updates(receiver, list_tcp_ports));
        Self { proxies: Vec::new(), updates }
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
                Update::Connected(Connection { client_port, server_replica, condition }),
            );
            receiver
        };
        let proxy =
            TcpProxy::start((Ipv4Addr::LOCALHOST, 0).into(), address, watch_condition, drop)?;
        let advertised_address = proxy.address;
        self.proxies.push(proxy);
        Ok(advertised_address)
    }

    pub fn isolate_replica(&self, replica: usize, pid: Option<u32>) {
        send_update(&self.updates, Update::Isolated(replica, pid));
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
