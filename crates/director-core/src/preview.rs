//! Dry runs of manifest changes.

use std::collections::BTreeSet;

use trackmesh_planner::{PlanInput, preview_plan};
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::plan::Plan;

use crate::{CommandError, Measurements, Session, prepare_operations, validate_growth};

/// Returns the manifest that the change would save, and the plan on which the session would settle.
///
/// `measurements` comes from [`crate::Leader::get_measurements`].
pub fn preview_change(
    session: &Session,
    measurements: &Measurements,
    operations: &[Operation],
    expected_version: Option<u64>,
) -> Result<(Manifest, Plan), CommandError> {
    let operations = prepare_operations(&session.manifest, operations)?;
    let manifest = session.derive_manifest(&operations, expected_version)?;
    validate_growth(&session.manifest, &manifest)?;
    let retirable = &BTreeSet::new();
    let plan = preview_plan(&PlanInput {
        manifest: &manifest,
        plan: &session.plan,
        measurements,
        suspects: &session.list_suspects(measurements),
        retirable,
    });
    Ok((manifest, plan))
}
