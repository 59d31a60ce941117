//! Validates a change and applies it to a manifest.

mod cost;
mod draft;
mod entry_counter;
mod monitor;
mod recording;
mod removals;
mod scene;
mod subscription;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

use self::draft::Draft;
use crate::limits::MAX_OPERATIONS_PER_CHANGE;
use crate::manifest::Manifest;
use crate::operation::Operation;
use crate::validation::InvalidValue;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ChangeError {
    #[error("operations has {0} elements, expected 1 to {MAX_OPERATIONS_PER_CHANGE}")]
    OperationCount(usize),
    #[error("operations[{index}]: {cause}")]
    InvalidOperation { index: usize, cause: InvalidValue },
}

impl Manifest {
    /// As [`Self::apply_operations`], but the version of the result is at least `min_version`.
    pub fn apply_with_min_version(
        &self,
        operations: &[Operation],
        min_version: u64,
    ) -> Result<Manifest, ChangeError> {
        match min_version.saturating_sub(1) {
            version if version > self.version => {
                Self { version, ..self.clone() }.apply_operations(operations)
            }
            _ => self.apply_operations(operations),
        }
    }

    /// Returns the next version. Each operation sees the effects of those before it.
    ///
    /// Hosts and replays of old logs call this for saved changes, so it must never refuse or alter
    /// what an earlier release accepted. Stricter rules belong to the director.
    pub fn apply_operations(&self, operations: &[Operation]) -> Result<Manifest, ChangeError> {
        if !(1..=MAX_OPERATIONS_PER_CHANGE).contains(&operations.len()) {
            return Err(ChangeError::OperationCount(operations.len()));
        }
        let mut draft = Draft::new(self);
        for (index, operation) in operations.iter().enumerate() {
            draft
                .apply_operation(operation)
                .map_err(|cause| ChangeError::InvalidOperation { index, cause })?;
        }
        draft.flush_removals();
        draft.subscribe_monitors();
        Ok(draft.manifest)
    }
}
