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
        self.apply_with_rules(operations, min_version, false)
    }

    /// Returns the next version. Each operation sees the effects of those before it.
    pub fn apply_operations(&self, operations: &[Operation]) -> Result<Manifest, ChangeError> {
        self.apply_with_min_version(operations, 0)
    }

    /// Replays of old logs call this for saved changes, so it must never refuse or alter what an
    /// earlier release accepted. Stricter rules belong to the director. In those releases,
    /// `standby_ends_talkback` held: a scene's standby entry replaced a monitor subscription of audio.
    pub fn apply_with_rules(
        &self,
        operations: &[Operation],
        min_version: u64,
        standby_ends_talkback: bool,
    ) -> Result<Manifest, ChangeError> {
        if !(1..=MAX_OPERATIONS_PER_CHANGE).contains(&operations.len()) {
            return Err(ChangeError::OperationCount(operations.len()));
        }
        let mut draft = Draft::new(self);
        draft.manifest.version = draft.manifest.version.max(min_version);
        draft.standby_ends_talkback = standby_ends_talkback;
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
