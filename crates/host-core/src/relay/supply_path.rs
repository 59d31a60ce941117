//! Tells through which hosts a subscribed track arrives.

use trackmesh_protocol::ids::{HostId, StreamId};

use super::Relay;

impl Relay {
    /// Lists this host's ancestors in the current route of `stream`, from the publisher on.
    pub fn list_suppliers(&self, stream: StreamId) -> Option<Vec<HostId>> {
        let position = self.streams.get(&stream)?.get_current_position()?;
        let find_parent = |index: &u8| position.route.get_node(*index).parent;
        let ancestors = std::iter::successors(find_parent(&position.index), find_parent);
        let mut hosts = Vec::from_iter(ancestors.map(|index| position.route.get_node(index).host));
        hosts.reverse();
        Some(hosts)
    }
}
