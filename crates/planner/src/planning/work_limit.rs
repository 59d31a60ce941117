//! Ends a run that is canceled or does not converge. See `journal/panic-containment.md`.

use std::sync::atomic::{AtomicBool, Ordering};

use crate::PlanInput;

/// The limit is over five times the count of the costliest random show of each size.
const MIN_EDIT_LIMIT: usize = 2_000_000;
const EDITS_PER_SUBSCRIPTION: usize = 20_000;

/// Counts edits of trees, not time, so that the result does not depend on the machine.
pub struct WorkLimit<'a> {
    edit_count: usize,
    max_edit_count: usize,
    cancellation: Option<&'a AtomicBool>,
}

impl<'a> WorkLimit<'a> {
    pub fn new(input: &PlanInput<'a>) -> Self {
        let tracks = input.manifest.tracks.values();
        let subscription_count: usize = tracks.map(|track| track.subscriptions.len()).sum();
        Self {
            edit_count: 0,
            max_edit_count: MIN_EDIT_LIMIT + EDITS_PER_SUBSCRIPTION * subscription_count,
            cancellation: input.cancellation,
        }
    }

    /// Unwinds if the run is canceled, and panics beyond the limit.
    pub fn count_edit(&mut self) {
        if self.cancellation.is_some_and(|flag| flag.load(Ordering::Relaxed)) {
            std::panic::resume_unwind(Box::new("the planner run was canceled"));
        }
        self.edit_count += 1;
        let max_edit_count = self.max_edit_count;
        assert!(
            self.edit_count <= max_edit_count,
            "the planner did not converge within max_edit_count={max_edit_count}"
        );
    }
}
