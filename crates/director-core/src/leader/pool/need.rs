//! Whether a session lacks something that pool relays can provide.

use trackmesh_protocol::manifest::HostRole;
use trackmesh_protocol::plan::{DegradationCause, DegradationState};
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
        .filter_map(|(id, host)| Some((host, hosts.get(id).filter(|it| it.is_reporting(now))?)))
        .partition(|(host, _)| host.role == HostRole::Relay);
    if performers.len() < 2 {
        return None;
    }
    let lacks_relays = relays.iter().filter(|(_, relay)| relay.is_up).count() < MIN_RELAY_COUNT;
    // A host that is down and still reports has lost only its peers, or has no UDP.
    let has_unlinked_host = performers.iter().any(|(host, tracker)| {
        !tracker.is_up && tracker.measured_at > tracker.status_since || host.private && lacks_relays
    });
    let states = session.plan.degradations.iter().flat_map(|entry| entry.iter_states());
    let needs = states.filter_map(|(state, cause)| match (state, cause) {
        (DegradationState::Staged | DegradationState::Inactive, _) => None,
        (_, DegradationCause::UplinkCapacity | DegradationCause::BackupCapacity) => {
            Some(PoolNeed::Capacity)
        }
        (_, DegradationCause::NoLink | DegradationCause::DelayBudget) => Some(PoolNeed::Links),
        _ => None,
    });
    needs.chain(has_unlinked_host.then_some(PoolNeed::Links)).max()
}
