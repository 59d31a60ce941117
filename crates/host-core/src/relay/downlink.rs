//! Pauses the video that exceeds this host's downlink, until a plan removes it or the downlink recovers.

use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::time::MonotonicTime;

use super::{ADVERTISEMENT_INTERVAL, Streams};
use crate::links::Links;
use crate::message::Signal;

/// A receiver repeats `Signal::Pause` with its advertisements, so a pause outlasts two late ones.
const PAUSE_DURATION: Duration = ADVERTISEMENT_INTERVAL.saturating_mul(3);
/// A stream without a message for this long takes no capacity. A paused one gets advertisements.
const MAX_MESSAGE_INTERVAL: Duration = Duration::from_secs(1);

/// The hosts that have paused one stream, each until a time. They may include this host.
#[derive(Default)]
pub(super) struct PausedHosts(Vec<(HostId, MonotonicTime)>);

impl PausedHosts {
    pub fn insert_host(&mut self, now: MonotonicTime, host: HostId) {
        self.0.retain(|(other, until)| *other != host && now < *until);
        self.0.push((host, now + PAUSE_DURATION));
    }

    pub fn contains_host(&self, now: MonotonicTime, host: HostId) -> bool {
        self.0.iter().any(|(other, until)| *other == host && now < *until)
    }
}

/// Keeps all audio, and then as many video streams as fit.
pub(super) fn pause_excess_streams(links: &mut Links, streams: &mut Streams) {
    let inputs = streams.values_mut().filter_map(|stream| {
        let position = stream.get_current_position()?;
        let priority = (position.route.kind, position.route.wire_bitrate_bps());
        let parent = position.upstream.as_ref()?.parent;
        (links.now - stream.last_message_at < MAX_MESSAGE_INTERVAL)
            .then_some((priority, parent, stream))
    });
    let mut inputs = Vec::from_iter(inputs);
    let routed_bps = inputs.iter().map(|((_, bitrate_bps), ..)| bitrate_bps).sum();
    links.endpoint.set_routed_downlink(routed_bps);
    let Some(estimate_bps) = links.endpoint.downlink_estimate_bps() else { return };
    let mut remaining_bps = estimate_bps.saturating_sub(links.endpoint.downlink_reserve_bps());
    inputs.sort_by_key(|(priority, ..)| *priority);
    for ((kind, bitrate_bps), parent, stream) in inputs {
        if kind == TrackKind::Audio || bitrate_bps <= remaining_bps {
            remaining_bps = remaining_bps.saturating_sub(bitrate_bps);
        } else {
            stream.paused_hosts.insert_host(links.now, links.local_host);
            links.send_signal(parent, stream.id, &Signal::Pause);
        }
    }
}
