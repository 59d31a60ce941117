//! The capacity rule for a settled plan, computed from its routes without the planner's code.

use std::collections::BTreeMap;

use trackmesh_planner::{list_usable_renditions, select_target_rendition};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::route::estimate_wire_bitrate_bps;

use crate::model::Session;

/// What the failure of one host changes on the uplink of another.
#[derive(Clone, Copy, Debug, Default)]
struct FailureEffect {
    repair_bps: u64,
    /// The copies that the sender takes from the failed host even while that host heartbeats: a
    /// publisher's video copy to a child, if the publisher backs up a child of that child.
    freed_bps: u64,
}

/// Asserts for every host and every single failure that `load - freed + repair` fits the uplink,
/// and also that `load + repair` fits wherever the host's own tracks leave room for a reserve.
pub fn assert_capacity_rule(session: &Session) {
    let mut loads_bps = BTreeMap::<HostId, u64>::new();
    let mut effects = BTreeMap::<(HostId, HostId), FailureEffect>::new();
    for route in session.plan.streams.values().map(|routes| &routes.current) {
        let copy_bps = route.wire_bitrate_bps();
        for (index, node) in (0..).zip(route.get_planned_nodes()).skip(1) {
            let parent = route.get_node(node.parent.unwrap()).host;
            *loads_bps.entry(parent).or_default() += copy_bps;
            if let Some(backup) = node.backup {
                effects.entry((route.get_node(backup).host, parent)).or_default().repair_bps +=
                    copy_bps;
            }
            if (route.kind, node.parent) == (TrackKind::Video, Some(0))
                && route
                    .get_planned_nodes()
                    .iter()
                    .any(|orphan| (orphan.parent, orphan.backup) == (Some(index), Some(0)))
            {
                effects.entry((parent, node.host)).or_default().freed_bps += copy_bps;
            }
        }
    }
    for (&host, measurement) in &session.measurements {
        let limit_bps = measurement.uplink_estimate_bps * 97 / 100;
        let load_bps = loads_bps.get(&host).copied().unwrap_or(0);
        // The case in which `failed_host` equals `host` is that without a failure.
        for &failed_host in session.measurements.keys() {
            let effect = effects.get(&(host, failed_host)).copied().unwrap_or_default();
            let describe_case = || {
                format!(
                    "host={host} failed_host={failed_host} load_bps={load_bps} limit_bps={limit_bps} {effect:?}"
                )
            };
            assert!(
                load_bps - effect.freed_bps + effect.repair_bps <= limit_bps,
                "{}",
                describe_case()
            );
            if has_room_for_reserve(session, host) {
                assert!(load_bps + effect.repair_bps <= limit_bps, "{}", describe_case());
            }
        }
    }
}

/// Returns whether the documented budget of `host` fits each rendition of its tracks that is a
/// target, or else the lowest, a second copy of its audio and a second copy of any one video stream.
fn has_room_for_reserve(session: &Session, host: HostId) -> bool {
    let Session { manifest, plan, measurements, .. } = session;
    let (mut required_bps, mut reserve_bps) = (0, 0);
    for (&id, track) in manifest.tracks.iter().filter(|(_, track)| track.publisher == host) {
        let renditions = list_usable_renditions(manifest, plan, id, Some(&measurements[&host]));
        let mut subscriber_counts = BTreeMap::<_, usize>::new();
        for &subscriber in track.subscriptions.keys() {
            let target = select_target_rendition(manifest, measurements, id, subscriber);
            let needed = renditions.iter().find(|(it, _)| it.rendition == target);
            *subscriber_counts.entry(*needed.or(renditions.last()).unwrap()).or_default() += 1;
        }
        for ((stream, bitrate_bps), subscriber_count) in subscriber_counts {
            let copy_bps = estimate_wire_bitrate_bps(track.kind, bitrate_bps);
            required_bps += if track.kind == TrackKind::Audio { 2 * copy_bps } else { copy_bps };
            if track.kind == TrackKind::Video && (subscriber_count > 1 || stream.rendition == 0) {
                reserve_bps = copy_bps.max(reserve_bps);
            }
        }
    }
    required_bps += reserve_bps;
    let measurement = &session.measurements[&host];
    let uplink_bps = measurement.uplink_estimate_bps;
    let signaling_bps = (uplink_bps * 6 / 100).clamp(80_000, 130_000).min(uplink_bps / 8);
    required_bps <= uplink_bps * 955 / 1000 && required_bps + signaling_bps <= uplink_bps
}
