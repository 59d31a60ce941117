//! Selects the subscriptions and renditions that fit a host's measured downlink.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use trackmesh_protocol::ids::{HostId, StreamId, TrackId};
use trackmesh_protocol::manifest::{Track, TrackKind};
use trackmesh_protocol::route::estimate_wire_bitrate_bps;

use super::draft::{Draft, Rank, Stream};
use super::network::{HostCapacity, HostIndex, Network};
use crate::PlanInput;

/// The rest of a downlink carries feedback and repairs, and drains the queue after a keyframe.
const BUDGET_PERCENT: u64 = 90;
/// The heartbeats of a link without media.
const LINK_SIGNALING_BPS: u64 = 2000;
/// The least margin of a subscription, for its advertisements and the heartbeats between its frames.
const MIN_AUDIO_MARGIN_BPS: u64 = 12_000;
const MIN_VIDEO_MARGIN_BPS: u64 = 30_000;

/// The best permitted rendition of each track that a host with a slow downlink may subscribe to or, as
/// a relay node, forward; `None` if none is.
pub struct DownlinkLimits(BTreeMap<(TrackId, HostId), Option<u8>>);

impl DownlinkLimits {
    pub fn new(input: &PlanInput, network: &Network) -> Self {
        let mut limits = Self(BTreeMap::new());
        for host in &network.hosts {
            let measurement = &input.measurements[&host.id];
            let Some(estimate_bps) = measurement.downlink_estimate_bps else { continue };
            let signaling_bps = measurement.links.len() as u64 * LINK_SIGNALING_BPS;
            let mut remaining_bps = estimate_bps.saturating_sub(signaling_bps);
            let groups = if host.is_relay {
                group_relayed_tracks(input, network, host.id)
            } else {
                vec![list_tracks_by_rank(input, host.id)]
            };
            for tracks in groups {
                remaining_bps = limits.add_tracks(input, host, tracks, remaining_bps);
            }
        }
        limits
    }

    pub fn permits_stream(&self, stream: StreamId, host: HostId) -> bool {
        let limit = self.0.get(&(stream.track, host));
        limit.is_none_or(|best| best.is_some_and(|best| stream.rendition >= best))
    }

    /// Admits `tracks` at their lowest rendition, then upgrades them in the same order. Returns the
    /// capacity that remains.
    fn add_tracks(
        &mut self,
        input: &PlanInput,
        &HostCapacity { id: host, is_relay, .. }: &HostCapacity,
        tracks: Vec<(TrackId, &Track)>,
        mut remaining_bps: u64,
    ) -> u64 {
        let reserve_bps = input.measurements[&host].downlink_reserve_bps;
        // Audio has no bursts, so it needs only half of the reserve.
        let get_reserve_bps = |track: &Track| match track.kind {
            TrackKind::Audio => reserve_bps / 2,
            TrackKind::Video => reserve_bps,
        };
        let mut admitted = Vec::new();
        for (id, track) in tracks {
            let renditions = input.list_renditions(id).into_iter();
            let mut bitrates_bps = Vec::from_iter(renditions.map(|(stream, bitrate_bps)| {
                (stream.rendition, compute_required_bps(track.kind, bitrate_bps))
            }));
            if is_relay {
                // It may forward all permitted renditions at once.
                for index in (1..bitrates_bps.len()).rev() {
                    bitrates_bps[index - 1].1 += bitrates_bps[index].1;
                }
            }
            let (_, lowest_bps) = bitrates_bps[bitrates_bps.len() - 1];
            if lowest_bps <= remaining_bps.saturating_sub(get_reserve_bps(track)) {
                remaining_bps -= lowest_bps;
                admitted.push((id, track, bitrates_bps, lowest_bps));
            } else {
                self.0.insert((id, host), None);
            }
        }
        for (id, track, bitrates_bps, lowest_bps) in admitted {
            let max_bps = lowest_bps + remaining_bps.saturating_sub(get_reserve_bps(track));
            let (rendition, required_bps) =
                bitrates_bps[bitrates_bps.iter().take_while(|(_, bps)| *bps > max_bps).count()];
            remaining_bps = remaining_bps + lowest_bps - required_bps;
            self.0.insert((id, host), Some(rendition));
        }
        remaining_bps
    }
}

/// Lists the active tracks to which `host` subscribes. Within a rank, running ones come first.
fn list_tracks_by_rank<'a>(input: &PlanInput<'a>, host: HostId) -> Vec<(TrackId, &'a Track)> {
    let mut tracks: Vec<_> = (input.manifest.tracks.iter().map(|(id, track)| (*id, track)))
        .filter(|(_, track)| track.subscriptions.contains_key(&host))
        .filter(|(_, track)| input.measurements.contains_key(&track.publisher))
        .collect();
    tracks.sort_by_cached_key(|&(id, track)| {
        let subscription = &track.subscriptions[&host];
        let is_running = is_in_route(input, id, host);
        (Reverse(Rank::new(track.kind, subscription)), !is_running, subscription.since_version)
    });
    tracks
}

/// Groups all tracks in the order in which `relay` admits them: those with a subscriber that has a
/// link to `relay` but none to the publisher, the others that it forwards, and the rest.
fn group_relayed_tracks<'a>(
    input: &PlanInput<'a>,
    network: &Network,
    relay: HostId,
) -> Vec<Vec<(TrackId, &'a Track)>> {
    let is_linked = |host, peer| {
        let ends = network.find_host(host).zip(network.find_host(peer));
        ends.is_some_and(|(host, peer)| network.get_link(host, peer).is_usable)
    };
    let mut groups = [Vec::new(), Vec::new(), Vec::new()];
    for (&id, track) in &input.manifest.tracks {
        let find_best = |predicate: &dyn Fn(HostId) -> bool| {
            let subscriptions = track.subscriptions.iter().filter(|(host, _)| predicate(**host));
            subscriptions
                .map(|(_, entry)| (Reverse(Rank::new(track.kind, entry)), entry.since_version))
                .min()
        };
        let Some(best) = find_best(&|_| input.measurements.contains_key(&track.publisher)) else {
            continue;
        };
        let is_running = is_in_route(input, id, relay);
        let dependent =
            find_best(&|host| is_linked(host, relay) && !is_linked(host, track.publisher));
        let (rank, since_version) = dependent.unwrap_or(best);
        let group = if dependent.is_some() { 0 } else { 1 + usize::from(!is_running) };
        groups[group].push(((rank, !is_running, since_version), id, track));
    }
    Vec::from(groups.map(|mut group| {
        group.sort_by_key(|(key, ..)| *key);
        group.into_iter().map(|(_, id, track)| (id, track)).collect()
    }))
}

/// Returns whether `host` is a planned node in a current route of `track`.
fn is_in_route(input: &PlanInput, track: TrackId, host: HostId) -> bool {
    let renditions = StreamId::primary(track)..=StreamId { track, rendition: u8::MAX };
    (input.plan.streams.range(renditions))
        .any(|(_, routes)| routes.current.find_planned_index(host).is_some())
}

impl Draft<'_> {
    /// Returns whether the downlink of `host` permits `stream`.
    pub fn fits_downlink(&self, stream: &Stream, host: HostIndex) -> bool {
        self.downlink_limits.permits_stream(stream.id, self.network.hosts[host].id)
    }

    /// Returns whether `host` has no link to the publisher of `stream`, and links only to relay nodes
    /// whose downlinks do not permit `stream`.
    pub fn lacks_relay_downlink(&self, stream: &Stream, host: HostIndex) -> bool {
        let is_linked = |other: HostIndex| self.network.get_link(host, other).is_usable;
        let mut relays = self.network.relays.iter().filter(|relay| is_linked(**relay)).peekable();
        !is_linked(stream.tree.nodes()[0].host)
            && relays.peek().is_some()
            && relays.all(|relay| !self.fits_downlink(stream, *relay))
    }
}

/// Returns the downlink that a stream of `bitrate_bps` needs, with its margin.
fn compute_required_bps(kind: TrackKind, bitrate_bps: u64) -> u64 {
    let min_margin_bps = match kind {
        TrackKind::Audio => MIN_AUDIO_MARGIN_BPS,
        TrackKind::Video => MIN_VIDEO_MARGIN_BPS,
    };
    let wire_bps = estimate_wire_bitrate_bps(kind, bitrate_bps);
    (wire_bps * 100 / BUDGET_PERCENT).max(wire_bps + min_margin_bps)
}
