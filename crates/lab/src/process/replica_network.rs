//! Proxies between director replicas that can isolate a replica in both directions.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::cluster::operating_system::list_tcp_ports;
use crate::emulator::{LinkCondition, TcpProxy};

struct Connection {
    client_port: u16,
    server_replica: usize,
    condition: watch::Sender<LinkCondition>,
}

#[derive(Default)]
struct PartitionState {
    connections: Vec<Connection>,
    /// The process ID by replica index. It identifies the connections that the replica opened.
    isolated_replicas: BTreeMap<usize, Option<u32>>,
}

impl PartitionState {
    fn update_conditions(&mut self) {
        self.connections.retain(|connection| !connection.condition.is_closed());
        let pids = self.isolated_replicas.values().flatten();
        let isolated_ports: Vec<_> =
            pids.filter_map(|&pid| list_tcp_ports(pid)).flatten().collect();
        for connection in &self.connections {
            let blocked = self.isolated_replicas.contains_key(&connection.server_replica)
                || isolated_ports.contains(&connection.client_port);
            connection.condition.send_modify(|link| link.blocked = blocked);
        }
    }
}

#[derive(Default)]
pub(super) struct ReplicaNetwork {
    proxies: Vec<TcpProxy>,
    state: Arc<Mutex<PartitionState>>,
}

impl ReplicaNetwork {
    /// Returns the address that the replica advertises.
    pub fn add_replica(
        &mut self,
        server_replica: usize,
        address: SocketAddr,
    ) -> anyhow::Result<SocketAddr> {
        let state = self.state.clone();
        let watch_condition = move |client_address: SocketAddr| {
            let (condition, receiver) = watch::channel(LinkCondition::default());
            let mut state = state.lock();
            state.connections.push(Connection {
                client_port: client_address.port(),
                server_replica,
                condition,
            });
            state.update_conditions();
            receiver
        };
        let proxy = TcpProxy::start(address, watch_condition, drop)?;
        let advertised_address = proxy.address;
        self.proxies.push(proxy);
        Ok(advertised_address)
    }

    pub fn isolate_replica(&self, replica: usize, pid: Option<u32>) {
        let mut state = self.state.lock();
        state.isolated_replicas.insert(replica, pid);
        state.update_conditions();
    }

    pub fn reconnect_replica(&self, replica: usize) {
        let mut state = self.state.lock();
        state.isolated_replicas.remove(&replica);
        state.update_conditions();
    }
}
