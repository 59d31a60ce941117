//! Converts the committed plan into a draft.

use trackmesh_protocol::ids::StreamId;
use trackmesh_protocol::manifest::Track;
use trackmesh_protocol::route::{Route, estimate_wire_bitrate_bps};

use super::draft::{Draft, Stream};
use super::ledger::StreamUsage;
use super::network::{HostIndex, Network, clamp_bitrate};
use super::tree::{Node, Tree};
use crate::PlanInput;

impl<'a> Draft<'a> {
    pub fn load_plan(input: &PlanInput<'a>) -> Self {
        let draft = Self::load_streams(input, &[]);
        let overloaded_hosts = draft.list_overloaded_hosts();
        if overloaded_hosts.is_empty() {
            draft
        } else {
            Self::load_streams(input, &overloaded_hosts)
        }
    }

    /// A stream with a parent in `overloaded_hosts` is never append-only.
    fn load_streams(input: &PlanInput<'a>, overloaded_hosts: &[HostIndex]) -> Self {
        let mut ids: Vec<_> = input.plan.streams.keys().copied().collect();
        for (id, track) in &input.manifest.tracks {
            let renditions = 0..=track.renditions.len() as u8;
            ids.extend(renditions.map(|rendition| StreamId { track: *id, rendition }));
        }
        ids.sort();
        ids.dedup();
        let mut draft = Self::new(input);
        for id in ids {
            let stream = draft.create_stream(id, overloaded_hosts);
            draft.add_stream(stream);
        }
        draft
    }

    fn create_stream(&self, id: StreamId, overloaded_hosts: &[HostIndex]) -> Stream<'a> {
        let PlanInput { manifest, plan, retirable, .. } = self.input;
        let network = &self.network;
        let track = (manifest.tracks.get(&id.track))
            .filter(|track| usize::from(id.rendition) <= track.renditions.len());
        let routes = plan.streams.get(&id);
        let current = routes.map(|routes| &*routes.current);
        let committed_nodes = current.map_or(Vec::new(), |route| convert_route(network, route));
        let is_append_only = routes.is_some_and(|routes| {
            routes.previous.is_some()
                && !retirable.contains(&id)
                && committed_nodes.len() == routes.current.nodes.len()
                && committed_nodes.iter().all(|node| {
                    has_permitted_parent(network, node)
                        && node.parent.is_none_or(|parent| !overloaded_hosts.contains(&parent))
                })
        });
        let (track_name, kind, bitrate_bps) = match track.filter(|_| !is_append_only) {
            Some(track) => (&track.name, track.kind, get_bitrate_bps(track, id.rendition)),
            None => {
                let route = current.expect("stream must be in the manifest or the plan");
                (&route.track_name, route.kind, route.bitrate_bps)
            }
        };
        let copy_bps = clamp_bitrate(estimate_wire_bitrate_bps(kind, bitrate_bps));
        Stream {
            id,
            track,
            routes,
            track_name,
            kind,
            bitrate_bps,
            committed_nodes,
            is_append_only,
            tree: Tree::new(network.hosts.len()),
            usage: StreamUsage::new(network.hosts.len(), copy_bps),
        }
    }

    fn add_stream(&mut self, mut stream: Stream<'a>) {
        let publisher = stream.track.and_then(|track| self.network.find_host(track.publisher));
        let mut nodes =
            Vec::from_iter(publisher.map(|host| Node::new_detached(host, false, false)));
        if let Some(routes) = stream.routes {
            let is_retirable = self.input.retirable.contains(&stream.id);
            let previous = routes.previous.as_ref().filter(|_| !is_retirable);
            let previous_nodes = previous.map(|route| convert_route(&self.network, route));
            let copy_bps = clamp_bitrate(previous.unwrap_or(&routes.current).wire_bitrate_bps());
            for node in previous_nodes.as_ref().unwrap_or(&stream.committed_nodes) {
                self.ledger.add_retiring_node(&mut stream.usage, node, copy_bps);
            }
            // After a bitrate increase, all subscribers pass admission again.
            if stream.bitrate_bps <= routes.current.bitrate_bps {
                nodes.clone_from(&stream.committed_nodes);
            }
        }
        for node in &mut nodes {
            let id = self.network.hosts[node.host].id;
            node.is_subscriber &= stream.track.is_some_and(|t| t.subscriptions.contains_key(&id));
        }
        self.streams.push(stream);
        self.set_nodes(self.streams.len() - 1, &nodes);
    }
}

fn get_bitrate_bps(track: &Track, rendition: u8) -> u64 {
    match rendition.checked_sub(1) {
        Some(index) => track.renditions[usize::from(index)].bitrate_bps,
        None => track.bitrate_bps,
    }
}

pub fn has_permitted_parent(network: &Network, node: &Node) -> bool {
    node.parent.is_none_or(|parent| network.get_link(node.host, parent).is_permitted)
}

/// Returns the nodes of `route` after local repair around the hosts that are down.
fn convert_route(network: &Network, route: &Route) -> Vec<Node> {
    let hosts: Vec<_> = route.nodes.iter().map(|node| network.find_host(node.host)).collect();
    if hosts[0].is_none() {
        return Vec::new();
    }
    let find_host = |index: Option<u8>| hosts[usize::from(index?)];
    let mut nodes = Vec::with_capacity(hosts.len());
    nodes.extend(route.nodes.iter().zip(&hosts).filter_map(|(node, host)| {
        let (parent, backup) = match (find_host(node.parent), find_host(node.backup)) {
            (None, backup) => (backup, None),
            suppliers => suppliers,
        };
        Some(Node { parent, backup, ..Node::new_detached((*host)?, node.subscriber, false) })
    }));
    nodes
}
