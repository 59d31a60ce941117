//! Fills the time that the silence gate omitted with the noise that preceded it.
//!
//! Digital silence would reset the band energies from which an Opus decoder predicts the next frames,
//! so that the first word would fade in.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::silence::MIN_RUN_US;

/// The latest frames of one track, which hold only noise once a silent frame has followed them.
#[derive(Default)]
pub(super) struct BackgroundNoise {
    frames: VecDeque<(Bytes, i64)>,
    duration_us: i64,
    next_index: usize,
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

    /// Returns the next frame of a loop with its duration, if most of it fits into `available_us`.
    pub fn take_frame(&mut self, available_us: i64) -> Option<(Bytes, i64)> {
        let index = self.next_index.checked_rem(self.frames.len())?;
        self.next_index = index + 1;
        let frame =
            self.frames.get(index).filter(|(_, duration_us)| *duration_us / 2 < available_us);
        frame.cloned()
    }
}
