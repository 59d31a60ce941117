//! One planner run, which owns its inputs so that it can run on another thread.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trackmesh_planner::{
    PlanInput, PlanViolation, plan_session, plan_without_improvements, validate_delta,
};
use trackmesh_protocol::ids::{HostId, RouteId, StreamId};
use trackmesh_protocol::measurement::EncoderState;
use trackmesh_protocol::panic_guard::{PanicError, catch_panic};
use trackmesh_protocol::plan::{DegradationState, PlanDelta};

use super::Measurements;
use crate::{Action, MemberChange, MemberUpdate, Session, SessionId, Uplink};

/// A smaller change of an estimate is saved only with a plan delta.
const SAVED_UPLINK_CHANGE_PERCENT: u64 = 10;

#[derive(Debug)]
pub struct PlanJob {
    pub session: Arc<Session>,
    pub(crate) measurements: Measurements,
    pub(crate) retirable: BTreeSet<RouteId>,
}

type Planner = fn(&PlanInput) -> Option<PlanDelta>;

/// A defect of the planner, which affects only the session that revealed it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    #[error("the validator rejected a plan delta: {0}")]
    InvalidDelta(#[from] PlanViolation),
    #[error("the planner panicked: {0}")]
    Panic(#[from] PanicError),
}

#[derive(Debug)]
pub struct PlanOutcome {
    pub session: SessionId,
    /// A plan delta, or else new uplinks.
    pub(super) proposal: Option<Action>,
    /// Why the complete planner failed. `proposal` then comes from the fallback, if that succeeded.
    pub(super) error: Option<PlanError>,
    pub(super) has_fallback_failed: bool,
}

impl PlanJob {
    /// Runs the planner and then the validator. If either fails, plans without improvements.
    pub fn run(self) -> PlanOutcome {
        self.run_with_fallback(plan_session)
    }

    pub(super) fn run_with_fallback(&self, planner: Planner) -> PlanOutcome {
        let attempt = |planner| Ok(catch_panic(|| self.compute_proposal(planner))??);
        let result: Result<_, PlanError> = attempt(planner);
        let error = result.as_ref().err().cloned();
        let result = result.or_else(|_| attempt(plan_without_improvements));
        PlanOutcome {
            session: self.session.id,
            has_fallback_failed: result.is_err(),
            proposal: result.unwrap_or_default(),
            error,
        }
    }

    fn compute_proposal(&self, planner: Planner) -> Result<Option<Action>, PlanViolation> {
        let delta = match self.plan_for_unconfirmed_uplinks(planner) {
            Some(delta) => delta,
            None => self.compute_delta(planner, &self.measurements)?,
        };
        let (session, uplinks) = (self.session.id, self.find_changed_uplinks());
        Ok(match delta {
            Some(delta) => Some(Action::CommitPlan { session, delta, uplinks }),
            None => self.create_uplink_updates(uplinks),
        })
    }

    /// Saves the estimates that are new or have changed much, as in a connection test without routes.
    fn create_uplink_updates(&self, uplinks: BTreeMap<HostId, Uplink>) -> Option<Action> {
        let updates = Vec::from_iter(uplinks.into_iter().filter_map(|(host, uplink)| {
            let member = &self.session.members[&host];
            let is_similar = member.uplink.as_ref().is_some_and(|old| {
                old.estimate_bps.abs_diff(uplink.estimate_bps)
                    <= old.estimate_bps / 100 * SAVED_UPLINK_CHANGE_PERCENT
            });
            // Without a peer to probe, the estimate is only the estimator's initial value.
            let has_peer = self.measurements[&host].links.values().any(|link| link.reachable);
            let (incarnation, change) = (member.peer.incarnation, MemberChange::Uplink(uplink));
            (has_peer && !is_similar).then_some(MemberUpdate { host, incarnation, change })
        }));
        (!updates.is_empty()).then_some(Action::UpdateMembers { session: self.session.id, updates })
    }

    /// Returns `None` if no uplink estimate is unconfirmed, or if planning for such estimates would
    /// interrupt or downgrade a subscription.
    fn plan_for_unconfirmed_uplinks(&self, planner: Planner) -> Option<Option<PlanDelta>> {
        self.measurements.values().find_map(|measurement| measurement.unconfirmed_uplink_bps)?;
        let mut measurements = self.measurements.clone();
        for measurement in measurements.values_mut() {
            if let Some(uplink_bps) = measurement.unconfirmed_uplink_bps {
                Arc::make_mut(measurement).uplink_estimate_bps = uplink_bps;
            }
        }
        let delta = self.compute_delta(planner, &measurements).ok()?;
        let committed = &self.session.plan.degradations;
        let is_harmless =
            delta.iter().flat_map(|delta| &delta.degradations).flatten().all(|entry| {
                let key = (entry.track, entry.host);
                let index = committed.binary_search_by_key(&key, |old| (old.track, old.host));
                matches!(entry.state, DegradationState::Unprotected | DegradationState::Inactive)
                    || index.is_ok_and(|index| committed[index].state >= entry.state)
            });
        is_harmless.then_some(delta)
    }

    fn compute_delta(
        &self,
        planner: Planner,
        measurements: &Measurements,
    ) -> Result<Option<PlanDelta>, PlanViolation> {
        let input = PlanInput {
            cancellation: None,
            manifest: &self.session.manifest,
            plan: &self.session.plan,
            measurements,
            suspects: &self.session.list_suspects(measurements),
            retirable: &self.retirable,
        };
        let Some(delta) = planner(&input) else { return Ok(None) };
        validate_delta(&input, &delta)?;
        Ok(Some(delta))
    }

    fn find_changed_uplinks(&self) -> BTreeMap<HostId, Uplink> {
        // The encoder of a track with one rendition does not affect the plan.
        let has_renditions = |host, id: StreamId| {
            let track = self.session.manifest.tracks.get(&id.track);
            track
                .is_some_and(|track| track.publisher == host && !track.list_renditions().is_empty())
        };
        let uplinks = self.measurements.iter().map(|(host, measurement)| {
            let encoders = measurement.encoders.iter();
            let uplink = Uplink {
                limit_bps: measurement.uplink_limit_bps,
                estimate_bps: measurement.uplink_estimate_bps,
                downlink_bps: measurement
                    .downlink_estimate_bps
                    .zip(Some(measurement.downlink_reserve_bps)),
                is_tunneled: measurement.is_tunneled,
                encoders: encoders
                    .filter(|(id, _)| has_renditions(*host, **id))
                    .map(|(id, state)| (*id, *state == EncoderState::Stopped))
                    .collect(),
            };
            (*host, uplink)
        });
        uplinks
            .filter(|(host, uplink)| self.session.members[host].uplink.as_ref() != Some(uplink))
            .collect()
    }
}
