//! Decides when a stream that the media stage encodes gets a keyframe.

use std::time::Duration;

use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

/// Requests within this time of a keyframe wait, because each one is a burst on every relay.
const MIN_KEYFRAME_INTERVAL: Duration = Duration::from_millis(250);
/// The stream follows the source's keyframes, at which recordings can seek, at most this often.
const MIN_PERIODIC_INTERVAL: Duration = Duration::from_secs(1);

/// The position of a source frame among the frames before it.
#[derive(Clone, Copy)]
pub(super) struct SourcePosition {
    pub sequence: u64,
    pub is_idr: bool,
    /// If the frame follows all earlier ones in presentation order, a timestamp that separates
    /// them from it and from later frames. Only there can a subscriber change streams without
    /// getting a picture twice.
    pub boundary: Option<SessionTimestamp>,
}

impl SourcePosition {
    /// `newest` is the greatest timestamp of the earlier frames.
    pub fn new(
        sequence: u64,
        timestamp: SessionTimestamp,
        is_idr: bool,
        newest: Option<SessionTimestamp>,
    ) -> Self {
        let boundary = match newest {
            Some(newest) if !is_idr => (newest < timestamp).then(|| SessionTimestamp(newest.0 + 1)),
            _ => Some(timestamp),
        };
        Self { sequence, is_idr, boundary }
    }
}

#[derive(Default)]
pub(super) struct StageOutputState {
    /// Whether the stage was asked to encode the latest frame.
    pub is_active: bool,
    pub needs_keyframe: bool,
    /// Whether the stream has sent each of the stage's pictures since a keyframe, and nothing else.
    pub is_decodable: bool,
    /// The sequence number of the keyframe at which subscribers of other renditions join.
    pub switch_sequence: Option<u64>,
    last_keyframe_at: Option<MonotonicTime>,
}

impl StageOutputState {
    /// Records a frame for the stage to encode, and returns its `StageOutput::keyframe_from`.
    /// `is_switch_pending` holds while a subscriber of another rendition waits for a keyframe.
    pub fn schedule_keyframe(
        &mut self,
        now: MonotonicTime,
        position: SourcePosition,
        is_switch_pending: bool,
    ) -> Option<SessionTimestamp> {
        let was_active = std::mem::replace(&mut self.is_active, true);
        let has_elapsed =
            |interval| self.last_keyframe_at.is_none_or(|last| now - last >= interval);
        self.switch_sequence.take_if(|_| !is_switch_pending || !was_active);
        let first_timestamp = if is_switch_pending && self.switch_sequence.is_none() {
            self.switch_sequence = position.boundary.map(|_| position.sequence);
            position.boundary.or((!was_active).then_some(SessionTimestamp(0)))?
        } else if !was_active || self.needs_keyframe && has_elapsed(MIN_KEYFRAME_INTERVAL) {
            SessionTimestamp(0)
        } else {
            position.boundary.filter(|_| position.is_idr && has_elapsed(MIN_PERIODIC_INTERVAL))?
        };
        (self.needs_keyframe, self.last_keyframe_at) = (false, Some(now));
        Some(first_timestamp)
    }

    /// Returns whether `switch_sequence` is at or before `sequence`.
    pub fn has_switched_at(&self, sequence: u64) -> bool {
        self.is_active && self.switch_sequence.is_some_and(|first| first <= sequence)
    }

    /// Returns whether subscribers can decode the stage's next picture.
    pub fn admit_picture(&mut self, keyframe: bool) -> bool {
        self.is_decodable |= keyframe;
        self.needs_keyframe = !self.is_decodable || self.needs_keyframe && !keyframe;
        self.is_decodable
    }
}
