//! Tests through the public interface. `Session::run_planner` validates every delta.

mod admission;
mod capacity_rule;
mod dormant;
mod histories;
mod links;
mod model;
mod monitors;
mod relay_nodes;
mod relay_selection;
mod renditions;
mod slots;
mod tight_shows;
mod transitions;
mod validation;

fn create_settled_session(parameters: model::Parameters) -> model::Session {
    let mut session = model::Session::new(parameters, 1);
    session.settle_plan();
    session
}
