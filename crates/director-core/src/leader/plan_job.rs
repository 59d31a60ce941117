//! One planner run, which owns its inputs so that it can run on another thread.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trackmesh_planner::{PlanInput, PlanViolation, plan_session, validate_delta};
use trackmesh_protocol::ids::{HostId, RouteId};

use super::Measurements;
use crate::{Action, Session, SessionId, Uplink};

#[derive(Debug)]
pub struct PlanJob {
    pub session: Arc<Session>,
    pub(crate) measurements: Measurements,
    pub(crate) retirable: BTreeSet<RouteId>,
}

#[derive(Debug)]
pub struct PlanOutcome {
    pub session: SessionId,
    /// `None` if the plan does not change.
    pub(super) proposal: Result<Option<Action>, PlanViolation>,
}

impl PlanJob {
    /// Runs the planner and then the validator.
    pub fn run(self) -> PlanOutcome {
        PlanOutcome { session: self.session.id, proposal: self.compute_proposal() }
    }

    fn compute_proposal(&self) -> Result<Option<Action>, PlanViolation> {
        let input = PlanInput {
            manifest: &self.session.manifest,
            plan: &self.session.plan,
            measurements: &self.measurements,
            retirable: &self.retirable,
        };
        let Some(delta) = plan_session(&input) else { return Ok(None) };
        validate_delta(&input, &delta)?;
        let uplinks = self.find_changed_uplinks();
        Ok(Some(Action::CommitPlan { session: self.session.id, delta, uplinks }))
    }

    fn find_changed_uplinks(&self) -> BTreeMap<HostId, Uplink> {
        let uplinks = self.measurements.iter().map(|(host, measurement)| {
            let limit_bps = measurement.uplink_limit_bps;
            (*host, Uplink { limit_bps, estimate_bps: measurement.uplink_estimate_bps })
        });
        uplinks
            .filter(|(host, uplink)| self.session.members[host].uplink != Some(*uplink))
            .collect()
    }
}
