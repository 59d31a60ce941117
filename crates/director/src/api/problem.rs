//! The HTTP status and problem code of each error.

use trackmesh_director_core::CommandError;
use trackmesh_protocol::api::Problem;
use trackmesh_protocol::change::ChangeError;
use utoipa::openapi::{Content, OpenApi, Ref, ResponseBuilder};

use crate::consensus::ConsensusError;
use crate::driver::SubmitError;

pub(super) fn convert_error(error: impl Into<CommandError>) -> Problem {
    let error = error.into();
    let (status, code) = match &error {
        CommandError::UnknownToken => (401, "unauthorized"),
        CommandError::RestoreUnconfirmed => (403, "restore_unconfirmed"),
        CommandError::NotFound { .. } => (404, "not_found"),
        CommandError::AlreadyExists { .. } => (409, "already_exists"),
        CommandError::VersionConflict { .. }
        | CommandError::SessionConflict { .. }
        | CommandError::SubscriptionConflict { .. } => (409, "version_conflict"),
        CommandError::EditsInForce(_) => (409, "edits_in_force"),
        CommandError::EditExpired(_) => (410, "edit_expired"),
        CommandError::IdempotencyKeyExpired(_) => (410, "idempotency_key_expired"),
        CommandError::InvalidValue(_) => (422, "invalid_value"),
        CommandError::InvalidChange(_) => (422, "invalid_change"),
        CommandError::IdempotencyConflict(_) => (422, "idempotency_key_reused"),
        CommandError::RateLimited { .. } => (429, "rate_limited"),
        // Only the commands of the leader and of hosts fail in these ways.
        CommandError::StalePlan { .. } | CommandError::JoinRejected(_) => (500, "internal_error"),
    };
    let operation_index = match error {
        CommandError::InvalidChange(ChangeError::InvalidOperation { index, .. }) => Some(index),
        _ => None,
    };
    Problem { operation_index, ..Problem::new(status, code, error) }
}

impl From<ConsensusError> for Problem {
    fn from(error: ConsensusError) -> Self {
        let code = match error {
            ConsensusError::Unavailable(_) => "unavailable",
            ConsensusError::Indeterminate(_) => "outcome_unknown",
        };
        Self::new(503, code, error)
    }
}

impl From<SubmitError> for Problem {
    fn from(error: SubmitError) -> Self {
        match error {
            SubmitError::Command(error) => convert_error(error),
            SubmitError::Consensus(error) => error.into(),
        }
    }
}

/// Makes a problem the default response of every operation.
pub(super) fn describe_problem_responses(description: &mut OpenApi) {
    let response = ResponseBuilder::new()
        .description("The request failed.")
        .content("application/problem+json", Content::new(Some(Ref::from_schema_name("Problem"))))
        .build();
    for path in description.paths.paths.values_mut() {
        for operation in [&mut path.get, &mut path.post, &mut path.delete].into_iter().flatten() {
            operation.responses.responses.insert("default".to_owned(), response.clone().into());
        }
    }
}
