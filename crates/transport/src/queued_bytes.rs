//! The size of one send queue, or of all.

use std::ops::{AddAssign, SubAssign};

use crate::MessageClass;

/// Estimated IP bytes. `Advisory` messages are bounded by their count instead.
#[derive(Clone, Copy, Default)]
pub struct QueuedBytes {
    control: usize,
    audio: usize,
    video: usize,
    /// The part of the three classes that newer messages pass.
    pub deferred: usize,
}

impl QueuedBytes {
    pub fn for_message(class: MessageClass, ip_bytes: usize, is_deferred: bool) -> Self {
        let count_if = |is_counted: bool| if is_counted { ip_bytes } else { 0 };
        Self {
            control: count_if(class == MessageClass::Control),
            audio: count_if(class == MessageClass::Audio),
            video: count_if(class == MessageClass::Video),
            deferred: count_if(is_deferred),
        }
    }

    pub fn get_class_total(&self, class: MessageClass) -> usize {
        match class {
            MessageClass::Control => self.control,
            MessageClass::Audio => self.audio,
            MessageClass::Video => self.video,
            MessageClass::Advisory => 0,
        }
    }

    pub fn get_total(&self) -> usize {
        self.control + self.audio + self.video
    }
}

impl AddAssign for QueuedBytes {
    fn add_assign(&mut self, other: Self) {
        self.control += other.control;
        self.audio += other.audio;
        self.video += other.video;
        self.deferred += other.deferred;
    }
}

impl SubAssign for QueuedBytes {
    fn sub_assign(&mut self, other: Self) {
        self.control -= other.control;
        self.audio -= other.audio;
        self.video -= other.video;
        self.deferred -= other.deferred;
    }
}
