//! Selects the subscriptions and renditions that fit a host's measured downlink, or that of the
//! relay nodes through which it receives everything.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use trackmesh_protocol::ids::{HostId, StreamId, TrackId};
use trackmesh_protocol::manifest::{HostRole, Track, TrackKind};
use trackmesh_protocol::measurement::HostMeasurement;
use trackmesh_protocol::route::estimate_wire_bitrate_bps;

use super::draft::Rank;
use super::target::Targets;
use crate::PlanInput;

/// The rest of a downlink carries feedback and repairs, and drains the queue after a keyframe.
const BUDGET_PERCENT: u64 = 90;
/// The heartbeats of a link without media.
const LINK_SIGNALING_BPS: u64 = 2000;
/// The least margin of a subscription, for its advertisements and the heartbeats between its frames.
const MIN_AUDIO_MARGIN_BPS: u64 = 12_000;
const MIN_VIDEO_MARGIN_BPS: u64 = 30_000;

/// What a slow downlink has for media, and the part of it that must stay free of video.
#[derive(Clone, Copy, Default)]
struct Downlink {
    capacity_bps: u64,
    reserve_bps: u64,
}

impl Downlink {
    fn new(measurement: &HostMeasurement) -> Option<Self> {
        let signaling_bps = measurement.links.len() as u64 * LINK_SIGNALING_BPS;
        let capacity_bps = measurement.downlink_estimate_bps?.saturating_sub(signaling_bps);
        Some(Self { capacity_bps, reserve_bps: measurement.downlink_reserve_bps })
    }
}

/// The best permitted rendition of each subscription at a host with a slow downlink; `None` if none is.
pub struct DownlinkLimits(BTreeMap<(TrackId, HostId), Option<u8>>);

impl DownlinkLimits {
    pub fn new(input: &PlanInput, targets: &Targets) -> Self {
        let mut limits = Self(BTreeMap::new());
        let relayed_downlinks = divide_relay_downlinks(input);
        for (host, measurement) in input.measurements {
            let downlinks = [Downlink::new(measurement), relayed_downlinks.get(host).copied()];
            let slowest = (downlinks.into_iter().flatten())
                .min_by_key(|it| it.capacity_bps.saturating_sub(it.reserve_bps));
            if let Some(Downlink { capacity_bps, reserve_bps }) = slowest {
                limits.add_host(input, targets, *host, capacity_bps, reserve_bps);
            }
        }
        limits
    }

    pub fn permits_stream(&self, stream: StreamId, host: HostId) -> bool {
        let limit = self.0.get(&(stream.track, host));
        limit.is_none_or(|best| best.is_some_and(|best| stream.rendition >= best))
    }

    /// Admits subscriptions at their lowest rendition, then upgrades them by rank and slot area.
    fn add_host(
        &mut self,
        input: &PlanInput,
        targets: &Targets,
        host: HostId,
        mut remaining_bps: u64,
        reserve_bps: u64,
    ) {
        // Audio has no bursts, so it needs only half of the reserve.
        let get_reserve_bps = |track: &Track| match track.kind {
            TrackKind::Audio => reserve_bps / 2,
            TrackKind::Video => reserve_bps,
        };
        let mut admitted = Vec::new();
        for (id, track) in list_tracks_by_rank(input, targets, host) {
            let renditions = input.list_renditions(id);
            let numbers = renditions.iter().map(|(stream, _)| stream.rendition);
            let target_index = targets.get_target(id, host).select_index(numbers);
            let renditions = renditions.into_iter().skip(target_index);
            let bitrates_bps = Vec::from_iter(renditions.map(|(stream, bitrate_bps)| {
                (stream.rendition, compute_required_bps(track.kind, bitrate_bps))
            }));
            let (_, lowest_bps) = bitrates_bps[bitrates_bps.len() - 1];
            if lowest_bps <= remaining_bps.saturating_sub(get_reserve_bps(track)) {
                remaining_bps -= lowest_bps;
                admitted.push((id, track, bitrates_bps, lowest_bps));
            } else {
                self.0.insert((id, host), None);
            }
        }
        admitted.sort_by_key(|(id, track, ..)| {
            let rank = Rank::new(track.kind, &track.subscriptions[&host]);
            Reverse((rank, targets.get_target(*id, host).slot_area))
        });
        for (id, track, bitrates_bps, lowest_bps) in admitted {
            let max_bps = lowest_bps + remaining_bps.saturating_sub(get_reserve_bps(track));
            let (rendition, required_bps) =
                bitrates_bps[bitrates_bps.iter().take_while(|(_, bps)| *bps > max_bps).count()];
            remaining_bps = remaining_bps + lowest_bps - required_bps;
            self.0.insert((id, host), Some(rendition));
        }
    }
}

/// Divides the slow downlinks of relay nodes equally among the subscribers that reach no other host.
fn divide_relay_downlinks(input: &PlanInput) -> BTreeMap<HostId, Downlink> {
    let slow_relays = BTreeMap::from_iter(input.measurements.iter().filter_map(|(id, report)| {
        let downlink = Downlink::new(report)?;
        (input.manifest.hosts.get(id)?.role == HostRole::Relay).then_some((*id, downlink))
    }));
    let mut dependents = BTreeMap::<HostId, Vec<HostId>>::new();
    for (host, measurement) in input.measurements.iter().filter(|_| !slow_relays.is_empty()) {
        let iter_peers = || measurement.links.iter().filter(|(_, link)| link.reachable);
        if iter_peers().all(|(peer, _)| slow_relays.contains_key(peer))
            && input.manifest.tracks.values().any(|track| track.subscriptions.contains_key(host))
        {
            iter_peers().for_each(|(peer, _)| dependents.entry(*peer).or_default().push(*host));
        }
    }
    let mut shares = BTreeMap::<HostId, Downlink>::new();
    for (relay, hosts) in dependents {
        for host in &hosts {
            let share = shares.entry(*host).or_default();
            share.capacity_bps = (share.capacity_bps)
                .saturating_add(slow_relays[&relay].capacity_bps / hosts.len() as u64);
            share.reserve_bps = (share.reserve_bps)
                .saturating_add(slow_relays[&relay].reserve_bps / hosts.len() as u64);
        }
    }
    shares
}

/// Lists the active tracks to which `host` subscribes. Within a rank, running ones come first.
fn list_tracks_by_rank<'a>(
    input: &PlanInput<'a>,
    targets: &Targets,
    host: HostId,
) -> Vec<(TrackId, &'a Track)> {
    let mut tracks: Vec<_> = (input.manifest.tracks.iter().map(|(id, track)| (*id, track)))
        .filter(|(_, track)| track.subscriptions.contains_key(&host))
        .filter(|(_, track)| input.measurements.contains_key(&track.publisher))
        .collect();
    tracks.sort_by_cached_key(|&(id, track)| {
        let subscription = &track.subscriptions[&host];
        let renditions = StreamId::primary(id)..=StreamId { track: id, rendition: u8::MAX };
        let is_running = (input.plan.streams.range(renditions))
            .any(|(_, routes)| routes.current.find_planned_index(host).is_some());
        let area = Reverse(targets.get_target(id, host).slot_area);
        (
            Reverse(Rank::new(track.kind, subscription)),
            !is_running,
            area,
            subscription.since_version,
        )
    });
    tracks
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
