//! One planner run: loads the committed plan into a draft, edits it in phases, and emits the delta.

mod admission;
mod delta;
mod draft;
mod insertion;
mod ledger;
mod loading;
mod network;
mod optimization;
mod placement;
mod preemption;
mod repair;
mod reservation;
mod tree;

use trackmesh_protocol::plan::PlanDelta;

use crate::PlanInput;
use draft::Draft;

/// Returns the next change to the plan, or `None` if nothing changes.
pub fn plan_session(input: &PlanInput) -> Option<PlanDelta> {
    let mut draft = Draft::load_plan(input);
    draft.repair_trees();
    draft.relieve_overloaded_hosts();
    draft.restore_protection();
    let has_waiting_reservation = draft.restore_reservations();
    let unserved = draft.admit_subscriptions();
    // A moved edge could make a staged subscription wait for another retirement.
    if !has_waiting_reservation {
        draft.optimize_trees();
    }
    draft.build_delta(unserved)
}
