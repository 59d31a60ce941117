//! Whether a session lacks something that pool relays can provide.

use trackmesh_protocol::manifest::HostRole;
use trackmesh_protocol::plan::{DegradationCause, DegradationState};
use trackmesh_protocol::route::estimate_wire_bitrate_bps;
use trackmesh_protocol::time::MonotonicTime;

use crate::Session;
use crate::leader::host_tracker::HostTrackers;

/// One relay node to supply a host, and one as its backup.
pub(super) const MIN_RELAY_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PoolNeed {
    Links,
    Capacity,
}

pub(super) fn find_pool_need(
    now: MonotonicTime,
    session: &Session,
    hosts: &HostTrackers,
) -> Option<PoolNeed> {
    let members = session.manifest.iter_crew_hosts();
    let (relays, performers): (Vec<_>, Vec<_>) = members
        .filter_map(|(id, host)| Some((host, hosts.get(id)?)))
        .partition(|(host, _)| host.role == HostRole::Relay);
    if performers.len() < 2 || !performers.iter().any(|(_, tracker)| tracker.is_reporting(now)) {
        return None;
    }
    let usable_relays = (relays.iter())
        .filter(|(host, tracker)| !host.private && tracker.is_up && tracker.is_reporting(now));
    let lacks_relays = usable_relays.count() < MIN_RELAY_COUNT;
    let has_unlinked_host = performers.iter().any(|(host, tracker)| {
        // A host that is down and still reports has lost only its peers, or has no UDP.
        let has_lost_peers = !tracker.is_up
            && tracker.is_reporting(now)
            && tracker.measured_at > tracker.status_since;
        // Such a host needs relays to return, which it may do while the directors are unavailable.
        let is_tunneled = tracker.measurement.as_ref().is_some_and(|report| report.is_tunneled);
        has_lost_peers || (host.private || is_tunneled) && lacks_relays
    });
    let states = session.plan.degradations.iter().flat_map(|entry| entry.iter_states());
    states.filter_map(classify_need).chain(has_unlinked_host.then_some(PoolNeed::Links)).max()
}

/// Returns the greatest wire bitrate of a track with a subscription that lacks capacity, or 0.
pub(super) fn find_missing_copy_bps(session: &Session) -> u64 {
    let entries = session.plan.degradations.iter().filter(|entry| {
        entry.iter_states().any(|state| classify_need(state) == Some(PoolNeed::Capacity))
    });
    let tracks = entries.filter_map(|entry| session.manifest.tracks.get(&entry.track));
    tracks.map(|track| estimate_wire_bitrate_bps(track.kind, track.bitrate_bps)).max().unwrap_or(0)
}

fn classify_need(degradation: (DegradationState, DegradationCause)) -> Option<PoolNeed> {
    match degradation {
        (DegradationState::Staged | DegradationState::Inactive, _) => None,
        (_, DegradationCause::UplinkCapacity | DegradationCause::BackupCapacity) => {
            Some(PoolNeed::Capacity)
        }
        (_, DegradationCause::NoLink | DegradationCause::DelayBudget) => Some(PoolNeed::Links),
        _ => None,
    }
}
