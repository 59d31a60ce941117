//! Remembers which frame precedes each frame of a stream, so that readers know what they missed.
//!
//! The renditions of a track share its sequence numbers, so those of one stream may have holes.

use std::collections::BTreeMap;

use super::output_queue::MAX_EARLY_FRAME_COUNT;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum FrameState {
    #[default]
    Continuous,
    FollowsLoss,
    /// It is not sent, and no reader needs it.
    Skipped,
    /// Only the publisher's own readers get it.
    Omitted,
}

#[derive(Default)]
pub(super) struct FrameChain {
    /// From the latest sent frame on: each sequence number, and the state of its frame.
    frames: BTreeMap<u64, FrameState>,
}

impl FrameChain {
    /// Records a frame that belongs to the stream, whether it will be sent or not.
    pub fn record_frame(&mut self, sequence: u64, follows_loss: bool) {
        let state = self.frames.entry(sequence).or_default();
        if follows_loss {
            *state = FrameState::FollowsLoss;
        }
        if self.frames.len() > 2 * MAX_EARLY_FRAME_COUNT {
            self.frames.pop_first();
        }
    }

    /// Forgets the frames up to `sequence`, which was not sent, so that the next one has a gap.
    pub fn discard_frame(&mut self, sequence: u64) {
        self.frames.retain(|other, _| *other > sequence);
    }

    /// Leaves out the frame `sequence` without a gap, unless it follows a loss.
    pub fn skip_frame(&mut self, sequence: u64) {
        self.replace_continuous_state(sequence, FrameState::Skipped);
    }

    /// As `skip_frame`, only for subscribers.
    pub fn omit_frame(&mut self, sequence: u64) {
        self.replace_continuous_state(sequence, FrameState::Omitted);
    }

    fn replace_continuous_state(&mut self, sequence: u64, new_state: FrameState) {
        if let Some(state @ FrameState::Continuous) = self.frames.get_mut(&sequence) {
            *state = new_state;
        }
    }

    /// As `take_predecessor`, for the publisher's own readers. It forgets nothing.
    pub fn find_local_predecessor(&self, sequence: u64) -> Option<u64> {
        let mut earlier = self.frames.range(..sequence);
        let (predecessor, _) = earlier.rfind(|(_, state)| **state != FrameState::Skipped)?;
        (*self.frames.get(&sequence)? != FrameState::FollowsLoss).then_some(*predecessor)
    }

    pub fn get_last_sequence(&self) -> Option<u64> {
        self.frames.keys().next_back().copied()
    }

    /// Returns the sequence number of the frame before `sequence`, if that frame has one, and
    /// forgets all frames before `sequence`.
    pub fn take_predecessor(&mut self, sequence: u64) -> Option<u64> {
        let earlier = self.frames.extract_if(..sequence, |_, _| true);
        let is_needed = |state| !matches!(state, FrameState::Skipped | FrameState::Omitted);
        let (predecessor, _) = earlier.filter(|(_, state)| is_needed(*state)).last()?;
        (self.frames.get(&sequence) == Some(&FrameState::Continuous)).then_some(predecessor)
    }
}
