//! Fills the time that the silence gate omitted with the noise that preceded it.
//!
//! Digital silence would reset the band energies from which an Opus decoder predicts the next frames,
//! so that the first word would fade in.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::silence::MIN_RUN_US;

/// Shorter Opus frames depend so much on their predecessors that they are loud in another order.
const MIN_INDEPENDENT_FRAME_US: i64 = 20_000;
/// The error at the start of a loop of such frames decays within this time.
const MIN_DEPENDENT_LOOP_US: i64 = 100_000;

/// The latest source frames of one track, which hold only noise once a silent frame has followed them.
#[derive(Default)]
pub(super) struct BackgroundNoise {
    frames: VecDeque<(Bytes, i64)>,
    duration_us: i64,
    next_index: usize,
}

pub(super) fn depends_on_predecessor(duration_us: i64) -> bool {
    duration_us < MIN_INDEPENDENT_FRAME_US
}

impl BackgroundNoise {
    pub fn record_frame(&mut self, payload: &Bytes, duration_us: i64) {
        self.frames.push_back((payload.clone(), duration_us));
        self.duration_us += duration_us;
        while self.duration_us > MIN_RUN_US / 2
            && self.frames.len() > 1
            && let Some((_, duration_us)) = self.frames.pop_front()
        {
            self.duration_us -= duration_us;
        }
    }

    /// Returns the next frame of the loop with its duration.
    pub fn peek_frame(&self) -> Option<(Bytes, i64)> {
        let frame = self.frames.get(self.next_index.checked_rem(self.frames.len())?).cloned();
        frame.filter(|(_, duration_us)| {
            !depends_on_predecessor(*duration_us) || self.duration_us >= MIN_DEPENDENT_LOOP_US
        })
    }

    pub fn advance_loop(&mut self) {
        self.next_index = (self.next_index + 1).checked_rem(self.frames.len()).unwrap_or(0);
    }
}
