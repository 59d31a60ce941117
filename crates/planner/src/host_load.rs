//! The uplink load that a committed plan puts on each host.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::plan::Plan;
use trackmesh_protocol::route::Route;

/// IP-level bitrates. A stream with two unretired routes counts with the greater of the two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostLoad {
    /// What the host sends while no host has failed.
    pub planned_bps: u64,
    /// The most that the failure of any one other host adds to `planned_bps`.
    pub reserve_bps: u64,
}

/// One copy of a stream that `sender` sends: always, or after `failed_host` has failed.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct StreamCopy {
    sender: HostId,
    failed_host: Option<HostId>,
    /// 0 for the current route, 1 for the previous route.
    route_index: usize,
    bitrate_bps: u64,
}

/// Returns the load of each host that is a parent or a backup in `plan`.
pub fn compute_host_loads(plan: &Plan) -> BTreeMap<HostId, HostLoad> {
    let mut loads = BTreeMap::<HostId, HostLoad>::new();
    let mut extra_bps = BTreeMap::<(HostId, HostId), u64>::new();
    let mut copies = Vec::new();
    for routes in plan.streams.values() {
        copies.clear();
        collect_copies(&routes.current, 0, &mut copies);
        if let Some(previous) = &routes.previous {
            collect_copies(previous, 1, &mut copies);
        }
        copies.sort_unstable();
        for sender_copies in copies.chunk_by(|left, right| left.sender == right.sender) {
            let sender = sender_copies[0].sender;
            let load = loads.entry(sender).or_default();
            let mut base_bps = [0, 0];
            for case in sender_copies.chunk_by(|left, right| left.failed_host == right.failed_host)
            {
                let mut case_bps = base_bps;
                case.iter().for_each(|copy| case_bps[copy.route_index] += copy.bitrate_bps);
                let added_bps = case_bps[0].max(case_bps[1]) - base_bps[0].max(base_bps[1]);
                if let Some(failed_host) = case[0].failed_host {
                    let total_bps = extra_bps.entry((sender, failed_host)).or_default();
                    *total_bps += added_bps;
                    load.reserve_bps = load.reserve_bps.max(*total_bps);
                } else {
                    base_bps = case_bps;
                    load.planned_bps += added_bps;
                }
            }
        }
    }
    loads
}

fn collect_copies(route: &Route, route_index: usize, copies: &mut Vec<StreamCopy>) {
    let bitrate_bps = route.wire_bitrate_bps();
    for node in &route.nodes {
        let Some(parent) = node.parent.map(|index| route.get_node(index).host) else { continue };
        copies.push(StreamCopy { sender: parent, failed_host: None, route_index, bitrate_bps });
        if let Some(backup) = node.backup {
            let sender = route.get_node(backup).host;
            copies.push(StreamCopy { sender, failed_host: Some(parent), route_index, bitrate_bps });
        }
    }
}
