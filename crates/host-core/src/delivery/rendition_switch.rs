//! Selects the rendition that a subscriber delivers while it is in the routes of several.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use super::DeliveredPosition;
use crate::message::FrameType;

/// A new rendition replaces, without a keyframe, one that has fallen this far behind it.
const RENDITION_IDLE_TIME: Duration = Duration::from_millis(200);
/// Two paths can report the capture time of one frame this far apart.
const CAPTURE_TIME_ERROR: Duration = Duration::from_millis(10);

/// How far the change from the delivered rendition to the assigned one is.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RenditionSwitch {
    /// No frame of the assigned rendition has arrived while another was delivered.
    Settled,
    /// The assigned rendition arrives too, from the frame `first_sequence` on.
    Overlapping { first_sequence: u64 },
    /// The delivered rendition has reached the keyframe at which the assigned one takes over.
    Due,
}

pub(super) struct RenditionSelector {
    /// The rendition whose route added this host most recently.
    pub assigned_rendition: u8,
    switch: RenditionSwitch,
    /// The rendition whose route dropped this host most recently, and the capture time of that.
    dropped_rendition: Option<(u8, MonotonicTime)>,
}

impl RenditionSelector {
    pub fn new(assigned_rendition: u8) -> Self {
        Self { assigned_rendition, switch: RenditionSwitch::Settled, dropped_rendition: None }
    }

    pub fn start_subscription(&mut self, rendition: u8) {
        self.dropped_rendition.take_if(|(dropped, _)| *dropped == rendition);
        (self.assigned_rendition, self.switch) = (rendition, RenditionSwitch::Settled);
    }

    pub fn end_subscription(
        &mut self,
        rendition: u8,
        dropped_at: MonotonicTime,
        last: Option<DeliveredPosition>,
    ) {
        self.dropped_rendition = Some((rendition, dropped_at));
        // A change of rendition was reverted before its keyframe.
        if let Some(last) = last.filter(|_| rendition == self.assigned_rendition) {
            (self.assigned_rendition, self.switch) = (last.rendition, RenditionSwitch::Settled);
        }
    }

    /// Records the arrival of `frame`, whether or not it is new.
    pub fn record_frame(&mut self, last: DeliveredPosition, frame: DeliveredPosition) {
        if frame.rendition == self.assigned_rendition
            && frame.rendition != last.rendition
            && self.switch == RenditionSwitch::Settled
        {
            self.switch = RenditionSwitch::Overlapping { first_sequence: frame.sequence };
        }
    }

    /// Returns whether `frame`, a later picture than `last`, is to be delivered. `is_handover` is
    /// that of its segment.
    pub fn select_frame(
        &mut self,
        last: DeliveredPosition,
        frame: DeliveredPosition,
        frame_type: FrameType,
        is_handover: bool,
    ) -> bool {
        let changes_rendition = frame.rendition != last.rendition;
        let is_selected = if frame.captured_at - last.captured_at > RENDITION_IDLE_TIME {
            true
        } else if changes_rendition {
            let is_dropped = self.dropped_rendition.is_some_and(|(rendition, dropped_at)| {
                rendition == last.rendition && frame.captured_at + CAPTURE_TIME_ERROR >= dropped_at
            });
            is_handover
                || is_dropped
                || frame.rendition == self.assigned_rendition
                    && (frame_type != FrameType::Dependent || self.switch == RenditionSwitch::Due)
        } else {
            if let RenditionSwitch::Overlapping { first_sequence } = self.switch
                && frame_type == FrameType::SwitchKeyframe
                && first_sequence <= frame.sequence
            {
                self.switch = RenditionSwitch::Due;
            }
            self.switch != RenditionSwitch::Due
        };
        if is_selected && (changes_rendition || self.switch == RenditionSwitch::Due) {
            self.switch = RenditionSwitch::Settled;
        }
        is_selected
    }
}
