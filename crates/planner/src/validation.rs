//! Checks a delta before it is committed.

use trackmesh_protocol::ids::RouteId;
use trackmesh_protocol::plan::PlanDelta;

use crate::PlanInput;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanViolation {
    #[error("route={0} refers to a node that does not precede its child")]
    MalformedRoute(RouteId),
}

pub fn validate_delta(_input: &PlanInput, delta: &PlanDelta) -> Result<(), PlanViolation> {
    match delta.routes.iter().find(|route| !route.is_well_formed()) {
        Some(route) => Err(PlanViolation::MalformedRoute(route.id)),
        None => Ok(()),
    }
}
