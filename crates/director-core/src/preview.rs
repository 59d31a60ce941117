//! Dry runs of manifest changes.

use std::collections::BTreeSet;
use std::sync::Arc;

use trackmesh_planner::{PlanInput, preview_plan};
use trackmesh_protocol::api::{AssumedUplink, ChangeRequest, UplinkSource};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::measurement::{HostMeasurement, LinkMeasurement};
use trackmesh_protocol::plan::{DegradationState, Plan};

use crate::{CommandError, Measurements, Session, validate_growth};

/// What a host sets by default on an uplink of 25 Mbps: 90%, less 8 Mbps for its own broadcast.
const DEFAULT_UPLINK_BPS: u64 = 14_500_000;
const ASSUMED_LINK: LinkMeasurement =
    LinkMeasurement { reachable: true, round_trip_us: 40_000, loss_permille: 0 };

pub struct Preview {
    /// The manifest that the change would save.
    pub manifest: Manifest,
    /// The plan on which the session would settle.
    pub plan: Plan,
    /// The hosts in `plan` that are not up.
    pub assumed_uplinks: Vec<AssumedUplink>,
}

/// Plans for all hosts of the manifest. If they fit but the hosts that are up do not fit without
/// the others, returns the plan of those instead. Without `operations`, previews the manifest as is.
///
/// `measurements` comes from [`crate::Leader::get_measurements`].
pub fn preview_change(
    session: &Session,
    measurements: &Measurements,
    change: &ChangeRequest,
) -> Result<Preview, CommandError> {
    let &ChangeRequest { ref operations, expected_version, keep_edits, .. } = change;
    let is_current = expected_version.is_none_or(|version| version == session.manifest.version);
    let manifest = if operations.is_empty() && is_current {
        Manifest::clone(&session.manifest)
    } else {
        let operations = session.prepare_operations(operations)?;
        if keep_edits {
            session.validate_kept_edits(&operations)?;
        }
        session.derive_manifest(&operations, expected_version)?
    };
    validate_growth(&session.manifest, &manifest)?;
    let compute_plan = |measurements: &Measurements| {
        preview_plan(&PlanInput {
            manifest: &manifest,
            plan: &session.plan,
            measurements,
            suspects: &session.list_suspects(measurements),
            retirable: &BTreeSet::new(),
        })
    };
    let (all_measurements, assumed_uplinks) = add_absent_hosts(session, &manifest, measurements);
    let plan = compute_plan(&all_measurements);
    if !assumed_uplinks.is_empty() && is_within_capacity(&plan) {
        let plan = compute_plan(measurements);
        if !is_within_capacity(&plan) {
            return Ok(Preview { manifest, plan, assumed_uplinks: Vec::new() });
        }
    }
    Ok(Preview { manifest, plan, assumed_uplinks })
}

fn is_within_capacity(plan: &Plan) -> bool {
    let mut states = plan.degradations.iter().flat_map(|degradation| degradation.iter_states());
    !states.any(|(state, _)| matches!(state, DegradationState::Shed | DegradationState::Downgraded))
}

/// Adds a measurement for each host that is not up, with a link to every other host.
fn add_absent_hosts(
    session: &Session,
    manifest: &Manifest,
    measurements: &Measurements,
) -> (Measurements, Vec<AssumedUplink>) {
    let (mut completed, mut assumed_uplinks) = (Measurements::new(), Vec::new());
    for (id, host) in &manifest.hosts {
        let mut measurement = measurements.get(id).cloned().unwrap_or_else(|| {
            let last_known = session.members.get(id).and_then(|member| member.uplink);
            let (uplink_bps, source) = match (host.uplink_bps, last_known) {
                (Some(stated_bps), _) => (stated_bps, UplinkSource::Stated),
                (None, Some(uplink)) => (uplink.estimate_bps, UplinkSource::LastKnown),
                (None, None) => (DEFAULT_UPLINK_BPS, UplinkSource::Default),
            };
            assumed_uplinks.push(AssumedUplink { host: host.name.clone(), uplink_bps, source });
            Arc::new(HostMeasurement {
                uplink_limit_bps: uplink_bps,
                uplink_estimate_bps: uplink_bps,
                ..HostMeasurement::default()
            })
        });
        let is_measured =
            |peer: &HostId| measurements.contains_key(id) && measurements.contains_key(peer);
        for peer in manifest.hosts.keys().filter(|peer| *peer != id && !is_measured(peer)) {
            Arc::make_mut(&mut measurement).links.insert(*peer, ASSUMED_LINK);
        }
        completed.insert(*id, measurement);
    }
    (completed, assumed_uplinks)
}
