//! Pauses the video that exceeds this host's downlink while no director can shed it.

use std::cmp::Reverse;
use std::time::Duration;

use trackmesh_protocol::ids::{HostId, RouteId};
use trackmesh_protocol::manifest::TrackKind;

use super::Relay;
use super::stream::Stream;
use crate::links::Links;
use crate::message::Signal;

/// Outlasts the loss of several requests, which repeat with the advertisements.
const PAUSE_DURATION: Duration = Duration::from_millis(500);
/// The share of the downlink estimate that media may take, as in a plan.
const BUDGET_PERCENT: u64 = 90;
/// A paused stream still has a segment each second.
const MAX_MESSAGE_INTERVAL: Duration = Duration::from_millis(2500);

impl Relay {
    /// Sets `RoutePosition::is_paused` for every route, and asks the parents to stop those copies.
    pub(super) fn review_downlink(&mut self, links: &mut Links, has_director: bool) {
        let estimate_bps = links.endpoint.downlink_estimate_bps().filter(|_| !has_director);
        let mut inputs = Vec::new();
        for stream in self.streams.values_mut() {
            stream.positions.values_mut().for_each(|position| position.is_paused = false);
            if estimate_bps.is_some()
                && links.now - stream.last_message_at < MAX_MESSAGE_INTERVAL
                && let Some((_, live)) = stream.segments.last_key_value()
                && !live.segment.is_idle
                && let Some(position) = stream.positions.get_mut(&live.route_id)
                && !position.is_unused(links)
                && let Some(parent) = position.upstream.as_ref().map(|upstream| upstream.parent)
            {
                inputs.push((position, parent));
            }
        }
        // A plan that was made for this estimate stays in force.
        let load_bps: u64 = inputs.iter().map(|(it, _)| it.route.wire_bitrate_bps()).sum();
        let Some(estimate_bps) = estimate_bps.filter(|bps| load_bps > *bps) else { return };
        inputs.sort_by_key(|(position, _)| {
            let track = self.delivery.manifest.tracks.get(&position.route.stream.track);
            let subscription = track.and_then(|track| track.subscriptions.get(&links.local_host));
            let child_count = position.outputs.iter().filter(|it| it.lease.is_none()).count();
            (position.route.kind, Reverse((subscription.map(|it| it.priority), child_count)))
        });
        let mut remaining_bps = (estimate_bps / 100 * BUDGET_PERCENT)
            .saturating_sub(links.endpoint.downlink_reserve_bps());
        for (position, parent) in inputs {
            let route = &position.route;
            if route.kind == TrackKind::Audio || route.wire_bitrate_bps() <= remaining_bps {
                remaining_bps = remaining_bps.saturating_sub(route.wire_bitrate_bps());
            } else {
                links.send_signal(parent, route.stream, &Signal::PauseRequest { route: route.id });
                position.is_paused = true;
            }
        }
    }
}

impl Stream {
    pub fn handle_pause_request(&mut self, links: &Links, peer: HostId, route: RouteId) {
        let Some(position) = self.positions.get_mut(&route) else { return };
        if let Some(output) = position.outputs.iter_mut().find(|output| output.host == peer) {
            output.paused_until = links.now + PAUSE_DURATION;
        }
    }
}
