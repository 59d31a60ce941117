//! Moves served subscriptions to their target renditions.
//!
//! A subscriber leaves its old tree only in the delta in which it enters the new one, so the
//! publisher can keep the old rendition flowing until the new one has a keyframe.

use std::cmp::{Ordering, Reverse};
use std::ops::Range;

use trackmesh_protocol::ids::TrackId;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::plan::DegradationCause::{BackupCapacity, UplinkCapacity};
use trackmesh_protocol::plan::DegradationState::{Downgraded, Shed};

use super::admission::MAX_FAILED_SEARCHES;
use super::draft::{Draft, Stream, StreamIndex};
use super::fairness::FairQueue;
use super::network::HostIndex;
use super::placement::Guarantee;
use super::release::{MAX_RELEASE_ATTEMPTS, Release};
use super::target::{QualityRank, Request};
use super::tree::Node;
use crate::{PlanInput, find_degradation};

/// Preparations for different upgrades can undo each other, so each upgrade gets only this many.
const MAX_PREPARATION_COUNT: u8 = 6;

/// What the upgrades of one run share.
struct UpgradeSearch {
    /// By stream: the failed searches for edges to move, and for subscriptions to downgrade.
    move_failure_counts: Vec<u8>,
    preemption_failure_counts: Vec<u8>,
    /// In overload, the lowest quality rank that can be downgraded. It gets only what is left over.
    lowest_rank: Option<QualityRank>,
    /// By stream: whether a subscriber enters it or prepares to, and may then supply others.
    is_growing: Vec<bool>,
    /// The upgrades that have failed in this run, each with its stream and preparation count.
    failures: Vec<((TrackId, HostIndex), StreamIndex, u8)>,
}

impl Draft<'_> {
    /// Moves each subscription that gets more than its target to that, if both fit together.
    pub fn reduce_oversized_renditions(&mut self) {
        // Otherwise full uplinks would carry oversized renditions forever.
        let may_interrupt = !self.has_transition() && self.has_capacity_shortfall();
        let mut failure_counts = vec![0; self.streams.len()];
        for request in self.collect_served_requests(Ordering::Less) {
            let target = request.renditions.start;
            if !self.switch_rendition(&request, target, &mut failure_counts[target])
                && may_interrupt
                && let Some((current, node)) = self.find_request_node(&request)
            {
                let staged = Node::new_detached(node.host, true, true);
                self.run_transaction(|draft| {
                    draft.remove_subscriber_alone(current, node.host)
                        && draft.insert_leaf(target, staged, Guarantee::Protected)
                });
            }
        }
    }

    /// Returns whether the committed plan sheds or downgrades a subscription for lack of uplink.
    pub fn has_capacity_shortfall(&self) -> bool {
        self.input.plan.degradations.iter().any(|entry| {
            matches!(entry.state, Shed | Downgraded)
                && matches!(entry.cause, UplinkCapacity | BackupCapacity)
        })
    }

    /// Moves the subscriptions below their targets to better renditions, in order of quality rank.
    pub fn upgrade_renditions(&mut self) {
        let mut requests = self.collect_served_requests(Ordering::Greater);
        requests.sort_by_key(|request| Reverse(request.get_quality_rank()));
        // Each uplink keeps room for one lowest rendition. Otherwise a later subscription would
        // fit only by interrupting a running one.
        let margins_bps = (requests.iter().filter(|_| self.is_overloaded))
            .map(|request| self.streams[request.renditions.end - 1].usage.copy_bps);
        let at_targets = self.is_overloaded.then(|| self.collect_served_requests(Ordering::Equal));
        let downgradable = (at_targets.iter().flat_map(|others| others.iter().chain(&requests)))
            .filter(|request| request.renditions.len() > 1);
        let mut search = UpgradeSearch {
            lowest_rank: downgradable.map(Request::get_quality_rank).min(),
            move_failure_counts: vec![0; self.streams.len()],
            preemption_failure_counts: vec![0; self.streams.len()],
            is_growing: vec![false; self.streams.len()],
            failures: Vec::new(),
        };
        self.margin_bps = margins_bps.min().unwrap_or(0);
        self.change_all_budgets(-self.margin_bps);
        for same_rank in
            requests.chunk_by(|left, right| left.get_quality_rank() == right.get_quality_rank())
        {
            // In overload, equal subscriptions rise together, by one rendition in each round.
            let step_count = if self.is_overloaded { 1 } else { self.streams.len() };
            let mut pending = Vec::from_iter(same_rank);
            // Otherwise they would take back the capacity for which a higher rank waits.
            if !self.pending_upgrades.is_empty() {
                pending.retain(|request| self.find_preparation_count(request).is_some());
            }
            while !pending.is_empty() {
                let is_served = |stream, host| self.compare_with_target(stream, host).is_le();
                let mut is_rising = Vec::new();
                FairQueue::new(self, TrackKind::Video, &pending, is_served).serve_requests(
                    |request| {
                        let stream = self.upgrade_rendition(request, step_count, &mut search);
                        if self.is_overloaded && stream > Some(request.renditions.start) {
                            is_rising.push((request.renditions.start, request.host));
                        }
                        stream.is_some()
                    },
                );
                pending.retain(|it| is_rising.contains(&(it.renditions.start, it.host)));
            }
            for (key, stream, count) in search.failures.drain(..) {
                if search.is_growing[stream] && self.has_transition() {
                    self.pending_upgrades.insert(key, count);
                }
            }
        }
        self.upgrade_track_jointly();
        let margin_bps = std::mem::take(&mut self.margin_bps);
        self.change_all_budgets(margin_bps);
    }

    /// Returns the subscribers whose stream index has the `ordering` to that of their target. Those
    /// of one tree are in reverse order, so that few leave before their children.
    pub fn collect_served_requests(&self, ordering: Ordering) -> Vec<Request> {
        let mut requests = Vec::new();
        for (stream, state) in self.streams.iter().enumerate() {
            let renditions = self.find_renditions(state.id.track);
            if renditions.len() > 1 {
                let subscribers = state.tree.nodes().iter().rev().filter(|node| node.is_subscriber);
                requests.extend(
                    subscribers
                        .filter_map(|node| self.create_request(renditions.clone(), node.host))
                        .filter(|request| stream.cmp(&request.renditions.start) == ordering),
                );
            }
        }
        requests
    }

    fn compare_with_target(&self, stream: StreamIndex, host: HostIndex) -> Ordering {
        let renditions = self.find_renditions(self.streams[stream].id.track);
        stream.cmp(&self.find_target_stream(renditions, self.network.hosts[host].id))
    }

    /// Moves `request` up by at most `step_count` renditions, and returns the new stream. Prepares
    /// a further upgrade that needs a retirement, or the capacity of a lower quality rank.
    fn upgrade_rendition(
        &mut self,
        request: &Request,
        step_count: usize,
        search: &mut UpgradeSearch,
    ) -> Option<StreamIndex> {
        let (current, _) = self.find_request_node(request)?;
        let key = (self.streams[current].id.track, request.host);
        let preparation_count = (self.find_preparation_count(request))
            .filter(|_| Some(request.get_quality_rank()) > search.lowest_rank);
        if self.is_running(request) && self.must_postpone_upgrade(request.list_streams(), current) {
            self.pending_upgrades.extend(preparation_count.map(|count| (key, count)));
            return None;
        }
        for stream in request.renditions.start.max(current.saturating_sub(step_count))..current {
            if self.switch_rendition(request, stream, &mut search.move_failure_counts[stream]) {
                search.is_growing[stream] = true;
                return Some(stream);
            }
            let Some(count) = preparation_count else { continue };
            let is_waiting = self.withhold_upgrade_capacity(request, stream);
            if is_waiting
                || (count < MAX_PREPARATION_COUNT && self.prepare_upgrade(request, stream, search))
            {
                self.pending_upgrades.insert(key, count + u8::from(!is_waiting));
                search.is_growing[stream] = true;
                return None;
            }
            search.failures.push((key, stream, count));
        }
        None
    }

    /// Returns `None` if an earlier run has given up on the upgrade of `request`. A change of the
    /// manifest may have changed the ranks, so it restarts the count.
    fn find_preparation_count(&self, request: &Request) -> Option<u8> {
        let PlanInput { manifest, plan, .. } = self.input;
        let track = self.streams[request.renditions.start].id.track;
        let entry = find_degradation(plan, track, self.network.hosts[request.host].id)
            .filter(|entry| entry.state == Downgraded && plan.manifest_version == manifest.version);
        entry.map_or(Some(0), |it| (it.cause != UplinkCapacity).then_some(it.preparation_count))
    }

    /// The publisher defers the route that drops an upgraded subscriber until a keyframe. That
    /// would also defer each host that the route adds, and the retirement that a staged one awaits.
    fn must_postpone_upgrade(&self, renditions: Range<StreamIndex>, current: StreamIndex) -> bool {
        let state = &self.streams[current];
        state.may_have_own_encoder()
            && (self.has_staged_node()
                || self.streams[renditions].iter().any(|stream| stream.is_in_transition)
                || (state.tree.nodes().iter()).any(|node| {
                    node.is_subscriber && state.find_committed_node(node.host).is_none()
                }))
    }

    /// Moves the served `request` to `stream`, unless that interrupts or endangers any subscriber.
    fn switch_rendition(
        &mut self,
        request: &Request,
        stream: StreamIndex,
        failure_count: &mut u8,
    ) -> bool {
        let Some((current, node)) = self.find_request_node(request) else { return false };
        let (node, release) = (node.to_detached(), Release { is_staged: node.is_staged, depth: 0 });
        let may_search = *failure_count < MAX_FAILED_SEARCHES
            && !self.streams.iter().any(Stream::may_await_keyframe);
        let is_switched = self.run_transaction(|draft| {
            (draft.insert_leaf(stream, node, Guarantee::Protected)
                || (may_search && draft.insert_by_moving_edges(stream, node, release)))
                && draft.use_margin(|draft| draft.remove_subscriber_alone(current, node.host))
        });
        *failure_count += u8::from(may_search && !is_switched);
        is_switched
    }

    /// Returns false if another node loses its edge or its protection. Must run in a transaction.
    fn remove_subscriber_alone(&mut self, stream: StreamIndex, host: HostIndex) -> bool {
        let unprotected_count = self.streams[stream].tree.count_unprotected_nodes();
        self.remove_subscriber(stream, host, None).len() == 1
            && self.streams[stream].tree.count_unprotected_nodes() <= unprotected_count
    }

    /// Makes room for `request` in `stream` after the retirements, and withholds that capacity.
    /// Changes nothing if that fails.
    fn prepare_upgrade(
        &mut self,
        request: &Request,
        stream: StreamIndex,
        search: &mut UpgradeSearch,
    ) -> bool {
        if search.preemption_failure_counts[stream] >= MAX_FAILED_SEARCHES {
            return false;
        }
        let node = Node::new_detached(request.host, true, true);
        let suppliers = self.list_possible_suppliers(stream, &node);
        // The downgrades accumulate, because the upgrade may need a parent and a backup.
        let is_prepared = self.run_transaction(|draft| {
            suppliers.into_iter().take(MAX_RELEASE_ATTEMPTS).any(|supplier| {
                draft.release_for_upgrade(request, stream, supplier)
                    && draft.withhold_upgrade_capacity(request, stream)
            })
        });
        self.has_prepared_edit |= is_prepared;
        search.preemption_failure_counts[stream] += u8::from(!is_prepared);
        is_prepared
    }

    /// Returns false, and withholds nothing, unless `request` fits into `stream` after a retirement.
    fn withhold_upgrade_capacity(&mut self, request: &Request, stream: StreamIndex) -> bool {
        let mut peak_loads_bps = None;
        self.ignores_transitions = true;
        self.run_transaction(|draft| {
            if draft.switch_rendition(request, stream, &mut { MAX_FAILED_SEARCHES }) {
                peak_loads_bps = Some(draft.ledger.settled.list_peak_loads_bps());
            }
            false
        });
        self.ignores_transitions = false;
        let peak_loads_bps = peak_loads_bps.filter(|_| self.has_transition());
        peak_loads_bps.map(|loads_bps| self.withhold_capacity(&loads_bps)).is_some()
    }

    /// Gives `supplier` room for a copy of `stream` after the retirements. Moves its edges, and
    /// downgrades what it supplies or backs up below `request`, the lowest quality rank first.
    /// Changes nothing, and returns false, if it had that room before or does not get it.
    fn release_for_upgrade(
        &mut self,
        request: &Request,
        stream: StreamIndex,
        supplier: HostIndex,
    ) -> bool {
        let copy_bps = self.streams[stream].usage.copy_bps;
        if self.get_headroom_bps(supplier) >= copy_bps {
            return false;
        }
        let move_edges = |draft: &mut Self| {
            draft.failed_releases.clear();
            draft.change_budgets(&[supplier], -draft.margin_bps);
            let is_released =
                draft.use_margin(|draft| draft.release_capacity(supplier, stream, Release::STAGED));
            draft.change_budgets(&[supplier], draft.margin_bps);
            is_released
        };
        if move_edges(self) {
            return true;
        }
        let mut victims = Vec::new();
        for (stream, state) in self.streams.iter().enumerate() {
            if state.tree.find_index(supplier).is_none()
                || self.find_lower_renditions(stream).is_empty()
            {
                continue;
            }
            for node in state.tree.nodes().iter().filter(|node| node.depends_on(supplier)) {
                if let Some(rank) = self.find_quality_rank(stream, node.host)
                    && rank < request.get_quality_rank()
                {
                    let is_backup = node.backup == Some(supplier);
                    let child_count = state.usage.count_children(node.host);
                    victims.push((rank, is_backup, child_count, stream, node.host));
                }
            }
        }
        victims.sort_unstable();
        // A later run would undo each downgrade that moving edges could have avoided.
        self.run_transaction(|draft| {
            victims.into_iter().any(|(.., stream, host)| {
                draft.run_transaction(|draft| {
                    draft.use_margin(|draft| {
                        draft.downgrade_subtree(request, stream, host, supplier)
                    })
                }) && (draft.get_headroom_bps(supplier) >= copy_bps || move_edges(draft))
            }) || move_edges(draft)
        })
    }

    /// Moves `host`, and the nodes that then need `supplier` or lose a backup, to the lowest rendition.
    /// Returns false if one does not fit there, or is not below `request`. Only a lower priority
    /// may be interrupted until a retirement.
    fn downgrade_subtree(
        &mut self,
        request: &Request,
        stream: StreamIndex,
        host: HostIndex,
        supplier: HostIndex,
    ) -> bool {
        if self.streams[stream].tree.find_node(host).is_none_or(|node| node.is_staged) {
            return false;
        }
        let old_tree = &self.streams[stream].tree;
        let unprotected_hosts = old_tree.list_unprotected_hosts();
        let lowest = self.find_lower_renditions(stream).end - 1;
        let mut removed_hosts = vec![];
        let mut next_host = Some(host);
        while let Some(host) = next_host {
            // The repair has added a removed relay again, as it would after each further removal.
            if removed_hosts.contains(&host) {
                return false;
            }
            removed_hosts.extend(self.remove_subscriber(stream, host, Some(supplier)));
            let hosts = self.streams[stream].tree.list_unprotected_hosts();
            next_host = hosts.into_iter().rfind(|host| !unprotected_hosts.contains(host));
        }
        removed_hosts.into_iter().all(|host| {
            let Some(quality_rank) = self.find_quality_rank(stream, host) else { return true };
            let mut insert = |is_staged| {
                let node = Node::new_detached(host, true, is_staged);
                self.insert_leaf(lowest, node, Guarantee::Protected)
            };
            quality_rank < request.get_quality_rank()
                && (insert(false) || (quality_rank.0 < request.rank && insert(true)))
        })
    }

    /// Runs `edit` with the full budgets.
    fn use_margin(&mut self, edit: impl FnOnce(&mut Self) -> bool) -> bool {
        self.change_all_budgets(self.margin_bps);
        let result = edit(self);
        self.change_all_budgets(-self.margin_bps);
        result
    }

    fn change_all_budgets(&mut self, change_bps: i64) {
        self.network.hosts.iter_mut().for_each(|host| host.budget_bps += change_bps);
    }
}
