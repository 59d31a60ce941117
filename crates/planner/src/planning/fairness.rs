//! Orders subscriptions of one rank so that hosts, and then publishers, get equal service.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use trackmesh_protocol::manifest::TrackKind;

use super::draft::{Draft, StreamIndex};
use super::network::HostIndex;
use super::target::Request;

/// Whether the request is new, its host's service, its slot area and age, its publisher's service,
/// and its index. Service only grows, so a queued key is never above the current one.
type Key = (bool, u32, Reverse<u32>, u64, u32, usize);

/// Yields interrupted subscriptions first, and then always one of the host that has been served
/// least: its largest slot, the oldest, and from the publisher with the lowest share served.
pub struct FairQueue<'r> {
    /// Each with its publisher, and whether it is new.
    requests: Vec<(&'r Request, HostIndex, bool)>,
    heap: BinaryHeap<Reverse<Key>>,
    /// By host: its served subscriptions.
    served_counts: Vec<u32>,
    /// By host: the served subscriptions to its tracks, and all of them.
    publisher_counts: Vec<(u32, u32)>,
    /// Below overload, the order of `requests` decides instead, which aims to serve all of them.
    balances_publishers: bool,
}

impl<'r> FairQueue<'r> {
    /// `is_served` selects the subscribers of the trees of `kind` that count as served.
    pub fn new(
        draft: &Draft,
        kind: TrackKind,
        requests: &[&'r Request],
        is_served: impl Fn(StreamIndex, HostIndex) -> bool,
    ) -> Self {
        let host_count = draft.network.hosts.len();
        let (mut served_counts, mut publisher_counts) =
            (vec![0; host_count], vec![(0, 0); host_count]);
        for (stream, state) in draft.streams.iter().enumerate() {
            let Some(root) = state.tree.nodes().first().filter(|_| state.kind == kind) else {
                continue;
            };
            if stream == 0 || draft.streams[stream - 1].id.track != state.id.track {
                publisher_counts[root.host].1 += state.count_subscriptions() as u32;
            }
            let subscribers = state.tree.nodes().iter().filter(|node| node.is_subscriber);
            for node in subscribers.filter(|node| is_served(stream, node.host)) {
                served_counts[node.host] += 1;
                publisher_counts[root.host].0 += 1;
            }
        }
        let requests = Vec::from_iter(requests.iter().map(|&request| {
            let publisher = draft.streams[request.renditions.start].tree.nodes()[0].host;
            (request, publisher, !draft.is_running(request))
        }));
        let (heap, balances_publishers) = (BinaryHeap::new(), draft.is_overloaded);
        let mut queue =
            Self { requests, heap, served_counts, publisher_counts, balances_publishers };
        queue.heap =
            (0..queue.requests.len()).map(|index| Reverse(queue.compute_key(index))).collect();
        queue
    }

    /// Calls `serve` for each request, and returns those for which it is false, least served first.
    pub fn serve_requests(mut self, mut serve: impl FnMut(&Request) -> bool) -> Vec<&'r Request> {
        let mut failed = Vec::new();
        while let Some(Reverse(queued_key @ (.., index))) = self.heap.pop() {
            let (key, (request, publisher, _)) = (self.compute_key(index), self.requests[index]);
            if queued_key < key {
                self.heap.push(Reverse(key));
            } else if serve(request) {
                self.served_counts[request.host] += 1;
                self.publisher_counts[publisher].0 += 1;
            } else {
                failed.push(request);
            }
        }
        failed.sort_by_key(|request| self.served_counts[request.host]);
        failed
    }

    fn compute_key(&self, index: usize) -> Key {
        let (request, publisher, is_new) = self.requests[index];
        let (served_count, total_count) = self.publisher_counts[publisher];
        let served_permille =
            u32::from(self.balances_publishers) * served_count * 1000 / total_count.max(1);
        let (host_count, area) = (self.served_counts[request.host], request.slot_area);
        (is_new, host_count, Reverse(area), request.since_version, served_permille, index)
    }
}
