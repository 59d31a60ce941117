//! Finds the part of a session that working links connect. See `journal/host-liveness.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::{Host, HostRole};
use trackmesh_protocol::measurement::LinkMeasurement;
use trackmesh_protocol::time::MonotonicTime;

use super::host_tracker::{HostTracker, HostTrackers};
use crate::Session;

/// Both ends of a failed link report it within this time if the link carried media.
pub(super) const ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_millis(300);

pub(super) struct GraphNode<'a> {
    pub id: HostId,
    pub tracker: &'a HostTracker,
    definition: &'a Host,
    /// The links of the host's fresh report.
    pub links: Option<&'a BTreeMap<HostId, LinkMeasurement>>,
    /// Whether `links` is present, and has no reachable peer.
    pub reaches_no_peer: bool,
    /// Since when an up peer has reported the loss of a link that the earlier `links` have as
    /// reachable. The host may have failed, and then cannot vouch for those that failed with it.
    contradicted_since: Option<MonotonicTime>,
    is_outdated: bool,
    /// Whether the report is current, and may decide the status of other hosts.
    pub has_usable_report: bool,
}

impl GraphNode<'_> {
    pub fn may_link_to(&self, other: &Self) -> bool {
        self.id != other.id && self.definition.may_link_to(other.definition)
    }

    fn is_monitor(&self) -> bool {
        self.definition.role == HostRole::Monitor
    }

    /// Returns `None` if this end has no current knowledge of the link.
    fn get_reachability(&self, peer: &Self) -> Option<bool> {
        let is_reachable = self.links?.get(&peer.id).is_some_and(|link| link.reachable);
        let describes_incarnation = self.tracker.measured_at >= peer.tracker.tracked_since;
        (describes_incarnation && !(is_reachable && self.is_outdated)).then_some(is_reachable)
    }

    /// A link works if one end reports that and the other does not deny it.
    fn has_working_link(&self, peer: &Self) -> bool {
        let reports = [self.get_reachability(peer), peer.get_reachability(self)];
        reports.contains(&Some(true)) && !reports.contains(&Some(false)) && self.may_link_to(peer)
    }

    fn has_ever_linked(&self, peer: &Self) -> bool {
        self.links.is_some_and(|links| links.contains_key(&peer.id))
    }
}

pub(super) struct LinkGraph<'a> {
    pub nodes: Vec<GraphNode<'a>>,
    /// The hosts of the component with the most performers, and of each further component to which
    /// none of them has ever had a link. The plan reports the missing links of those.
    pub connected_hosts: BTreeSet<HostId>,
}

impl<'a> LinkGraph<'a> {
    /// Without `has_complete_view`, hosts that are down may merely have been the first to report.
    pub fn new(
        now: MonotonicTime,
        session: &'a Session,
        hosts: &'a HostTrackers,
        has_complete_view: bool,
    ) -> Self {
        let nodes = Vec::from_iter(hosts.iter().filter_map(|(id, tracker)| {
            let links = tracker.get_fresh_measurement(now).map(|report| &report.links);
            let contradicted_since = find_contradiction(now, hosts, *id);
            let is_outdated =
                contradicted_since.is_some_and(|time| time + ACKNOWLEDGMENT_TIMEOUT <= now);
            let is_credible =
                tracker.is_up || has_complete_view && tracker.measured_at > tracker.status_since;
            Some(GraphNode {
                id: *id,
                tracker,
                definition: session.manifest.hosts.get(id)?,
                links,
                reaches_no_peer: links.is_some_and(|links| links.values().all(|it| !it.reachable)),
                contradicted_since,
                is_outdated,
                has_usable_report: links.is_some() && !is_outdated && is_credible,
            })
        }));
        Self { connected_hosts: select_connected_hosts(&nodes), nodes }
    }
}

fn find_contradiction(
    now: MonotonicTime,
    hosts: &HostTrackers,
    id: HostId,
) -> Option<MonotonicTime> {
    let host = &hosts[&id];
    let starts = hosts.iter().filter(|(_, peer)| peer.is_up).filter_map(|(peer_id, peer)| {
        let start = peer.get_outage_start(id)?;
        (host.measured_at < start && host.reaches_peer(now, *peer_id)).then_some(start)
    });
    starts.min()
}

fn select_connected_hosts(nodes: &[GraphNode]) -> BTreeSet<HostId> {
    let mut components = list_components(nodes);
    components.sort_by_cached_key(|component| {
        let count_nodes = |predicate: fn(&GraphNode) -> bool| {
            component.iter().filter(|node| predicate(node)).count()
        };
        Reverse([
            count_nodes(|node| node.definition.role == HostRole::Performer),
            count_nodes(|node| !node.is_monitor()),
            count_nodes(|node| node.tracker.is_up),
            count_nodes(|node| node.contradicted_since.is_none()),
        ])
    });
    let mut connected = Vec::<&GraphNode>::new();
    for component in components {
        let is_attached_monitor = component[0].is_monitor()
            && connected
                .iter()
                .any(|node| !node.is_monitor() && node.has_working_link(component[0]));
        let is_separate = || {
            let mut reporters = connected.iter().filter(|node| node.has_usable_report);
            component.iter().any(|node| node.has_usable_report)
                && !reporters.any(|node| component.iter().any(|peer| node.has_ever_linked(peer)))
        };
        if is_attached_monitor || is_separate() {
            connected.extend(component);
        }
    }
    connected.iter().map(|node| node.id).collect()
}

/// A monitor forwards nothing, so each is a component of its own.
fn list_components<'g, 'a>(nodes: &'g [GraphNode<'a>]) -> Vec<Vec<&'g GraphNode<'a>>> {
    let (monitors, mut unvisited): (Vec<_>, Vec<_>) =
        nodes.iter().rev().partition(|node| node.is_monitor());
    let mut components = Vec::new();
    while let Some(root) = unvisited.pop() {
        let (mut component, mut visited_count) = (vec![root], 0);
        while let Some(&node) = component.get(visited_count) {
            visited_count += 1;
            component.extend(unvisited.extract_if(.., |peer| node.has_working_link(peer)));
        }
        components.push(component);
    }
    components.extend(monitors.into_iter().rev().map(|monitor| vec![monitor]));
    components
}
