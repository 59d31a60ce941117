//! This host's position in one route: where it gets the stream and whom it supplies.

use std::sync::Arc;
use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::route::{Route, RouteNode};
use trackmesh_protocol::time::MonotonicTime;

use super::upstream::Upstream;
use crate::links::Links;
use crate::message::RepairCause;

/// The assumed delay of a hop that this host cannot measure.
const RELAY_HOP_DELAY: Duration = Duration::from_millis(35);
/// An unrequested lease lasts one round trip plus this time, unless its holder asks for it.
const PROVISIONAL_LEASE_MARGIN: Duration = Duration::from_millis(200);

pub(crate) struct RoutePosition {
    pub route: Arc<Route>,
    /// This host's index in `route.nodes`.
    pub index: u8,
    is_subscriber: bool,
    /// Children with more descendants come first, then lease holders.
    pub outputs: Vec<Output>,
    /// `None` at the publisher.
    pub upstream: Option<Upstream>,
}

/// One copy of the stream that leaves this host.
pub(crate) struct Output {
    pub host: HostId,
    /// `None` for a planned child.
    pub lease: Option<Lease>,
    pub sending: bool,
    /// Whether the receiver has been told to find another supplier.
    pub declined: bool,
    /// Whether the copy is sent only after all others.
    pub is_deferred: bool,
    /// Of the link to `host`, as of the last admission.
    pub one_way_delay: Duration,
    /// The hops from `host` to its farthest descendant.
    pub subtree_height: u32,
    pub serial_copy_count: u32,
    /// The age at which the latest video frame left the queue.
    pub sent_age: Duration,
}

impl Output {
    pub fn new(host: HostId, lease: Option<Lease>, subtree_height: u32) -> Self {
        let one_way_delay = Duration::ZERO;
        Self {
            host,
            lease,
            sending: true,
            declined: false,
            is_deferred: false,
            one_way_delay,
            subtree_height,
            serial_copy_count: 0,
            sent_age: Duration::ZERO,
        }
    }

    pub fn is_unrequested(&self) -> bool {
        self.lease.is_some_and(|lease| lease.first_pushed_frame.is_some())
    }

    /// Returns the estimated time from this host to the farthest receiver of the copy.
    pub fn estimate_remaining_delay(&self, keyframe: bool) -> Duration {
        let keyframe_lead =
            read_experiment!("KEY", 0) + read_experiment!("SERIAL", 0) * self.serial_copy_count;
        self.one_way_delay
            + RELAY_HOP_DELAY.min(read_experiment!("HOP", 35)) * self.subtree_height
            + keyframe_lead * u32::from(keyframe)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Lease {
    pub cause: RepairCause,
    pub granted_at: MonotonicTime,
    pub expires_at: MonotonicTime,
    /// Present while the holder has not asked for the lease: the first frame that it was sent.
    pub first_pushed_frame: Option<u64>,
    /// See `RepairRequest::is_starved`.
    pub is_starved: bool,
}

/// Returns when a lease ends that `holder` has not requested on its route.
pub(super) fn compute_provisional_expiry(links: &Links, holder: HostId) -> MonotonicTime {
    links.now + links.get_round_trip(holder) + PROVISIONAL_LEASE_MARGIN
}

impl RoutePosition {
    /// Returns `None` if `host` is not in `route`.
    pub fn new(route: &Arc<Route>, host: HostId) -> Option<Self> {
        let index = route.find_index(host)?;
        let mut subtree_sizes = vec![1_u32; route.nodes.len()];
        let mut heights = vec![0_u32; route.nodes.len()];
        for (child, node) in route.nodes.iter().enumerate().rev() {
            if let Some(parent) = node.parent {
                subtree_sizes[usize::from(parent)] += subtree_sizes[child];
                heights[usize::from(parent)] = heights[usize::from(parent)].max(heights[child] + 1);
            }
        }
        let mut serial_counts = vec![0_u32; route.nodes.len()];
        for parent in (0..route.nodes.len()).rev() {
            let children = (0..route.nodes.len())
                .filter(|child| route.nodes[*child].parent == Some(parent as u8));
            let mut counts = Vec::from_iter(children.map(|child| serial_counts[child]));
            counts.sort_unstable();
            serial_counts[parent] =
                counts.iter().rev().zip(0..).map(|(count, rank)| count + rank).max().unwrap_or(0);
        }
        let mut children: Vec<_> = route
            .nodes
            .iter()
            .zip(subtree_sizes.into_iter().zip(heights))
            .filter(|(node, _)| node.parent == Some(index))
            .collect();
        children.sort_by_key(|(_, (subtree_size, _))| std::cmp::Reverse(*subtree_size));
        let outputs = children
            .iter()
            .map(|(node, (_, height))| Output {
                serial_copy_count: serial_counts
                    [usize::from(route.find_index(node.host).unwrap_or(0))],
                ..Output::new(node.host, None, *height)
            })
            .collect();
        let is_subscriber = route.get_node(index).subscriber;
        Some(Self {
            route: route.clone(),
            index,
            is_subscriber,
            outputs,
            upstream: Upstream::new(route, index),
        })
    }

    /// Continues the repairs of the `previous` route, as holder and as supplier, for each host whose
    /// parent has not changed. Otherwise each new route would cost a round trip and a backfill.
    pub fn inherit_repairs(&mut self, links: &Links, previous: &Self) {
        if let Some((upstream, previous)) = self.upstream.as_mut().zip(previous.upstream.as_ref()) {
            upstream.inherit_repair(links.now, previous);
        }
        for Output { host, lease, .. } in &previous.outputs {
            if let Some(lease) =
                lease.filter(|lease| lease.is_starved || lease.cause > RepairCause::Lag)
                && lease.first_pushed_frame.is_none()
                && self.find_parent(*host) == previous.find_parent(*host)
            {
                let expires_at = lease.expires_at.min(compute_provisional_expiry(links, *host));
                self.outputs.push(Output::new(*host, Some(Lease { expires_at, ..lease }), 0));
            }
        }
    }

    /// Continues the measurements of the outputs that the `previous` route also had.
    pub fn inherit_measurements(&mut self, previous: &Self) {
        for output in &mut self.outputs {
            if let Some(other) = previous.outputs.iter().find(|other| other.host == output.host) {
                (output.one_way_delay, output.sent_age) = (other.one_way_delay, other.sent_age);
            }
        }
    }

    pub fn is_subscriber(&self) -> bool {
        self.is_subscriber
    }

    /// Returns the outputs that get a message received from `source`.
    pub fn iter_destinations(&self, source: HostId) -> impl Iterator<Item = &Output> {
        self.outputs.iter().filter(move |output| output.sending && output.host != source)
    }

    /// Returns the hosts whose planned backup is this host.
    pub fn iter_protected_hosts(&self) -> impl Iterator<Item = HostId> {
        self.route.nodes.iter().filter(|node| node.backup == Some(self.index)).map(|node| node.host)
    }

    pub fn find_parent(&self, host: HostId) -> Option<HostId> {
        Some(self.route.get_node(self.find_node(host)?.parent?).host)
    }

    pub fn find_node(&self, host: HostId) -> Option<&RouteNode> {
        self.route.nodes.iter().find(|node| node.host == host)
    }
}
