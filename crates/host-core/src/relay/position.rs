//! This host's position in one route: where it gets the stream and whom it supplies.

use std::sync::Arc;
use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::route::{Route, RouteNode};
use trackmesh_protocol::time::MonotonicTime;

use super::parity::SentFrame;
use super::subtree::{Subtree, measure_subtrees};
use super::upstream::Upstream;
use crate::delivery::Delivery;
use crate::links::Links;
use crate::message::RepairCause;

/// If the one-way delays to a child and to its backup sum to more, a repair that the child requests
/// after this host's failure can miss the deadline.
const MAX_REQUESTED_REPAIR_DISTANCE: Duration = Duration::from_millis(105);
/// An unrequested lease lasts one round trip plus this time, unless its holder asks for it.
const PROVISIONAL_LEASE_MARGIN: Duration = Duration::from_millis(200);
/// An unsubscribed host whose route is not replaced in this time sends its children to their backups.
const UNSUBSCRIBED_HANDOVER_DELAY: Duration = Duration::from_millis(2500);
/// After this time, nobody supplies that host.
const UNSUBSCRIBED_SUPPLY_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct RoutePosition {
    pub route: Arc<Route>,
    /// This host's index in `route.nodes`.
    pub index: u8,
    is_subscriber: bool,
    /// Children with more descendants come first, then lease holders.
    pub outputs: Vec<Output>,
    /// `None` at the publisher.
    pub upstream: Option<Upstream>,
    /// The members whose subscription `reviewed_version` of the manifest lacks, and since when.
    unsubscribed_hosts: Vec<(HostId, MonotonicTime)>,
    reviewed_version: u64,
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
    /// Until this time, the child has another supplier and does not need the copy.
    pub released_until: MonotonicTime,
    /// Of the link to `host`, as of the last admission.
    pub one_way_delay: Duration,
    pub subtree: Subtree,
    pub previous_frame: SentFrame,
}

impl Output {
    pub fn new(host: HostId, lease: Option<Lease>) -> Self {
        let one_way_delay = Duration::ZERO;
        Self {
            host,
            lease,
            sending: true,
            declined: false,
            is_deferred: false,
            released_until: MonotonicTime::MIN,
            one_way_delay,
            subtree: Subtree::default(),
            previous_frame: SentFrame::default(),
        }
    }

    /// Returns whether the receiver holds a lease because its parent fails to deliver.
    pub fn is_starved(&self) -> bool {
        self.lease.is_some_and(|lease| lease.is_starved && lease.cause != RepairCause::Offload)
    }

    pub fn is_unrequested(&self) -> bool {
        self.lease.is_some_and(|lease| lease.first_pushed_frame.is_some())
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
    /// Whether the holder's parent has announced its exit.
    pub replaces_leaving_parent: bool,
}

/// Returns when a lease ends that `holder` has not requested on its route.
pub(super) fn compute_provisional_expiry(links: &Links, holder: HostId) -> MonotonicTime {
    links.now + links.get_round_trip(holder) + PROVISIONAL_LEASE_MARGIN
}

impl RoutePosition {
    /// Returns `None` if `host` is not in `route`.
    pub fn new(route: &Arc<Route>, host: HostId) -> Option<Self> {
        let index = route.find_index(host)?;
        let mut subtrees = measure_subtrees(route.get_planned_nodes());
        subtrees.resize(route.nodes.len(), Subtree::default());
        let nodes = route.nodes.iter().zip(subtrees);
        let children = nodes.filter(|(node, _)| node.parent == Some(index));
        let mut outputs = Vec::from_iter(
            children.map(|(node, subtree)| Output { subtree, ..Output::new(node.host, None) }),
        );
        outputs.sort_by_key(|output| std::cmp::Reverse(output.subtree.descendant_count));
        let is_subscriber = route.get_node(index).subscriber;
        Some(Self {
            route: route.clone(),
            index,
            is_subscriber,
            outputs,
            upstream: Upstream::new(route, index),
            unsubscribed_hosts: Vec::new(),
            reviewed_version: route.manifest_version,
        })
    }

    /// Finds the members that the applied manifest has unsubscribed since the route was planned.
    pub fn review_subscriptions(&mut self, delivery: &Delivery) {
        let (version, applied_at) = (delivery.manifest.version, delivery.manifest_applied_at);
        if std::mem::replace(&mut self.reviewed_version, version) != version {
            self.unsubscribed_hosts = (delivery.iter_unsubscribed_hosts(&self.route))
                .map(|host| (host, self.find_unsubscription_time(host).unwrap_or(applied_at)))
                .collect();
        }
    }

    fn find_unsubscription_time(&self, host: HostId) -> Option<MonotonicTime> {
        self.unsubscribed_hosts.iter().find(|(other, _)| *other == host).map(|(_, time)| *time)
    }

    /// Returns the members of the route that must get none of its frames.
    pub fn list_revoked_hosts(&self, now: MonotonicTime) -> Vec<HostId> {
        let hosts = self.unsubscribed_hosts.iter();
        let revoked = hosts.filter(|(_, time)| now - *time >= UNSUBSCRIBED_SUPPLY_TIMEOUT);
        revoked.map(|(host, _)| *host).collect()
    }

    /// Returns whether this host is among `list_revoked_hosts`.
    pub fn is_revoked(&self, links: &Links) -> bool {
        let unsubscribed_at = self.find_unsubscription_time(links.local_host);
        unsubscribed_at.is_some_and(|time| links.now - time >= UNSUBSCRIBED_SUPPLY_TIMEOUT)
    }

    /// Returns whether this host is about to lose its supply, because it is unsubscribed.
    pub fn needs_handover(&self, links: &Links) -> bool {
        let unsubscribed_at = self.find_unsubscription_time(links.local_host);
        unsubscribed_at.is_some_and(|time| links.now - time >= UNSUBSCRIBED_HANDOVER_DELAY)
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
                self.outputs.push(Output::new(*host, Some(Lease { expires_at, ..lease })));
            }
        }
    }

    /// Gives the outputs their measurements before the first admission.
    pub fn initialize_outputs(&mut self, links: &Links, previous: Option<&Self>) {
        let revoked_hosts = self.list_revoked_hosts(links.now);
        for output in &mut self.outputs {
            output.sending = !links.is_absent(output.host) && !revoked_hosts.contains(&output.host);
            output.one_way_delay = links.get_round_trip(output.host) / 2;
            let mut previous_outputs = previous.iter().flat_map(|previous| &previous.outputs);
            if let Some(other) = previous_outputs.find(|other| other.host == output.host) {
                output.previous_frame = other.previous_frame;
            }
        }
    }

    pub fn is_subscriber(&self) -> bool {
        self.is_subscriber
    }

    pub fn is_dormant(&self, host: HostId) -> bool {
        self.route.dormant_count > 0 && self.route.find_planned_index(host).is_none()
    }

    /// Returns whether this host is a dormant relay node that supplies nobody. The plan holds no
    /// capacity for its copy, so it releases that until a receiver returns.
    pub fn is_unused(&self, links: &Links) -> bool {
        !self.is_subscriber
            && self.route.is_dormant(self.index)
            && (self.outputs.iter())
                .all(|output| links.is_absent(output.host) || links.now < output.released_until)
    }

    /// Returns whether this host needs the stream, and its parent is in the session but unreachable.
    pub fn is_orphan(&self, links: &Links) -> bool {
        let upstream = self.upstream.as_ref();
        let link = upstream.and_then(|upstream| links.endpoint.get_link_status(upstream.parent));
        link.is_some_and(|link| link.suspected)
            && !self.is_unused(links)
            && !self.needs_handover(links)
    }

    /// Returns the outputs that get a message received from `source`.
    pub fn iter_destinations(&self, source: HostId) -> impl Iterator<Item = &Output> {
        self.outputs.iter().filter(move |output| output.sending && output.host != source)
    }

    /// Returns the hosts whose planned backup is this host.
    pub fn iter_protected_hosts(&self) -> impl Iterator<Item = HostId> {
        self.route.nodes.iter().filter(|node| node.backup == Some(self.index)).map(|node| node.host)
    }

    /// Returns the dormant children whose copy does not fit. They may have missed the route, which
    /// they need to find another supplier.
    pub fn iter_declined_dormant_hosts(&self) -> impl Iterator<Item = HostId> {
        let declined = self.outputs.iter().filter(|output| output.declined && !output.sending);
        declined.map(|output| output.host).filter(|host| self.is_dormant(*host))
    }

    /// Returns the children that have released their copy and get none. Their new supplier may depend
    /// on their own leases, so that no other host tells them of newer frames.
    pub fn iter_suspended_hosts(&self, now: MonotonicTime) -> impl Iterator<Item = HostId> {
        let outputs = self.outputs.iter().filter(|output| !output.sending);
        outputs.filter(move |output| now < output.released_until).map(|output| output.host)
    }

    /// Returns whether this host is neither the parent nor the backup of `node`.
    fn is_unrelated_to(&self, node: &RouteNode) -> bool {
        ![node.parent, node.backup].contains(&Some(self.index))
    }

    /// Returns the reachable members that no parent or backup can tell of new frames, because the
    /// publisher reaches none of the hosts that it supplies or protects. The publisher lists all
    /// members, and one that it supplies instead lists the publisher's children.
    pub fn list_stranded_hosts(&self, links: &Links) -> Vec<HostId> {
        let nodes = self.route.nodes[1..].iter().filter(|node| node.host != links.local_host);
        let reachable = nodes.filter(|node| links.is_reachable(node.host));
        match &self.upstream {
            None if reachable.clone().all(|node| self.is_unrelated_to(node)) => {
                reachable.map(|node| node.host).collect()
            }
            Some(upstream) if upstream.replaces_publisher_children(links.now) => {
                reachable.filter(|node| node.parent == Some(0)).map(|node| node.host).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Returns the backups of this host's children that must detect its failure themselves.
    pub fn iter_distant_backups(&self, links: &Links) -> impl Iterator<Item = HostId> {
        let children =
            self.outputs.iter().filter(|output| output.sending && output.lease.is_none());
        children.filter_map(|child| {
            let backup = self.route.get_node(self.find_node(child.host)?.backup?).host;
            // The smoothed round trip would add heartbeats to a congested link.
            let round_trips = [child.host, backup].map(|host| {
                let status = links.endpoint.get_link_status(host).filter(|link| !link.suspected);
                status.map(|link| link.min_round_trip)
            });
            let distance = round_trips.into_iter().sum::<Option<Duration>>()? / 2;
            (distance > MAX_REQUESTED_REPAIR_DISTANCE).then_some(backup)
        })
    }

    /// Returns whether this host publishes the stream, or gets it on a planned path without `peer`.
    pub fn is_independent_of(&self, peer: HostId) -> bool {
        let Some(upstream) = &self.upstream else { return true };
        let iter_path = |host| std::iter::successors(Some(host), |host| self.find_parent(*host));
        upstream.find_planned_supplier().is_some_and(|supplier| {
            iter_path(supplier).chain(iter_path(upstream.parent)).all(|host| host != peer)
        })
    }

    pub fn find_parent(&self, host: HostId) -> Option<HostId> {
        Some(self.route.get_node(self.find_node(host)?.parent?).host)
    }

    pub fn find_node(&self, host: HostId) -> Option<&RouteNode> {
        self.route.nodes.iter().find(|node| node.host == host)
    }
}
