//! The size of one send queue, or of all.

use std::ops::{AddAssign, SubAssign};

use crate::MessageClass;

/// Estimated IP bytes by class. `Advisory` messages are bounded by their count instead.
#[derive(Clone, Copy, Default)]
pub struct QueuedBytes([usize; MessageClass::Advisory as usize]);

impl QueuedBytes {
    pub fn for_message(class: MessageClass, ip_bytes: usize) -> Self {
        Self(std::array::from_fn(|index| if index == class as usize { ip_bytes } else { 0 }))
    }

    pub fn get_class_total(&self, class: MessageClass) -> usize {
        self.0.get(class as usize).copied().unwrap_or(0)
    }

    /// Returns the bytes that are sent before a new message of `class`.
    pub fn sum_up_to(&self, class: MessageClass) -> usize {
        self.0.iter().take(class as usize + 1).sum()
    }
}

impl AddAssign for QueuedBytes {
    fn add_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(total, bytes)| *total += bytes);
    }
}

impl SubAssign for QueuedBytes {
    fn sub_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(total, bytes)| *total -= bytes);
    }
}
