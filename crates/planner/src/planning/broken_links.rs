//! Moves edges away from links that are broken although both of their hosts are up.

use trackmesh_protocol::manifest::TrackKind;

use super::draft::{Draft, StreamIndex};
use super::network::HostIndex;
use super::placement::{Constraints, Guarantee};
use super::tree::Node;

impl Draft<'_> {
    /// Moves only the edges on or below broken links.
    pub fn avoid_broken_links(&mut self, stream: StreamIndex) {
        let list_interrupted_hosts = |draft: &Self| {
            let tree = &draft.streams[stream].tree;
            tree.select_hosts(|node| tree.get_path(node.host).is_interrupted)
        };
        let interrupted_count = list_interrupted_hosts(self).len();
        self.replace_broken_edges(stream, self.streams[stream].tree.select_hosts(|_| true));
        // The only host that reaches both sides of a cut may have been repaired after its new children.
        let remaining_hosts = list_interrupted_hosts(self);
        if remaining_hosts.len() < interrupted_count {
            self.replace_broken_edges(stream, remaining_hosts);
        }
    }

    fn replace_broken_edges(&mut self, stream: StreamIndex, hosts: Vec<HostIndex>) {
        for host in hosts {
            let tree = &self.streams[stream].tree;
            let Some(node @ Node { parent, backup, .. }) = tree.find_node(host) else { continue };
            let is_broken = |supplier| tree.is_supply_broken(&self.network, host, supplier);
            if parent.is_some_and(is_broken) {
                self.replace_broken_parent(stream, node);
            } else if backup.is_some_and(is_broken) {
                let constraints = Constraints { required_parent: parent, ..Constraints::PROTECTED };
                self.reattach_using_relays(stream, host, constraints);
            }
        }
    }

    /// Moves the subscribers that `stream` cannot reach to another rendition, the nearest lower one
    /// first. All hosts that reach both ends of a cut may subscribe to those.
    pub fn switch_interrupted_subscribers(&mut self, stream: StreamIndex) {
        let tree = &self.streams[stream].tree;
        let hosts =
            tree.select_hosts(|node| node.is_subscriber && tree.get_path(node.host).is_interrupted);
        for host in hosts.into_iter().rev() {
            let state = &self.streams[stream];
            let request = self.create_request(self.find_renditions(state.id.track), host);
            let is_interrupted =
                state.tree.find_index(host).is_some() && state.tree.get_path(host).is_interrupted;
            let Some(request) = request.filter(|_| is_interrupted) else { continue };
            let others =
                (stream + 1..request.renditions.end).chain((request.best_stream..stream).rev());
            let node = Node::new_detached(host, true, false);
            let insert = |draft: &mut Self, other| {
                [Guarantee::Protected, Guarantee::Unprotected]
                    .into_iter()
                    .any(|guarantee| draft.insert_leaf(other, node, guarantee))
            };
            if others.into_iter().any(|other| insert(self, other)) {
                self.remove_hosts(stream, &[host]);
                // Admission finds a rendition for each child that this tree cannot keep.
                self.reattach_orphans(stream, &Guarantee::ALL, None);
            }
        }
    }

    /// A node that its backup supplies moves only to a protected alternative. Any other takes the
    /// best parent that fits, or is reported as shed.
    fn replace_broken_parent(&mut self, stream: StreamIndex, node: Node) {
        let is_interrupted = self.streams[stream].tree.get_path(node.host).is_interrupted;
        let working_backup = node.backup.filter(|_| !is_interrupted);
        let reattach = |draft: &mut Self, guarantee| {
            let constraints = Constraints { guarantee, ..Constraints::excluding(node.parent) };
            draft.reattach_using_relays(stream, node.host, constraints)
        };
        let is_supplied = reattach(self, Guarantee::Protected)
            || working_backup.is_some_and(|backup| {
                self.streams[stream].is_supplied_by_handover(&self.network, &node)
                    || self.charge_lease(stream, backup)
            })
            || reattach(self, Guarantee::Unprotected)
            || reattach(self, Guarantee::UsingReserve)
            || self.reinsert_subscriber(stream, node);
        if !is_supplied && working_backup.is_some() {
            self.replace_node(stream, Node { backup: None, ..node });
        }
    }

    /// Removes `node` and adds it again as a leaf. Its new supplier can then be a former child, and can
    /// take the copy that the broken edge held.
    fn reinsert_subscriber(&mut self, stream: StreamIndex, node: Node) -> bool {
        node.is_subscriber
            && self.run_transaction(|draft| {
                draft.remove_hosts(stream, &[node.host]);
                draft.reattach_orphans(stream, &Guarantee::ALL, None).is_empty()
                    && (Guarantee::ALL.into_iter())
                        .any(|guarantee| draft.insert_leaf(stream, node.to_detached(), guarantee))
            })
    }

    /// Subtracts a copy that `backup` already sends from its capacity, or returns false if the host
    /// declines it. Its reserve covers one failed parent, but a broken link can affect two.
    fn charge_lease(&mut self, stream: StreamIndex, backup: HostIndex) -> bool {
        let (state, host) = (&self.streams[stream], &mut self.network.hosts[backup]);
        let copy_bps = state.usage.copy_bps;
        let is_admitted = state.kind == TrackKind::Audio
            || self.ledger.settled.get_load_bps(backup) + copy_bps <= host.lease_limit_bps;
        if is_admitted {
            host.lease_limit_bps -= copy_bps;
            host.budget_bps -= copy_bps;
        }
        is_admitted
    }
}
