//! One planner run: loads the committed plan into a draft, edits it in phases, and emits the delta.

mod admission;
mod cost;
mod delta;
mod demand;
mod downlink;
mod draft;
mod handover;
mod insertion;
mod ledger;
mod loading;
mod lookahead;
mod network;
mod optimization;
mod placement;
mod preemption;
mod relay_path;
mod release;
mod repair;
mod reparenting;
mod reservation;
mod tree;

use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::plan::PlanDelta;

use crate::PlanInput;
use draft::Draft;

/// Returns the next change to the plan, or `None` if nothing changes.
pub fn plan_session(input: &PlanInput) -> Option<PlanDelta> {
    let mut draft = Draft::load_plan(input);
    draft.repair_trees();
    draft.relieve_overloaded_hosts();
    // Staged audio may wait for the reserve that it took from video.
    draft.restore_reservations(Some(TrackKind::Audio));
    draft.restore_protection();
    draft.restore_reservations(None);
    let has_waiting_reservation = draft.activate_staged_nodes();
    let unserved = draft.admit_subscriptions();
    // A moved edge could make a staged subscription wait for another retirement.
    if !has_waiting_reservation && !draft.has_prepared_edit {
        draft.optimize_trees();
    }
    draft.ledger.release_held_capacity();
    draft.activate_staged_nodes();
    draft.build_delta(unserved)
}
