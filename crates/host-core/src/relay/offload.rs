//! Frees capacity on a full uplink for a starved host, by moving other copies to other suppliers.
//!
//! Only members of a route can supply it, so spare capacity elsewhere helps an orphan only through
//! such a move. `upstream/supplier_search.rs` has the receiving side.

use std::cmp::Reverse;
use std::time::Duration;

use trackmesh_protocol::ids::{HostId, RouteId};
use trackmesh_protocol::time::MonotonicTime;

use super::Streams;
use super::stream::Stream;
use crate::links::Links;
use crate::message::Signal;

pub(super) const OFFLOAD_REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// Covers the time until a starved host repeats its request.
const SHORTFALL_DURATION: Duration = Duration::from_millis(500);
/// A copy below the shortfall could take the spare capacity that a sufficient one needs, so it
/// moves only after this time.
const SMALL_COPY_DELAY: Duration = Duration::from_millis(200);
/// Each request can start a duplicate copy at another host.
const MAX_OFFLOAD_CANDIDATES: usize = 8;

/// The capacity that this uplink lacked for the latest lease that it declined to a starved host.
#[derive(Clone, Copy)]
struct Shortfall {
    bitrate_bps: u64,
    started_at: MonotonicTime,
    expires_at: MonotonicTime,
}

pub(super) struct Offloader {
    shortfall: Option<Shortfall>,
    next_request_at: MonotonicTime,
}

impl Offloader {
    pub fn new(now: MonotonicTime) -> Self {
        Self { shortfall: None, next_request_at: now }
    }

    pub fn record_shortfall(&mut self, now: MonotonicTime, bitrate_bps: u64) {
        let started_at = self.shortfall.map_or(now, |shortfall| shortfall.started_at);
        self.shortfall =
            Some(Shortfall { bitrate_bps, started_at, expires_at: now + SHORTFALL_DURATION });
    }

    pub fn has_shortfall(&self) -> bool {
        self.shortfall.is_some()
    }

    /// Sends `Signal::OffloadRequest` for each released copy whose capacity is needed, and for
    /// further copies during a shortfall.
    pub fn send_due_requests(&mut self, links: &mut Links, streams: &Streams) {
        let now = links.now;
        if now < self.next_request_at {
            return;
        }
        self.next_request_at = now + OFFLOAD_REQUEST_INTERVAL;
        self.shortfall.take_if(|shortfall| now >= shortfall.expires_at);
        let (mut candidates, mut released) = (Vec::new(), Vec::new());
        let active_streams = streams.values().filter(|stream| stream.is_active(now));
        for position in active_streams.filter_map(|stream| stream.get_current_position()) {
            for output in &position.outputs {
                if output.sending && !self.has_shortfall() {
                    continue;
                }
                if now < output.released_until {
                    released.push((&position.route, output.host));
                } else if output.sending && position.route.nodes.len() > 2 {
                    candidates.push((&position.route, output.host));
                }
            }
        }
        if let Some(shortfall) = self.shortfall
            && now - shortfall.started_at < SMALL_COPY_DELAY
        {
            candidates.retain(|(route, _)| route.wire_bitrate_bps() >= shortfall.bitrate_bps);
        }
        candidates.sort_by_key(|(route, _)| Reverse(route.wire_bitrate_bps()));
        for (route, host) in candidates.into_iter().take(MAX_OFFLOAD_CANDIDATES).chain(released) {
            links.send_signal(host, route.stream, &Signal::OffloadRequest { route: route.id });
        }
    }
}

impl Stream {
    pub fn handle_offload_request(&mut self, links: &mut Links, peer: HostId, route: RouteId) {
        let Some(position) = self.positions.get_mut(&route) else { return };
        let Some(upstream) = &mut position.upstream else { return };
        if upstream.extend_parent_release(links.now, peer) {
            return links.send_signal(peer, self.id, &Signal::RepairRelease { route });
        }
        upstream.start_supplier_search(links.now, peer);
        self.review_upstreams(links);
    }

    /// Ends the lease of `peer` or, if `peer` is a child, lets any other copy displace its own.
    pub fn handle_release(&mut self, links: &Links, peer: HostId, route: RouteId) {
        let Some(position) = self.positions.get_mut(&route) else { return };
        position.outputs.retain(|output| output.host != peer || output.lease.is_none());
        if let Some(child) = position.outputs.iter_mut().find(|output| output.host == peer) {
            child.released_until =
                links.now + links.get_round_trip(peer) + 3 * OFFLOAD_REQUEST_INTERVAL;
        }
    }
}
