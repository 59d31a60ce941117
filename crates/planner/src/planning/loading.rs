//! Converts the committed plan into a draft.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_protocol::ids::{HostId, StreamId};
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::route::{Route, estimate_wire_bitrate_bps};

use super::draft::{Draft, Stream};
use super::handover::Handovers;
use super::ledger::StreamUsage;
use super::network::{Network, clamp_bitrate};
use super::tree::{Node, Tree};
use crate::PlanInput;
use crate::weak_publishers::list_weak_publishers;

impl<'a> Draft<'a> {
    pub fn load_plan(input: &PlanInput<'a>) -> Self {
        let renditions = input.manifest.tracks.keys().flat_map(|id| input.list_renditions(*id));
        let bitrates_bps = BTreeMap::from_iter(renditions);
        let mut ids = Vec::from_iter(input.plan.streams.keys().chain(bitrates_bps.keys()).copied());
        ids.sort_by_cached_key(|id| (id.track, !bitrates_bps.contains_key(id), id.rendition));
        ids.dedup();
        let mut draft = Self::new(input);
        let weak_publishers = list_weak_publishers(input);
        for id in ids {
            let stream = draft.create_stream(id, bitrates_bps.get(&id).copied());
            draft.add_stream(stream, &weak_publishers);
        }
        draft.assess_demand();
        draft.assess_surpluses();
        draft.assess_own_renditions();
        draft
    }

    /// `bitrate_bps` is `None` unless `id` is a usable rendition.
    fn create_stream(&self, id: StreamId, bitrate_bps: Option<u64>) -> Stream<'a> {
        let PlanInput { manifest, plan, retirable, .. } = self.input;
        let network = &self.network;
        let track = bitrate_bps.map(|_| &manifest.tracks[&id.track]);
        let routes = plan.streams.get(&id);
        let current = routes.map(|routes| &*routes.current);
        let committed_nodes = current.map_or(Vec::new(), |route| convert_route(network, route));
        let is_in_transition = routes.is_some_and(|routes| {
            routes.previous.iter().any(|route| !retirable.contains(&route.id))
        });
        let (track_name, kind, bitrate_bps) = match track.zip(bitrate_bps) {
            Some((track, bitrate_bps)) => (&track.name, track.kind, bitrate_bps),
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
            detached_monitors: Vec::new(),
            is_in_transition,
            tree: Tree::new(network.hosts.len()),
            usage: StreamUsage::new(network.hosts.len(), kind, copy_bps),
        }
    }

    fn add_stream(&mut self, mut stream: Stream<'a>, weak_publishers: &BTreeSet<HostId>) {
        let publisher = stream.track.and_then(|track| self.network.find_host(track.publisher));
        let mut nodes =
            Vec::from_iter(publisher.map(|host| Node::new_detached(host, false, false)));
        stream.usage.publisher = publisher;
        stream.usage.handovers = publisher
            .filter(|host| {
                stream.kind == TrackKind::Video
                    && weak_publishers.contains(&self.network.hosts[*host].id)
            })
            .map(|_| Handovers::new());
        if let Some(routes) = stream.routes {
            let previous = routes.previous.iter();
            let unretired = previous.filter(|route| !self.input.retirable.contains(&route.id));
            for route in unretired.chain([&routes.current]) {
                let (nodes, copy_bps) =
                    (convert_route(&self.network, route), route.wire_bitrate_bps());
                self.ledger.add_retiring_route(&mut stream.usage, &nodes, clamp_bitrate(copy_bps));
            }
            // After a bitrate increase, all subscribers pass admission again.
            if stream.bitrate_bps <= routes.current.bitrate_bps {
                nodes.clone_from(&stream.committed_nodes);
            }
        }
        for node in &mut nodes {
            let id = self.network.hosts[node.host].id;
            node.is_subscriber &= stream.track.is_some_and(|t| t.subscriptions.contains_key(&id))
                && self.downlink_limits.permits_stream(stream.id, id);
        }
        self.streams.push(stream);
        self.set_nodes(self.streams.len() - 1, &nodes);
    }
}

/// Returns the planned nodes of `route` after local repair around the hosts that are down.
pub fn convert_route(network: &Network, route: &Route) -> Vec<Node> {
    let planned_nodes = route.get_planned_nodes();
    let hosts: Vec<_> = planned_nodes.iter().map(|node| network.find_host(node.host)).collect();
    if hosts[0].is_none() {
        return Vec::new();
    }
    let find_host = |index: Option<u8>| hosts[usize::from(index?)];
    let mut nodes = Vec::with_capacity(hosts.len());
    nodes.extend(planned_nodes.iter().zip(&hosts).filter_map(|(node, host)| {
        let (parent, backup) = match (find_host(node.parent), find_host(node.backup)) {
            (None, backup) => (backup, None),
            suppliers => suppliers,
        };
        Some(Node { parent, backup, ..Node::new_detached((*host)?, node.subscriber, false) })
    }));
    nodes
}
