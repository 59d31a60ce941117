//! Dry runs of manifest changes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use trackmesh_planner::{PlanInput, preview_plan};
use trackmesh_protocol::api::{AssumedUplink, ChangeRequest, UplinkSource};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::measurement::{HostMeasurement, LinkMeasurement};
use trackmesh_protocol::plan::{DegradationState, Plan};

use crate::{CommandError, Measurements, Session, validate_growth};

/// A cautious share of an uplink of 25 Mbps: 90%, less 8 Mbps for the host's own broadcast.
const DEFAULT_UPLINK_BPS: u64 = 14_500_000;
const ASSUMED_LINK: LinkMeasurement =
    LinkMeasurement { reachable: true, round_trip_us: 40_000, loss_permille: 0 };

pub struct Preview {
    /// The manifest that the change would save.
    pub manifest: Manifest,
    /// The plan on which the session would settle.
    pub plan: Plan,
    /// The hosts in `plan` that are not up, or have not reported to the leader.
    pub assumed_uplinks: Vec<AssumedUplink>,
    /// The hosts that `plan` omits because they are not up.
    pub absent_hosts: Vec<String>,
}

/// Plans the saved manifest for the hosts that are up. The arguments are those of [`preview_change`].
pub fn preview_session(
    session: &Session,
    measurements: &Measurements,
    cancellation: &AtomicBool,
) -> Preview {
    let manifest = Manifest::clone(&session.manifest);
    let plan = compute_plan(session, &manifest, measurements, measurements, cancellation);
    create_preview(session, manifest, plan, measurements, measurements)
}

/// Plans for all hosts of the manifest. If they fit but the hosts that are up do not fit without
/// the others, returns the plan of those instead. Without `operations`, previews the manifest as is.
///
/// `measurements` comes from [`crate::Leader::get_measurements`]. Call it inside `catch_panic`:
/// it unwinds once `cancellation` is set, or if the planner exceeds its work limit.
pub fn preview_change(
    session: &Session,
    measurements: &Measurements,
    change: &ChangeRequest,
    cancellation: &AtomicBool,
) -> Result<Preview, CommandError> {
    let &ChangeRequest { ref operations, expected_version, keep_edits, end_edits, .. } = change;
    session.validate_creation_time(change.expected_created_at_us)?;
    session.validate_subscriptions(&change.expected_subscriptions)?;
    let is_current = expected_version.is_none_or(|version| version == session.manifest.version);
    let manifest = if operations.is_empty() && is_current {
        Manifest::clone(&session.manifest)
    } else {
        let operations = session.prepare_operations(operations, change.keep_priorities)?;
        if keep_edits || !end_edits {
            session.validate_kept_edits(&operations)?;
        }
        session.derive_manifest(&operations, expected_version)?
    };
    validate_growth(&session.manifest, &manifest)?;
    let plan_for = |hosts| compute_plan(session, &manifest, measurements, hosts, cancellation);
    let all_measurements = add_absent_hosts(session, &manifest, measurements);
    let (mut plan, mut planned_hosts) = (plan_for(&all_measurements), &all_measurements);
    if manifest.hosts.keys().any(|id| !measurements.contains_key(id)) && is_within_capacity(&plan) {
        let plan_of_up_hosts = plan_for(measurements);
        if !is_within_capacity(&plan_of_up_hosts) {
            (plan, planned_hosts) = (plan_of_up_hosts, measurements);
        }
    }
    Ok(create_preview(session, manifest, plan, measurements, planned_hosts))
}

fn compute_plan(
    session: &Session,
    manifest: &Manifest,
    measurements: &Measurements,
    planned_hosts: &Measurements,
    cancellation: &AtomicBool,
) -> Plan {
    let measurements = &add_unmeasured_links(session, measurements, planned_hosts.clone());
    preview_plan(&PlanInput {
        manifest,
        plan: &session.plan,
        measurements,
        suspects: &session.list_suspects(measurements),
        retirable: &BTreeSet::new(),
        cancellation: Some(cancellation),
    })
}

fn create_preview(
    session: &Session,
    manifest: Manifest,
    plan: Plan,
    measurements: &Measurements,
    planned_hosts: &Measurements,
) -> Preview {
    let assumed_uplinks = (planned_hosts.keys())
        .filter_map(|id| assume_uplink(session, &manifest, measurements, *id))
        .collect();
    let absent_hosts =
        (manifest.iter_crew_hosts().filter(|(id, _)| !planned_hosts.contains_key(id)))
            .map(|(_, host)| host.name.clone())
            .collect();
    Preview { manifest, plan, assumed_uplinks, absent_hosts }
}

fn is_within_capacity(plan: &Plan) -> bool {
    let mut states = plan.degradations.iter().flat_map(|degradation| degradation.iter_states());
    !states.any(|(state, _)| matches!(state, DegradationState::Shed | DegradationState::Downgraded))
}

/// The leader's estimate for a host that has not reported has the sequence number 0.
fn has_reported(measurements: &Measurements, id: HostId) -> bool {
    measurements.get(&id).is_some_and(|measurement| measurement.sequence > 0)
}

/// Returns `None` if the host has reported, is a pool relay, or is not in `manifest`.
fn assume_uplink(
    session: &Session,
    manifest: &Manifest,
    measurements: &Measurements,
    id: HostId,
) -> Option<AssumedUplink> {
    let host = (manifest.hosts.get(&id))
        .filter(|host| !has_reported(measurements, id) && !host.is_pool_relay())?;
    let last_known = session.members.get(&id).and_then(|member| member.uplink.as_ref());
    let (uplink_bps, source) = match (measurements.get(&id), host.uplink_bps, last_known) {
        (Some(estimate), ..) => (estimate.uplink_estimate_bps, UplinkSource::LastKnown),
        (None, Some(stated_bps), _) => (stated_bps, UplinkSource::Stated),
        (None, None, Some(uplink)) => (uplink.estimate_bps, UplinkSource::LastKnown),
        (None, None, None) => (DEFAULT_UPLINK_BPS, UplinkSource::Default),
    };
    Some(AssumedUplink { host: host.name.clone(), uplink_bps, source })
}

/// Returns a measurement for each host of `manifest`.
fn add_absent_hosts(
    session: &Session,
    manifest: &Manifest,
    measurements: &Measurements,
) -> Measurements {
    let assume_measurement = |id| {
        let AssumedUplink { uplink_bps, .. } = assume_uplink(session, manifest, measurements, id)?;
        Some(Arc::new(HostMeasurement {
            uplink_limit_bps: uplink_bps,
            uplink_estimate_bps: uplink_bps,
            ..HostMeasurement::default()
        }))
    };
    (manifest.hosts.keys())
        .filter_map(|&id| {
            Some((id, measurements.get(&id).cloned().or_else(|| assume_measurement(id))?))
        })
        .collect()
}

/// Adds each link that two of `hosts` cannot have reported in `measurements`.
fn add_unmeasured_links(
    session: &Session,
    measurements: &Measurements,
    mut hosts: Measurements,
) -> Measurements {
    let ids = Vec::from_iter(hosts.keys().copied());
    for (&id, measurement) in &mut hosts {
        for &peer in ids.iter().filter(|peer| **peer != id) {
            let pair = [id, peer];
            if !session.may_link(id, peer) || !pair.iter().all(|id| measurements.contains_key(id)) {
                Arc::make_mut(measurement).links.insert(peer, ASSUMED_LINK);
            } else if !pair.iter().all(|id| has_reported(measurements, *id)) {
                Arc::make_mut(measurement).links.entry(peer).or_insert(ASSUMED_LINK);
            }
        }
    }
    hosts
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::test_harness::Replica;

    /// Both hosts are up, and neither has measured a link.
    fn preview_operations(replica: &Replica, sequence: u64, operations: Value) -> Preview {
        let measurement = Arc::new(HostMeasurement {
            sequence,
            uplink_limit_bps: DEFAULT_UPLINK_BPS,
            uplink_estimate_bps: DEFAULT_UPLINK_BPS,
            ..HostMeasurement::default()
        });
        let measurements = [0, 1].map(|index| (HostId(index), measurement.clone())).into();
        let change = serde_json::from_value(json!({"operations": operations})).unwrap();
        preview_change(replica.get_session(), &measurements, &change, &AtomicBool::new(false))
            .unwrap()
    }

    #[test]
    fn a_link_is_assumed_only_if_the_change_newly_allows_it() {
        let mut replica = Replica::new(2);
        assert!(!is_within_capacity(&preview_operations(&replica, 1, json!([])).plan));
        let set_privacy =
            |private| json!([{"op": "update_host", "host": "h1", "private": private}]);
        replica.change_manifest(set_privacy(true));
        assert!(is_within_capacity(&preview_operations(&replica, 1, set_privacy(false)).plan));
    }

    #[test]
    fn hosts_that_have_not_reported_to_the_leader_are_listed_as_assumed() {
        let preview = preview_operations(&Replica::new(2), 0, json!([]));
        assert!(is_within_capacity(&preview.plan));
        assert_eq!(preview.assumed_uplinks.len(), 2);
    }
}
