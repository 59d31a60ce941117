//! One planner run: loads the committed plan into a draft, edits it in phases, and emits the delta.

mod admission;
mod cost;
mod delta;
mod demand;
mod draft;
mod insertion;
mod ledger;
mod loading;
mod lookahead;
mod network;
mod optimization;
mod placement;
mod preemption;
mod release;
mod repair;
mod reparenting;
mod reservation;
mod tree;

use trackmesh_protocol::plan::{DegradationCause, PlanDelta};

use crate::PlanInput;
use draft::Draft;

/// Returns the next change to the plan, or `None` if nothing changes.
pub fn plan_session(input: &PlanInput) -> Option<PlanDelta> {
    let mut draft = Draft::load_plan(input);
    draft.repair_trees();
    draft.relieve_overloaded_hosts();
    draft.restore_protection();
    draft.restore_reservations();
    draft.activate_staged_nodes();
    let has_waiting_reservation = draft.has_staged_node();
    let unserved = draft.admit_subscriptions();
    let has_prepared_insertion =
        unserved.iter().any(|entry| entry.cause == DegradationCause::RouteTransition);
    // A moved edge could make a staged subscription wait for another retirement.
    if !has_waiting_reservation && !has_prepared_insertion {
        draft.optimize_trees();
    }
    draft.activate_staged_nodes();
    draft.build_delta(unserved)
}
