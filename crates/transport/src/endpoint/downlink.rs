//! The downlink estimate, and the requests for the padding of its probes.

use std::time::Duration;

use rand::seq::IteratorRandom;

use super::Endpoint;
use crate::downlink::Padding;
use crate::frame::PaddingRequest;

/// Several peers share a probe, so that no single uplink or path determines its result.
const MIN_PROBE_PEER_COUNT: u64 = 3;
const MAX_PROBE_PEER_COUNT: u64 = 8;
/// A peer sends at least 125 packets a second, so a smaller share only raises the packet rate.
const MIN_PADDING_BPS_PER_PEER: u64 = 400_000;
/// Heavy loss makes working peers suspected, so only this much silence excludes one from a probe.
const MAX_PEER_SILENCE: Duration = Duration::from_millis(700);

impl Endpoint {
    /// Returns the IP rate that the downlink sustains, if it has recently been a bottleneck.
    pub fn downlink_estimate_bps(&self) -> Option<u64> {
        self.context.downlink.get_capacity_bps()
    }

    /// Returns the part of the downlink estimate that must stay free of video.
    pub fn downlink_reserve_bps(&self) -> u64 {
        self.context.downlink.get_reserve_bps()
    }

    /// Sets the IP rate of all the host's subscriptions. A downlink well above it is not probed.
    pub fn set_downlink_demand(&mut self, demand_bps: u64) {
        self.context.downlink.demand_bps = demand_bps;
    }

    /// Sets the number of hosts in the session, including those to which this host has no link.
    pub fn set_session_host_count(&mut self, host_count: usize) {
        self.context.downlink.sole_link.session_host_count = host_count;
    }

    /// Divides `padding` among random peers. Nearer ones wait, so that it all arrives together.
    pub(crate) fn request_padding(&mut self, padding: Padding) {
        let peer_count = (padding.rate_bps / MIN_PADDING_BPS_PER_PEER)
            .clamp(MIN_PROBE_PEER_COUNT, MAX_PROBE_PEER_COUNT);
        let round_trips = (self.links.iter().enumerate())
            .filter_map(|(index, link)| {
                let connection = link.as_ref()?.connection.as_ref()?;
                (!connection.is_on_lan()).then(|| (index, connection.get_status()))
            })
            .filter(|(_, status)| self.now - status.last_received_at < MAX_PEER_SILENCE)
            .map(|(index, status)| (index, status.min_round_trip))
            .sample(&mut self.context.rng, peer_count as usize);
        let max_round_trip = round_trips.iter().map(|(_, time)| *time).max().unwrap_or_default();
        self.context.counters.downlink_probes += 1;
        for &(index, round_trip) in &round_trips {
            let rate_kbps = padding.rate_bps / 1000 / round_trips.len() as u64;
            let request = PaddingRequest {
                delay_ms: (max_round_trip - round_trip).as_millis().try_into().unwrap_or(u8::MAX),
                duration_ms: padding.duration.as_millis().try_into().unwrap_or(u8::MAX),
                rate_kbps: rate_kbps.try_into().unwrap_or(u16::MAX),
            };
            self.modify_connection(index, |connection| connection.padding_request = Some(request));
        }
    }
}
