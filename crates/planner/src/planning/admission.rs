//! Decides which subscriptions are served, and with which rendition.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::Range;

use trackmesh_protocol::ids::TrackId;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::plan::{Degradation, DegradationCause, DegradationState};

use super::draft::{Draft, Rank, Stream, StreamIndex};
use super::network::HostIndex;
use super::placement::Guarantee;
use super::release::Release;
use super::tree::Node;

/// Failed searches after which one run adds only leaves to a stream. Bounds the time in overload.
const MAX_FAILED_SEARCHES: u8 = 3;

/// A subscription whose publisher and subscriber are up, and that is not served at full quality.
struct Request {
    host: HostIndex,
    /// From full quality to the lowest rendition.
    renditions: Range<StreamIndex>,
    rank: Rank,
    since_version: u64,
}

impl Draft<'_> {
    /// Serves what fits, and returns the subscriptions that are inactive or shed.
    pub fn admit_subscriptions(&mut self) -> Vec<Degradation> {
        let mut unserved = Vec::new();
        let mut requests = self.collect_requests(&mut unserved);
        if requests.is_empty() {
            return unserved;
        }
        requests.sort_by_key(|request| {
            // Small trees have the fewest possible parents, so they choose first.
            let subscriber_count = self.streams[request.renditions.start].count_subscriptions();
            (Reverse(request.rank), request.since_version, subscriber_count)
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
        self.upgrade_renditions(&requests);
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

    /// Returns the requests, and adds the subscriptions that no uplink could serve to `unserved`.
    fn collect_requests(&self, unserved: &mut Vec<Degradation>) -> Vec<Request> {
        let mut requests = Vec::new();
        for (id, track) in &self.input.manifest.tracks {
            let renditions = self.find_renditions(*id);
            let primary = &self.streams[renditions.start].tree;
            for (host_id, subscription) in &track.subscriptions {
                let first = renditions.start
                    + self.streams[renditions.clone()].partition_point(|stream| {
                        !self.downlink_limits.permits_stream(stream.id, *host_id)
                    });
                let (state, cause) = match self.network.find_host(*host_id) {
                    _ if primary.nodes().is_empty() => {
                        (DegradationState::Inactive, DegradationCause::PublisherDown)
                    }
                    None => (DegradationState::Inactive, DegradationCause::SubscriberDown),
                    Some(_) if first == renditions.end => {
                        (DegradationState::Shed, DegradationCause::DownlinkCapacity)
                    }
                    Some(host) => {
                        let tree = &self.streams[first].tree;
                        if !tree.find_node(host).is_some_and(|node| node.is_subscriber) {
                            requests.push(Request {
                                host,
                                renditions: first..renditions.end,
                                rank: Rank::new(track.kind, subscription),
                                since_version: subscription.since_version,
                            });
                        }
                        continue;
                    }
                };
                unserved.push(Degradation {
                    track: *id,
                    host: *host_id,
                    state,
                    cause,
                    reservation: None,
                    unprotected_cause: None,
                    awaits_resumption: false,
                });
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

    /// Calls `admit_request` for each of `requests`, which have one rank, and returns those that
    /// fail. Interrupted subscriptions go first, and then always the host with the fewest tracks.
    fn admit_fairly<'r>(
        &mut self,
        requests: &[&'r Request],
        limits_reserve: bool,
        failure_counts: &mut [u8],
    ) -> Vec<&'r Request> {
        let Some(first) = requests.first() else { return Vec::new() };
        let kind = self.streams[first.renditions.start].kind;
        let mut track_counts = vec![0u32; self.network.hosts.len()];
        for stream in self.streams.iter().filter(|stream| stream.kind == kind) {
            stream
                .tree
                .nodes()
                .iter()
                .for_each(|node| track_counts[node.host] += u32::from(node.is_subscriber));
        }
        let mut queue =
            BinaryHeap::from_iter(requests.iter().enumerate().map(|(index, request)| {
                Reverse((!self.is_running(request), track_counts[request.host], index))
            }));
        let mut failed = Vec::new();
        while let Some(Reverse((is_new, queued_count, index))) = queue.pop() {
            let request = requests[index];
            self.forbids_new_reserve = limits_reserve && self.has_excess_reserve();
            let track_count = &mut track_counts[request.host];
            if queued_count < *track_count {
                queue.push(Reverse((is_new, *track_count, index)));
            } else if self.admit_request(request, self.is_overloaded, failure_counts) {
                *track_count += 1;
            } else {
                failed.push(request);
            }
        }
        failed.sort_by_key(|request| track_counts[request.host]);
        failed
    }

    /// Returns whether the committed plan reports `request` as shed.
    fn is_shed(&self, request: &Request) -> bool {
        let track = self.streams[request.renditions.start].id.track;
        crate::find_degradation(self.input.plan, track, self.network.hosts[request.host].id)
            .is_some_and(|entry| entry.state == DegradationState::Shed)
    }

    /// Returns whether the committed plan serves `request` with any rendition.
    fn is_running(&self, request: &Request) -> bool {
        let streams = &self.streams[request.renditions.clone()];
        streams.iter().any(|stream| stream.find_committed_node(request.host).is_some())
    }

    /// Returns the stream and node of the request's host, preferring one that delivers.
    fn find_request_node(&self, request: &Request) -> Option<(StreamIndex, Node)> {
        (request.renditions.clone())
            .filter_map(|stream| Some((stream, self.streams[stream].tree.find_node(request.host)?)))
            .min_by_key(|(_, node)| !node.is_subscriber)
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
        if self.input.is_canceled() {
            return false;
        }
        let Range { start, end } = request.renditions;
        let mut streams = if lowest_only { end - 1 } else { start }..end;
        // A staged subscription could wait seconds for the keyframe of another track's upgrade.
        let avoids_staging = streams.len() > 1
            && self.streams.iter().any(Stream::may_await_keyframe)
            && !self.streams[start..end].iter().any(Stream::may_await_keyframe);
        let node = Node::new_detached(request.host, true, false);
        if avoids_staging
            && streams.clone().any(|stream| self.insert_leaf(stream, node, Guarantee::Protected))
        {
            return true;
        }
        streams.any(|stream| {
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

    /// Serves `request` without a backup if no link for one exists, or by preempting another
    /// subscription. Otherwise returns why it is shed.
    fn admit_with_degradation(
        &mut self,
        request: &Request,
        failure_counts: &mut [u8],
    ) -> Result<(), DegradationCause> {
        if self.input.is_canceled() {
            return Err(DegradationCause::UplinkCapacity);
        }
        // Without a link to the publisher, only a better rendition may have a supplier.
        let host = request.host;
        let mut candidates =
            request.renditions.clone().rev().map(|it| (it, self.list_linked_suppliers(it, host)));
        let Some((stream, suppliers)) = candidates.find(|(_, hosts)| !hosts.is_empty()) else {
            let streams = &self.streams[request.renditions.clone()];
            let mut nodes = streams.iter().flat_map(|stream| stream.tree.nodes());
            return Err(if nodes.any(|node| self.network.get_link(host, node.host).is_usable) {
                DegradationCause::DelayBudget
            } else {
                DegradationCause::NoLink
            });
        };
        let request = &Request { renditions: request.renditions.start..stream + 1, ..*request };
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
    fn list_linked_suppliers(&self, stream: StreamIndex, host: HostIndex) -> Vec<HostIndex> {
        let relays = self.network.relays.iter().copied().filter(|relay| {
            self.network.get_link(host, *relay).is_usable
                && self.streams[stream].tree.find_index(*relay).is_none()
                && !self.list_linked_hosts(stream, *relay).is_empty()
        });
        self.list_linked_hosts(stream, host).into_iter().chain(relays).collect()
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

    fn upgrade_renditions(&mut self, requests: &[Request]) {
        let mut failure_counts = vec![0; self.streams.len()];
        // The upgrade of a running subscription awaits a keyframe, which delays retirements.
        let has_staged_node = self.has_staged_node();
        // Each uplink keeps room for one lowest rendition. Otherwise a later subscription would
        // fit only by interrupting a running one.
        let upgradable =
            requests.iter().filter(|request| self.is_overloaded && request.renditions.len() > 1);
        let margins_bps =
            upgradable.map(|request| self.streams[request.renditions.end - 1].usage.copy_bps);
        let margin_bps = margins_bps.min().unwrap_or(0);
        self.network.hosts.iter_mut().for_each(|host| host.budget_bps -= margin_bps);
        for request in requests {
            if !(has_staged_node && self.is_running(request)) {
                self.upgrade_rendition(request, &mut failure_counts);
            }
        }
        self.network.hosts.iter_mut().for_each(|host| host.budget_bps += margin_bps);
    }

    /// Moves a served request to the best rendition that fits without interrupting any subscriber.
    fn upgrade_rendition(&mut self, request: &Request, failure_counts: &mut [u8]) {
        let Some((current, node)) = self.find_request_node(request) else { return };
        if self.is_running(request) && self.is_track_changing(request.renditions.clone(), current) {
            return;
        }
        let (node, release) = (node.to_detached(), Release { is_staged: node.is_staged, depth: 0 });
        let may_move_edges = !self.streams.iter().any(Stream::may_await_keyframe);
        let better_renditions = request.renditions.start..current;
        for (stream, failure_count) in
            better_renditions.clone().zip(&mut failure_counts[better_renditions])
        {
            let may_search = may_move_edges && *failure_count < MAX_FAILED_SEARCHES;
            let unprotected_count = self.streams[current].tree.count_unprotected_nodes();
            if self.run_transaction(|draft| {
                (draft.insert_leaf(stream, node, Guarantee::Protected)
                    || (may_search && draft.insert_by_moving_edges(stream, node, release)))
                    && draft.remove_subscriber(current, node.host, None).len() == 1
                    && draft.streams[current].tree.count_unprotected_nodes() <= unprotected_count
            }) {
                return;
            }
            *failure_count += u8::from(may_search);
        }
    }

    /// Returns whether an upgrade from `current` must wait. The publisher defers the route that drops
    /// the subscriber until a keyframe, which would also defer each host that the route adds.
    fn is_track_changing(&self, renditions: Range<StreamIndex>, current: StreamIndex) -> bool {
        let state = &self.streams[current];
        self.streams[renditions].iter().any(|stream| stream.is_in_transition)
            || (state.tree.nodes().iter())
                .any(|node| node.is_subscriber && state.find_committed_node(node.host).is_none())
    }

    /// Adds the subscriptions that preemption removed to `unserved`.
    fn add_preempted_entries(&self, unserved: &mut Vec<Degradation>) {
        for request in self.collect_requests(&mut Vec::new()) {
            if self.find_request_node(&request).is_none() {
                let cause = DegradationCause::UplinkCapacity;
                unserved.push(self.create_shed_entry(
                    request.renditions.start,
                    request.host,
                    cause,
                ));
            }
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
        Degradation {
            track,
            host,
            state: DegradationState::Shed,
            cause,
            reservation: None,
            unprotected_cause: None,
            awaits_resumption: false,
        }
    }
}
