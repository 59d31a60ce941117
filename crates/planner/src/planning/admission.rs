//! Decides which subscriptions are served, and with which rendition.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use trackmesh_protocol::ids::TrackId;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::plan::{Degradation, DegradationCause, DegradationState};

use super::draft::{Draft, Stream, StreamIndex};
use super::fairness::FairQueue;
use super::network::HostIndex;
use super::placement::Guarantee;
use super::release::Release;
use super::target::Request;
use super::tree::Node;

/// Failed searches after which one run adds only leaves to a stream. Bounds the time in overload.
pub const MAX_FAILED_SEARCHES: u8 = 3;

impl Draft<'_> {
    /// Serves what fits, and returns the subscriptions that are inactive or shed.
    pub fn admit_subscriptions(&mut self) -> Vec<Degradation> {
        let mut unserved = Vec::new();
        let mut requests = self.collect_requests(&mut unserved);
        requests.sort_by_key(|request| {
            // Small trees have the fewest possible parents, so they choose first.
            let subscriber_count = self.streams[request.renditions.start].count_subscriptions();
            let is_hub = self.network.hubs.contains(&request.host);
            (Reverse(request.rank), !is_hub, request.since_version, subscriber_count)
        });
        let is_overloaded = self.is_overloaded;
        // In overload, the runs for the retirements of one change leave the search to the last of them.
        let defers_search = is_overloaded
            && self.has_staged_node()
            && requests.iter().all(|request| self.is_shed(request));
        let mut failure_counts =
            vec![u8::from(defers_search) * MAX_FAILED_SEARCHES; self.streams.len()];
        for same_rank in requests.chunk_by(|left, right| left.rank == right.rank) {
            // An order that serves every request need not be fair.
            if !is_overloaded && self.admit_all(same_rank) {
                continue;
            }
            let mut pending = Vec::from_iter(same_rank);
            if is_overloaded {
                pending = self.admit_fairly(&pending, true, &mut failure_counts);
                self.failed_releases.clear();
                failure_counts
                    .iter_mut()
                    .for_each(|count| *count = count.saturating_sub(u8::from(!defers_search)));
            }
            pending = self.admit_fairly(&pending, defers_search, &mut failure_counts);
            // Subscribers that were admitted later may provide the missing link or capacity.
            pending.retain(|request| !self.admit_request(request, false, &mut failure_counts));
            for request in pending {
                if let Err(cause) = self.admit_with_degradation(request, &mut failure_counts) {
                    unserved.push(self.create_shed_entry(
                        request.renditions.start,
                        request.host,
                        cause,
                    ));
                }
            }
        }
        self.forbids_new_reserve = false;
        self.readmit_preempted_audio(&unserved);
        if !self.skips_improvements {
            self.upgrade_renditions();
        }
        self.add_preempted_entries(&mut unserved);
        unserved
    }

    /// Audio that a higher priority has preempted still outranks video, so it passes admission again
    /// before this run withdraws its route. `unserved` lists the subscriptions that were refused.
    fn readmit_preempted_audio(&mut self, unserved: &[Degradation]) {
        let mut requests = self.collect_requests(&mut Vec::new());
        requests.retain(|request| {
            let stream = &self.streams[request.renditions.start];
            let key = (stream.id.track, self.network.hosts[request.host].id);
            stream.kind == TrackKind::Audio
                && self.is_running(request)
                && unserved.iter().all(|entry| (entry.track, entry.host) != key)
        });
        requests.sort_by_key(|request| (Reverse(request.rank), request.since_version));
        let mut failure_counts = vec![0; self.streams.len()];
        for request in requests {
            self.failed_releases.clear();
            if !self.admit_request(&request, false, &mut failure_counts) {
                // `add_preempted_entries` reports a failure.
                self.admit_with_degradation(&request, &mut failure_counts).ok();
            }
        }
    }

    /// Serves the subscriptions of `tracks` that fit without degrading another.
    pub fn admit_tracks(&mut self, tracks: &BTreeSet<TrackId>) {
        if tracks.is_empty() {
            return;
        }
        let mut failure_counts = vec![0; self.streams.len()];
        for request in self.collect_requests(&mut Vec::new()) {
            if tracks.contains(&self.streams[request.renditions.start].id.track) {
                self.admit_request(&request, self.is_overloaded, &mut failure_counts);
            }
        }
        self.failed_releases.clear();
    }

    /// Returns the subscriptions that are in no tree, and adds those that no uplink could serve to `unserved`.
    fn collect_requests(&self, unserved: &mut Vec<Degradation>) -> Vec<Request> {
        let mut requests = Vec::new();
        for (id, track) in &self.input.manifest.tracks {
            let renditions = self.find_renditions(*id);
            let primary = &self.streams[renditions.start].tree;
            for host_id in track.subscriptions.keys() {
                let (state, cause) = match self.network.find_host(*host_id) {
                    _ if primary.nodes().is_empty() => {
                        (DegradationState::Inactive, DegradationCause::PublisherDown)
                    }
                    None => (DegradationState::Inactive, DegradationCause::SubscriberDown),
                    Some(host) => {
                        let mut nodes = (self.streams[renditions.clone()].iter())
                            .filter_map(|stream| stream.tree.find_node(host));
                        if nodes.any(|node| node.is_subscriber) {
                            continue;
                        }
                        if let Some(request) = self.create_request(renditions.clone(), host) {
                            requests.push(request);
                            continue;
                        }
                        (DegradationState::Shed, DegradationCause::DownlinkCapacity)
                    }
                };
                unserved.push(Degradation::new(*id, *host_id, state, cause));
            }
        }
        requests
    }

    /// Serves all of `requests` in their order, or none.
    fn admit_all(&mut self, requests: &[Request]) -> bool {
        let mut failure_counts = vec![0; self.streams.len()];
        let is_admitted = self.run_transaction(|draft| {
            requests.iter().all(|request| draft.admit_request(request, false, &mut failure_counts))
        });
        self.failed_releases.clear();
        is_admitted
    }

    /// Calls `admit_request` for each of `requests`, which have one rank, and returns those that fail.
    fn admit_fairly<'r>(
        &mut self,
        requests: &[&'r Request],
        limits_reserve: bool,
        failure_counts: &mut [u8],
    ) -> Vec<&'r Request> {
        let Some(first) = requests.first() else { return Vec::new() };
        let kind = self.streams[first.renditions.start].kind;
        FairQueue::new(self, kind, requests, |_, _| true).serve_requests(|request| {
            self.forbids_new_reserve = limits_reserve && self.has_excess_reserve();
            self.admit_request(request, self.is_overloaded, failure_counts)
        })
    }

    /// Returns whether the committed plan reports `request` as shed.
    fn is_shed(&self, request: &Request) -> bool {
        let track = self.streams[request.renditions.start].id.track;
        crate::find_degradation(self.input.plan, track, self.network.hosts[request.host].id)
            .is_some_and(|entry| entry.state == DegradationState::Shed)
    }

    /// Serves `request` with protection and without degrading another subscription.
    fn admit_request(
        &mut self,
        request: &Request,
        lowest_only: bool,
        failure_counts: &mut [u8],
    ) -> bool {
        if let Some((stream, node)) = self.find_request_node(request) {
            self.replace_node(stream, Node { is_subscriber: true, ..node });
            return true;
        }
        let Range { start, end } = request.renditions;
        let streams = if lowest_only { end - 1 } else { start }..end;
        // A lower rendition bridges the wait of a staged subscription, unless the upgrade from it is
        // slow. Even then, staging could wait seconds for the keyframe of another track's upgrade.
        let avoids_staging = streams.len() > 1
            && (!self.streams[start].may_have_own_encoder()
                || (self.streams.iter().any(Stream::may_await_keyframe)
                    && !self.streams[start..end].iter().any(Stream::may_await_keyframe)));
        let node = Node::new_detached(request.host, true, false);
        if avoids_staging
            && streams.clone().any(|stream| self.insert_leaf(stream, node, Guarantee::Protected))
        {
            return true;
        }
        // Only a tree above the target may have a supplier with a link or with room.
        let oversized = (request.best_stream..start).rev().filter(|_| !lowest_only);
        streams.chain(oversized).any(|stream| {
            let may_search = failure_counts[stream] < MAX_FAILED_SEARCHES;
            let is_inserted = self.insert_subscriber(stream, request.host, may_search);
            failure_counts[stream] += u8::from(may_search && !is_inserted);
            is_inserted
        })
    }

    /// Adds `host` to this run's route or, if that does not fit, as a staged node.
    pub fn insert_subscriber(
        &mut self,
        stream: StreamIndex,
        host: HostIndex,
        may_search: bool,
    ) -> bool {
        [false, true].into_iter().any(|is_staged| {
            let node = Node::new_detached(host, true, is_staged);
            self.insert_leaf(stream, node, Guarantee::Protected)
                || (may_search
                    && self.insert_by_moving_edges(stream, node, Release { is_staged, depth: 0 }))
        })
    }

    /// Serves `request` without a backup if no link for one exists, by preempting another subscription,
    /// or without a backup in a session with hubs. Otherwise returns why it is shed.
    fn admit_with_degradation(
        &mut self,
        request: &Request,
        failure_counts: &mut [u8],
    ) -> Result<(), DegradationCause> {
        // Without a link to the publisher, only a better rendition may have a supplier.
        let host = request.host;
        let mut candidates =
            request.list_streams().rev().map(|it| (it, self.list_linked_suppliers(it, host)));
        let Some((stream, suppliers)) = candidates.find(|(_, hosts)| !hosts.is_empty()) else {
            let streams = &self.streams[request.list_streams()];
            let mut nodes = streams.iter().flat_map(|stream| stream.tree.nodes());
            return Err(if nodes.any(|node| self.network.get_link(host, node.host).is_usable) {
                DegradationCause::DelayBudget
            } else {
                DegradationCause::NoLink
            });
        };
        let renditions = request.renditions.start.min(stream)..stream + 1;
        let request = &Request { renditions, ..*request };
        if let [supplier] = suppliers[..]
            && self.insert_below_only_supplier(stream, host, supplier)
        {
            return Ok(());
        }
        // Preemption may interrupt a lower rank, and in overload also a downgraded subscription.
        let prefers_moves = Some(request.rank) > self.lowest_rank
            || (self.is_overloaded && request.renditions.len() > 1);
        if prefers_moves && let Some(result) = self.admit_by_lookahead(request) {
            return result;
        }
        if failure_counts[stream] < 2 * MAX_FAILED_SEARCHES {
            if self.insert_by_preemption(stream, host, request.rank, &suppliers) {
                return Ok(());
            }
            failure_counts[stream] += 1;
        }
        if !prefers_moves && let Some(result) = self.admit_by_lookahead(request) {
            return result;
        }
        // A session with hubs has uplink for all its demand, although a slow publisher may lack a reserve.
        let node = Node::new_detached(host, true, false);
        if !self.network.hubs.is_empty() && self.insert_leaf(stream, node, Guarantee::Unprotected) {
            return Ok(());
        }
        let state = &self.streams[stream];
        let has_parent = suppliers.iter().any(|parent| {
            state.tree.find_index(*parent).is_some()
                && self.get_headroom_bps(*parent) >= state.usage.copy_bps
        });
        Err(if has_parent {
            DegradationCause::BackupCapacity
        } else {
            DegradationCause::UplinkCapacity
        })
    }

    /// Lists the nodes of `stream`, and the relay nodes that could join it, that can supply `host`.
    /// Without any, lists one performer that could join it.
    fn list_linked_suppliers(&self, stream: StreamIndex, host: HostIndex) -> Vec<HostIndex> {
        let can_join = |relay: &HostIndex| {
            self.network.get_link(host, *relay).is_usable
                && self.streams[stream].tree.find_index(*relay).is_none()
                && !self.list_linked_hosts(stream, *relay).is_empty()
        };
        let mut suppliers = self.list_linked_hosts(stream, host);
        suppliers.extend(self.network.relays.iter().copied().filter(can_join));
        if suppliers.is_empty() {
            suppliers
                .extend(self.list_relaying_performers(stream, host).into_iter().find(can_join));
        }
        suppliers
    }

    /// Adds `host` without a backup, if necessary after moving other edges away from `supplier`.
    fn insert_below_only_supplier(
        &mut self,
        stream: StreamIndex,
        host: HostIndex,
        supplier: HostIndex,
    ) -> bool {
        let insert = |draft: &mut Self, is_staged| {
            draft.insert_leaf(
                stream,
                Node::new_detached(host, true, is_staged),
                Guarantee::Unprotected,
            )
        };
        // A child of the publisher needs no backup, so `insert_subscriber` covers those moves.
        let is_publisher = supplier == self.streams[stream].tree.nodes()[0].host;
        insert(self, false)
            || !is_publisher
                && [false, true].into_iter().any(|is_staged| {
                    let release = Release { is_staged, depth: 0 };
                    self.retry_with_releases(stream, &[supplier], release, &|draft| {
                        insert(draft, is_staged)
                    })
                })
    }

    /// Returns `None` if no chain of moves makes room for `request`.
    fn admit_by_lookahead(&mut self, request: &Request) -> Option<Result<(), DegradationCause>> {
        let remaining_lookaheads = self.remaining_lookaheads.checked_sub(1)?;
        // The subscribers of one full stream must not use up the lookaheads of all others.
        let stream = request.renditions.end - 1;
        let publisher = self.streams[stream].tree.nodes()[0].host;
        let has_direct_link = self.network.get_link(request.host, publisher).is_usable;
        if has_direct_link && self.failed_lookaheads.contains(&stream) {
            return None;
        }
        if !self.prepare_insertion(stream, request.host) {
            self.failed_lookaheads.extend(has_direct_link.then_some(stream));
            self.remaining_lookaheads = remaining_lookaheads;
            return None;
        }
        Some(self.find_request_node(request).map(drop).ok_or(DegradationCause::RouteTransition))
    }

    /// Adds the subscriptions that preemption removed to `unserved`.
    fn add_preempted_entries(&self, unserved: &mut Vec<Degradation>) {
        for request in self.collect_requests(&mut Vec::new()) {
            let cause = DegradationCause::UplinkCapacity;
            unserved.push(self.create_shed_entry(request.renditions.start, request.host, cause));
        }
        // The sort is stable, so an earlier entry with a specific cause remains.
        unserved.sort_by_key(|entry| (entry.track, entry.host));
        unserved.dedup_by_key(|entry| (entry.track, entry.host));
    }

    fn create_shed_entry(
        &self,
        stream: StreamIndex,
        host: HostIndex,
        cause: DegradationCause,
    ) -> Degradation {
        let (track, host) = (self.streams[stream].id.track, self.network.hosts[host].id);
        Degradation::new(track, host, DegradationState::Shed, cause)
    }
}
