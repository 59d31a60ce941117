//! The uplink load that a committed plan puts on each host.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::plan::{Plan, StreamRoutes};
use trackmesh_protocol::route::Route;

/// IP-level bitrates. A stream with several unretired routes counts with the greatest.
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
    /// 0 for the current route, then the previous ones.
    route_index: usize,
    receiver: HostId,
    bitrate_bps: u64,
}

/// Keyed by sender and failed host. The entry without a failed host is the sender's normal load;
/// each other entry is what that failure adds to it.
pub(crate) type FailureLoads = BTreeMap<(HostId, Option<HostId>), u64>;

/// Returns the load of each host that is a parent or a backup in `plan`.
pub fn compute_host_loads(plan: &Plan) -> BTreeMap<HostId, HostLoad> {
    let mut loads = BTreeMap::<HostId, HostLoad>::new();
    for ((sender, failed_host), load_bps) in
        compute_failure_loads(plan, &|_| true, &BTreeSet::new())
    {
        let load = loads.entry(sender).or_default();
        match failed_host {
            Some(_) => load.reserve_bps = load.reserve_bps.max(load_bps),
            None => load.planned_bps = load_bps,
        }
    }
    loads
}

/// Returns the loads of `plan` after local repair around the hosts for which `is_up` is false.
/// `weak_publishers` repair one orphan of each of their children with that child's video copy.
pub(crate) fn compute_failure_loads(
    plan: &Plan,
    is_up: &dyn Fn(HostId) -> bool,
    weak_publishers: &BTreeSet<HostId>,
) -> FailureLoads {
    let mut loads = FailureLoads::new();
    let mut copies = Vec::new();
    let (mut normal_bps, mut case_bps) = (Vec::new(), Vec::new());
    let find_maximum = |loads_bps: &[u64]| loads_bps.iter().copied().fold(0, u64::max);
    for StreamRoutes { current, previous } in plan.streams.values() {
        copies.clear();
        for (route_index, route) in std::iter::once(current).chain(previous).enumerate() {
            collect_copies(route, route_index, is_up, &mut copies);
        }
        if current.kind == TrackKind::Video && weak_publishers.contains(&current.publisher()) {
            remove_handovers(current.publisher(), &mut copies);
        }
        copies.sort_unstable();
        for sender_copies in copies.chunk_by(|left, right| left.sender == right.sender) {
            normal_bps.clear();
            normal_bps.resize(1 + previous.len(), 0);
            for case in sender_copies.chunk_by(|left, right| left.failed_host == right.failed_host)
            {
                case_bps.clone_from(&normal_bps);
                case.iter().for_each(|copy| case_bps[copy.route_index] += copy.bitrate_bps);
                *loads.entry((case[0].sender, case[0].failed_host)).or_default() +=
                    find_maximum(&case_bps) - find_maximum(&normal_bps);
                if case[0].failed_host.is_none() {
                    normal_bps.clone_from(&case_bps);
                }
            }
        }
    }
    loads
}

/// Removes one repair for each child of `publisher`. A child that is alive frees its copy only for
/// an orphan in the same stream, so its copies of other streams still count.
fn remove_handovers(publisher: HostId, copies: &mut Vec<StreamCopy>) {
    let planned = copies.iter().filter(|copy| (copy.sender, copy.failed_host) == (publisher, None));
    for repair in
        Vec::from_iter(planned.map(|copy| (publisher, Some(copy.receiver), copy.route_index)))
    {
        let mut keys = copies.iter().map(|copy| (copy.sender, copy.failed_host, copy.route_index));
        if let Some(index) = keys.position(|key| key == repair) {
            copies.swap_remove(index);
        }
    }
}

fn collect_copies(
    route: &Route,
    route_index: usize,
    is_up: &dyn Fn(HostId) -> bool,
    copies: &mut Vec<StreamCopy>,
) {
    if !is_up(route.publisher()) {
        return;
    }
    let bitrate_bps = route.wire_bitrate_bps();
    for node in route.get_planned_nodes().iter().filter(|node| is_up(node.host)) {
        let suppliers =
            node.parent.iter().chain(&node.backup).map(|index| route.get_node(*index).host);
        let mut failed_host = None;
        for sender in suppliers.filter(|host| is_up(*host)) {
            copies.push(StreamCopy {
                sender,
                failed_host,
                route_index,
                receiver: node.host,
                bitrate_bps,
            });
            failed_host = Some(sender);
        }
    }
}
