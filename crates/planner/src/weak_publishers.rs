//! The publishers whose own tracks leave no room for a reserve.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::route::estimate_wire_bitrate_bps;

use crate::PlanInput;
use crate::budget::compute_budget_bps;

/// Returns the hosts whose budget is less than one copy of each video rendition that is a target,
/// or else of the lowest, two copies of their audio, and a second copy of one video stream.
pub fn list_weak_publishers(input: &PlanInput) -> BTreeSet<HostId> {
    let mut loads_bps = BTreeMap::<HostId, (u64, u64)>::new();
    for (&id, track) in &input.manifest.tracks {
        let renditions = input.list_renditions(id);
        let (load_bps, reserve_bps) = loads_bps.entry(track.publisher).or_default();
        let mut subscriber_counts = vec![0; renditions.len()];
        for &host in track.subscriptions.keys() {
            let target = input.select_target(id, host);
            let index = renditions.iter().position(|(stream, _)| stream.rendition == target);
            subscriber_counts[index.unwrap_or(renditions.len() - 1)] += 1;
        }
        for ((stream, bitrate_bps), count) in renditions.into_iter().zip(subscriber_counts) {
            let copy_bps =
                estimate_wire_bitrate_bps(track.kind, bitrate_bps) * u64::from(count > 0);
            *load_bps = load_bps.saturating_add(copy_bps);
            match track.kind {
                TrackKind::Audio => *load_bps = load_bps.saturating_add(copy_bps),
                TrackKind::Video if count == 1 && stream.rendition > 0 => {}
                TrackKind::Video => *reserve_bps = copy_bps.max(*reserve_bps),
            }
        }
    }
    loads_bps.retain(|host, (load_bps, reserve_bps)| {
        let budget_bps = input.measurements.get(host).map(|it| compute_budget_bps(it));
        budget_bps.is_some_and(|budget_bps| load_bps.saturating_add(*reserve_bps) > budget_bps)
    });
    loads_bps.into_keys().collect()
}
