//! Remembers which frame precedes each frame of a stream, so that readers know what they missed.
//!
//! The renditions of a track share its sequence numbers, so those of one stream may have holes.

use std::collections::BTreeMap;

use super::output_queue::MAX_QUEUE_LENGTH;

#[derive(Default)]
pub(super) struct FrameChain {
    /// From the latest sent frame on: each sequence number, and whether its frame follows a loss.
    frames: BTreeMap<u64, bool>,
}

impl FrameChain {
    /// Records a frame that belongs to the stream, whether it will be sent or not.
    pub fn record_frame(&mut self, sequence: u64, follows_loss: bool) {
        *self.frames.entry(sequence).or_default() |= follows_loss;
        if self.frames.len() > 2 * MAX_QUEUE_LENGTH {
            self.frames.pop_first();
        }
    }

    /// Forgets the frames up to `sequence`, which was not sent, so that the next one has a gap.
    pub fn discard_frame(&mut self, sequence: u64) {
        self.frames.retain(|other, _| *other > sequence);
    }

    pub fn get_last_sequence(&self) -> Option<u64> {
        self.frames.keys().next_back().copied()
    }

    /// Returns the sequence number of the frame before `sequence`, if that frame has one, and
    /// forgets all frames before `sequence`.
    pub fn take_predecessor(&mut self, sequence: u64) -> Option<u64> {
        let (predecessor, _) = self.frames.extract_if(..sequence, |_, _| true).last()?;
        (self.frames.get(&sequence) == Some(&false)).then_some(predecessor)
    }
}
