//! The receiving side of repair: decides when and from whom a host requests one route's frames.
//!
//! A repair never tells the parent to stop. Its copy is already planned, and its fragments are the
//! evidence on which the host switches back.

mod supplier_search;

use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::limits::DELIVERY_DEADLINE;
use trackmesh_protocol::route::Route;
use trackmesh_protocol::time::MonotonicTime;

use self::supplier_search::SupplierSearch;
use crate::links::Links;
use crate::message::RepairCause;

const LEASE_RENEWAL_INTERVAL: Duration = Duration::from_millis(300);
/// Time reserved for queueing and forwarding when a missing frame is requested by its age.
const BACKFILL_MARGIN: Duration = Duration::from_millis(120);
/// A younger missing frame is left to the parent's retransmission or to its own repair.
const MIN_OVERDUE_AGE: Duration = Duration::from_millis(170);
/// A frame that another path announced first gets this long to arrive from the parent.
const MIN_MISSING_TIME: Duration = Duration::from_millis(40);
/// A nearer backup repairs soon enough when it is asked after the parent is suspected.
const MIN_EARLY_BACKFILL_ROUND_TRIP: Duration = Duration::from_millis(40);
/// A source that sent no timely fragment for this long is not delivering.
const SOURCE_IDLE_TIME: Duration = Duration::from_millis(100);
/// An older fragment does not show that its sender is healthy.
const MAX_TIMELY_AGE: Duration = Duration::from_millis(320);
/// How long the parent must deliver before a lease is released. It doubles with each lease.
const SWITCH_BACK_DELAY: Duration = Duration::from_millis(150);
const MAX_SWITCH_BACK_DOUBLINGS: u32 = 4;
/// How long a host that declined or stalled is avoided.
const EXCLUSION_TIME: Duration = Duration::from_millis(700);
/// A starved host without another supplier asks again this soon, because a decline starts an offload.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(150);
/// A host is starved once its parent has sent no fragment for this long after a repair was due.
const STARVATION_TIMEOUT: Duration = Duration::from_millis(300);
/// The search for a supplier ends when no frame is known to have been published for this long. A host
/// whose parent is unreachable then only keeps its lease, or probes the other members.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(3);

/// What the stream must send for its upstream.
pub(crate) enum RepairAction {
    Request { supplier: HostId, cause: RepairCause },
    Renew { supplier: HostId, cause: RepairCause },
    Release { supplier: HostId },
}

/// The frame at the stream's cursor, which is known to exist and incomplete.
#[derive(Clone, Copy)]
pub(crate) struct MissingFrame {
    pub captured_at: MonotonicTime,
    pub noticed_at: MonotonicTime,
}

/// When a source sent timely fragments, duplicates included.
#[derive(Clone, Copy)]
struct Activity {
    since: MonotonicTime,
    latest: MonotonicTime,
    latest_frame: Option<u64>,
}

impl Activity {
    const NONE: Self =
        Self { since: MonotonicTime::MIN, latest: MonotonicTime::MIN, latest_frame: None };

    fn is_current(&self, now: MonotonicTime) -> bool {
        now - self.latest < SOURCE_IDLE_TIME
    }

    fn record_fragment(&mut self, now: MonotonicTime, frame: u64) {
        // A stream with few frames is idle between them.
        let is_next_frame = self.latest_frame.is_some_and(|latest| frame == latest + 1);
        if !self.is_current(now) && !is_next_frame {
            self.since = now;
        }
        self.latest_frame = self.latest_frame.max(Some(frame));
        self.latest = now;
    }
}

struct HeldLease {
    supplier: HostId,
    cause: RepairCause,
    requested_at: MonotonicTime,
    renewed_at: MonotonicTime,
    activity: Activity,
}

impl HeldLease {
    fn new(now: MonotonicTime, supplier: HostId, cause: RepairCause) -> Self {
        Self { supplier, cause, requested_at: now, renewed_at: now, activity: Activity::NONE }
    }
}

pub(crate) struct Upstream {
    pub parent: HostId,
    pub backup: Option<HostId>,
    publisher: HostId,
    /// Earlier nodes, the publisher, later nodes outside this host's subtree, then children.
    alternatives: Vec<HostId>,
    parent_activity: Activity,
    /// Set when the parent declines, until it delivers again.
    parent_declined: bool,
    /// When a repair was first due since the parent's latest fragment.
    outage_since: Option<MonotonicTime>,
    /// Whether that outage has lasted for `STARVATION_TIMEOUT`.
    pub is_starved: bool,
    /// The cause of the repair on the previous route, until the parent delivers again.
    inherited_cause: Option<RepairCause>,
    /// The supplier on the previous route, or the target of the latest probe, which is asked first.
    inherited_supplier: Option<HostId>,
    /// Hosts to avoid, each until a time.
    exclusions: Vec<(HostId, MonotonicTime)>,
    lease: Option<HeldLease>,
    /// A second request, to the backup, while a starved host tries other suppliers.
    standby_lease: Option<HeldLease>,
    search: Option<SupplierSearch>,
    parent_released_until: MonotonicTime,
    lease_count: u32,
    next_fetch_at: MonotonicTime,
    /// The number of probes, which selects the next of `alternatives`.
    probe_count: usize,
    /// The sender and time of the latest advertisement from neither the parent nor the backup. See
    /// `RoutePosition::list_stranded_hosts`.
    unplanned_advertisement: Option<(HostId, MonotonicTime)>,
}

impl Upstream {
    /// Returns `None` for the publisher.
    pub fn new(route: &Route, index: u8) -> Option<Self> {
        let node = route.get_node(index);
        let parent = route.get_node(node.parent?).host;
        let mut in_subtree = vec![false; route.nodes.len()];
        for (other_index, other) in route.nodes.iter().enumerate() {
            in_subtree[other_index] = other.host == node.host
                || other.parent.is_some_and(|parent| in_subtree[usize::from(parent)]);
        }
        let order = (1..usize::from(index)).chain([0]).chain(usize::from(index)..route.nodes.len());
        // If only the link to the parent has failed, a child may get the stream elsewhere.
        let children = route.nodes.iter().filter(|other| other.parent == Some(index));
        let outside_subtree = order.filter(|other| !in_subtree[*other]);
        let alternatives = outside_subtree
            .map(|other| &route.nodes[other])
            .chain(children)
            .map(|other| other.host);
        Some(Self {
            parent,
            publisher: route.publisher(),
            backup: node.backup.map(|backup| route.get_node(backup).host),
            alternatives: alternatives.filter(|host| *host != parent).collect(),
            parent_activity: Activity::NONE,
            parent_declined: false,
            outage_since: None,
            is_starved: false,
            inherited_cause: None,
            inherited_supplier: None,
            exclusions: Vec::new(),
            lease: None,
            standby_lease: None,
            search: None,
            parent_released_until: MonotonicTime::MIN,
            lease_count: 0,
            next_fetch_at: MonotonicTime::MIN,
            probe_count: 0,
            unplanned_advertisement: None,
        })
    }

    /// Requests a lease at once if the same parent is being repaired on the `previous` route.
    pub fn inherit_repair(&mut self, now: MonotonicTime, previous: &Self) {
        if self.parent != previous.parent
            || previous.parent_activity.is_current(now)
            || previous.has_offload_lease()
        {
            return;
        }
        (self.outage_since, self.is_starved) = (previous.outage_since, previous.is_starved);
        let lease = previous.lease.as_ref();
        // Silence is detected for the link, so it needs no inheritance.
        self.inherited_cause = (lease.map(|lease| lease.cause.min(RepairCause::Declined)))
            .or(self.is_starved.then_some(RepairCause::Lag));
        self.inherited_supplier =
            lease.map(|lease| lease.supplier).filter(|host| self.alternatives.contains(host));
    }

    pub fn record_fragment(
        &mut self,
        now: MonotonicTime,
        from: HostId,
        frame: u64,
        captured_at: MonotonicTime,
    ) {
        if from == self.parent {
            self.end_outage();
        }
        // No other supplier is earlier than a publisher that is late.
        let is_publisher_lease = from == self.publisher && from != self.parent;
        if now - captured_at > MAX_TIMELY_AGE && !is_publisher_lease {
            return;
        }
        if self.inherited_supplier == Some(from)
            && self.has_silent_lease(now)
            && let Some(lease) = self.lease.as_mut().filter(|lease| lease.supplier != from)
        {
            // A probe has succeeded. The silent lease expires at its supplier.
            *lease = HeldLease::new(now, from, lease.cause);
        }
        if from == self.parent {
            self.parent_activity.record_fragment(now, frame);
            self.inherited_cause = None;
            self.parent_declined = self.parent_declined && self.is_excluded(from);
        } else if let Some(lease) = self
            .lease
            .iter_mut()
            .chain(&mut self.standby_lease)
            .chain(self.search.iter_mut().flat_map(|search| &mut search.trial_lease))
            .find(|lease| lease.supplier == from)
        {
            lease.activity.record_fragment(now, frame);
        }
    }

    pub fn handle_advertisement(&mut self, now: MonotonicTime, from: HostId) {
        let is_publisher_preferred =
            from != self.publisher && self.find_unplanned_advertiser(now) == Some(self.publisher);
        if from != self.parent && Some(from) != self.backup && !is_publisher_preferred {
            self.unplanned_advertisement = Some((from, now));
        }
    }

    fn find_unplanned_advertiser(&self, now: MonotonicTime) -> Option<HostId> {
        let (host, time) = self.unplanned_advertisement?;
        (now - time < DELIVERY_DEADLINE).then_some(host)
    }

    /// Returns whether this host holds a lease of a publisher that reaches none of its children. The
    /// parent's fragments may then have passed through this host, so they show no recovery.
    pub fn replaces_publisher_children(&self, now: MonotonicTime) -> bool {
        self.find_unplanned_advertiser(now) == Some(self.publisher)
            && self.lease.as_ref().is_some_and(|lease| {
                lease.supplier == self.publisher && lease.activity.latest_frame.is_some()
            })
    }

    /// Iterates over the hosts that may have a path to the publisher, from the likeliest.
    pub fn iter_suppliers(&self) -> impl Iterator<Item = HostId> {
        let lease = self.lease.as_ref().filter(|lease| lease.activity.latest_frame.is_some());
        let planned = [lease.map(|lease| lease.supplier), Some(self.parent), self.backup];
        planned.into_iter().flatten().chain(self.alternatives.iter().copied())
    }

    pub fn is_supplied_by_parent(&self) -> bool {
        self.lease.is_none() && !self.parent_declined
    }

    /// Returns whether this host is starved, and no lease has delivered a fragment.
    pub fn lacks_supplier(&self) -> bool {
        self.is_starved
            && self.lease.as_ref().is_none_or(|lease| lease.activity.latest_frame.is_none())
    }

    /// Returns whether this host is starved, and its lease has delivered nothing for one deadline.
    /// The stream may be idle, but the supplier may also wait for this host.
    fn has_silent_lease(&self, now: MonotonicTime) -> bool {
        self.is_starved
            && self.lease.as_ref().is_some_and(|lease| {
                now - lease.activity.latest.max(lease.requested_at) > DELIVERY_DEADLINE
            })
    }

    pub fn handle_decline(&mut self, now: MonotonicTime, from: HostId) {
        self.parent_declined |= from == self.parent;
        let is_declined = |lease: &mut HeldLease| lease.supplier == from;
        let trial = self.search.as_mut().and_then(|search| search.trial_lease.take_if(is_declined));
        // A host that declines an offload may still admit a repair.
        if self.lease.take_if(is_declined).is_some() || trial.is_none() {
            self.exclude_host(now, from);
        }
    }

    /// Returns the next action, if any. Call it again after a `Release`.
    ///
    /// `newest_capture_time` belongs to the newest frame that is known to have been published. See
    /// `RoutePosition::is_orphan` for `is_orphan`, and `review_supplier_search` for `may_form_cycle`.
    pub fn poll_action(
        &mut self,
        links: &Links,
        missing: Option<MissingFrame>,
        newest_capture_time: MonotonicTime,
        is_orphan: bool,
        may_form_cycle: impl Fn(HostId) -> bool,
    ) -> Option<RepairAction> {
        let now = links.now;
        self.exclusions.retain(|(_, until)| *until > now);
        let stream_idle_time = now - newest_capture_time;
        let is_overdue = stream_idle_time < DELIVERY_DEADLINE
            && missing.is_some_and(|missing| self.is_overdue(links, missing));
        let cause = if stream_idle_time > SEARCH_TIMEOUT {
            let has_supplier =
                self.lease.as_ref().is_some_and(|lease| lease.activity.latest_frame.is_some());
            (is_orphan && has_supplier).then_some(RepairCause::Silence)
        } else if !links.is_reachable(self.parent) {
            Some(RepairCause::Silence)
        } else if self.parent_declined {
            Some(RepairCause::Declined)
        } else {
            let is_lagging = is_overdue && !self.parent_activity.is_current(now);
            self.inherited_cause.or(is_lagging.then_some(RepairCause::Lag))
        };
        if cause.is_some() {
            self.outage_since.get_or_insert(now);
        } else if self.lease.is_none() && missing.is_none() {
            self.end_outage();
        }
        self.is_starved = self.outage_since.is_some_and(|since| now - since >= STARVATION_TIMEOUT);
        let action = self.review_standby_lease(links, cause);
        if let Some(action) = action.or_else(|| self.review_supplier_search(links, may_form_cycle))
        {
            return Some(action);
        }
        let action = match cause {
            _ if self.lease.is_some() => {
                self.review_lease(links, cause, is_overdue, stream_idle_time).or_else(|| {
                    let needs_probe = cause.is_some() && self.has_silent_lease(now);
                    needs_probe.then(|| self.probe_alternative(links)).flatten()
                })
            }
            Some(cause) => {
                self.request_lease(links, cause).or_else(|| self.retry_lease(links, cause))
            }
            None if is_orphan => self.probe_alternative(links),
            None => None,
        };
        let needs_hole = is_overdue
            || (stream_idle_time < DELIVERY_DEADLINE && self.needs_early_backfill(links));
        action.or_else(|| needs_hole.then(|| self.request_hole(links)).flatten())
    }

    /// Returns whether the parent may have failed, and the backup is too far to await the suspicion.
    fn needs_early_backfill(&self, links: &Links) -> bool {
        let parent_link = links.endpoint.get_link_status(self.parent);
        self.lease.is_none()
            && parent_link.is_some_and(|link| link.heartbeat_overdue && !link.suspected)
            && self.backup.is_some_and(|backup| {
                self.is_available(links, backup)
                    && !links.is_inbound_congested(backup)
                    && links.get_round_trip(backup) >= MIN_EARLY_BACKFILL_ROUND_TRIP
            })
    }

    fn end_outage(&mut self) {
        (self.outage_since, self.is_starved) = (None, false);
    }

    /// A backup that has declined or stalled is often being repaired itself, and holds the only
    /// reserve. It stays requested until another supplier delivers, so a subtree resumes at once.
    fn review_standby_lease(
        &mut self,
        links: &Links,
        cause: Option<RepairCause>,
    ) -> Option<RepairAction> {
        let (now, supplier) = (links.now, self.backup?);
        let is_needed = self.is_starved
            && links.is_reachable(supplier)
            && self.lease.as_ref().map_or(!self.is_available(links, supplier), |lease| {
                lease.supplier != supplier && !lease.activity.is_current(now)
            });
        let Some(standby) = &mut self.standby_lease else {
            let cause = cause.filter(|_| is_needed)?;
            self.standby_lease = Some(HeldLease::new(now, supplier, cause));
            return Some(RepairAction::Request { supplier, cause });
        };
        if standby.activity.is_current(now) {
            self.exclusions.retain(|(host, _)| *host != supplier);
            let replaced = std::mem::replace(&mut self.lease, self.standby_lease.take())?;
            return Some(RepairAction::Release { supplier: replaced.supplier });
        }
        let Some(cause) = cause.filter(|_| is_needed) else {
            self.standby_lease = None;
            return Some(RepairAction::Release { supplier });
        };
        if now - standby.renewed_at < LEASE_RENEWAL_INTERVAL {
            return None;
        }
        (standby.renewed_at, standby.cause) = (now, cause);
        Some(RepairAction::Renew { supplier, cause })
    }

    fn is_overdue(&self, links: &Links, missing: MissingFrame) -> bool {
        let age = links.now - missing.captured_at;
        let supplier = self.backup.unwrap_or(self.parent);
        // A repair would wait in the queue that delays the parent's copy, and lengthen it.
        let is_queued = links.now - self.parent_activity.latest < DELIVERY_DEADLINE
            && links.is_inbound_congested(supplier);
        !is_queued
            && !links.is_downlink_congested(supplier)
            && age >= MIN_OVERDUE_AGE
            && links.now - missing.noticed_at >= MIN_MISSING_TIME
            && age + links.get_round_trip(supplier) + BACKFILL_MARGIN >= DELIVERY_DEADLINE
    }

    fn request_lease(&mut self, links: &Links, cause: RepairCause) -> Option<RepairAction> {
        let inherited_supplier = self.inherited_supplier.take();
        let supplier = *(self.find_unplanned_advertiser(links.now).iter())
            .chain(&inherited_supplier)
            .chain(&self.backup)
            .chain(&self.alternatives)
            .find(|host| self.is_available(links, **host))?;
        self.lease = Some(HeldLease::new(links.now, supplier, cause));
        self.delay_next_fetch(links, supplier);
        Some(RepairAction::Request { supplier, cause })
    }

    /// Asks the next member for a lease, which it grants only if it has newer frames. Nobody else
    /// tells an orphan without a backup that the stream has resumed.
    fn probe_alternative(&mut self, links: &Links) -> Option<RepairAction> {
        if links.now < self.next_fetch_at {
            return None;
        }
        self.next_fetch_at = links.now + LEASE_RENEWAL_INTERVAL;
        let current_supplier = self.lease.as_ref().map(|lease| lease.supplier);
        let mut candidates = self.alternatives.clone();
        candidates.retain(|host| links.is_reachable(*host) && Some(*host) != current_supplier);
        candidates.sort_by_key(|host| *host != self.publisher);
        let supplier = candidates[self.probe_count.checked_rem(candidates.len())?];
        self.probe_count += 1;
        self.inherited_supplier = Some(supplier);
        Some(RepairAction::Renew { supplier, cause: RepairCause::Silence })
    }

    /// Repeats the request to the host that has been excluded for the longest time.
    fn retry_lease(&mut self, links: &Links, cause: RepairCause) -> Option<RepairAction> {
        let &(supplier, _) = self.exclusions.iter().find(|&&(host, until)| {
            self.is_starved
                && links.now - (until - EXCLUSION_TIME) >= MIN_RETRY_INTERVAL
                && ![Some(self.parent), self.backup].contains(&Some(host))
                && links.is_reachable(host)
        })?;
        self.lease = Some(HeldLease::new(links.now, supplier, cause));
        Some(RepairAction::Renew { supplier, cause })
    }

    fn review_lease(
        &mut self,
        links: &Links,
        cause: Option<RepairCause>,
        is_overdue: bool,
        stream_idle_time: Duration,
    ) -> Option<RepairAction> {
        let now = links.now;
        let is_parent_released = self.is_parent_released(now);
        let cause = match cause {
            None | Some(RepairCause::Lag) if is_parent_released => Some(RepairCause::Offload),
            cause => cause,
        };
        let is_only_source = self.replaces_publisher_children(now);
        let lease = self.lease.as_mut()?;
        let supplier = lease.supplier;
        // The publisher has every frame, and what it had queued expires within one deadline.
        let stall_timeout = SOURCE_IDLE_TIME
            + if supplier == self.publisher { DELIVERY_DEADLINE } else { SOURCE_IDLE_TIME };
        let has_stalled = is_overdue
            && !lease.activity.is_current(now)
            && now - lease.requested_at > links.get_round_trip(supplier) + stall_timeout;
        let healthy_time =
            self.parent_activity.latest - self.parent_activity.since.max(lease.requested_at);
        let parent_has_recovered = !is_only_source
            && healthy_time
                >= SWITCH_BACK_DELAY * (1 << self.lease_count.min(MAX_SWITCH_BACK_DOUBLINGS));
        if has_stalled || !links.is_reachable(supplier) {
            self.exclude_host(now, supplier);
        } else if cause.is_none() && (parent_has_recovered || stream_idle_time > SEARCH_TIMEOUT) {
            self.lease_count += 1;
        } else if cause.is_none() && links.is_downlink_congested(self.parent) {
            // The second copy can itself be why the parent's is late.
        } else if now - lease.renewed_at >= LEASE_RENEWAL_INTERVAL || cause > Some(lease.cause) {
            lease.renewed_at = now;
            lease.cause = cause.unwrap_or(RepairCause::Lag);
            return Some(RepairAction::Renew { supplier, cause: lease.cause });
        } else {
            return None;
        }
        self.lease = None;
        Some(RepairAction::Release { supplier })
    }

    fn request_hole(&mut self, links: &Links) -> Option<RepairAction> {
        if links.now < self.next_fetch_at {
            return None;
        }
        let is_available = |host: &HostId| self.is_available(links, *host);
        // A child of the publisher has no backup, and the parent has already been sent a NACK.
        let alternatives = self.alternatives.iter().copied().filter(is_available);
        let supplier = (self.backup.filter(is_available))
            .or_else(|| alternatives.min_by_key(|host| links.get_round_trip(*host)))
            .or(Some(self.parent).filter(is_available))?;
        self.delay_next_fetch(links, supplier);
        Some(RepairAction::Request { supplier, cause: RepairCause::Hole })
    }

    fn delay_next_fetch(&mut self, links: &Links, supplier: HostId) {
        self.next_fetch_at = links.now + links.get_round_trip(supplier) + MIN_MISSING_TIME;
    }

    fn exclude_host(&mut self, now: MonotonicTime, host: HostId) {
        self.exclusions.retain(|(other, _)| *other != host);
        self.exclusions.push((host, now + EXCLUSION_TIME));
    }

    fn is_excluded(&self, host: HostId) -> bool {
        self.exclusions.iter().any(|(other, _)| *other == host)
    }

    fn is_available(&self, links: &Links, host: HostId) -> bool {
        let is_standby = self.standby_lease.as_ref().is_some_and(|lease| lease.supplier == host);
        !is_standby && !self.is_excluded(host) && links.is_reachable(host)
    }
}
