//! Decides when a stream that the media stage encodes gets a keyframe.

use std::time::Duration;

use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use super::PublishError;

/// Requests within this time of a keyframe wait, because each one is a burst on every relay.
const MIN_KEYFRAME_INTERVAL: Duration = Duration::from_millis(250);
/// A stream that replaces its encoder's frames follows that encoder's keyframes, at which recordings
/// can seek, at most this often.
const MIN_PERIODIC_INTERVAL: Duration = Duration::from_secs(1);
/// The same for a lower rendition. Its keyframes would delay all frames of the source's uplink; see
/// `journal/rendition-switches.md`.
const MIN_DERIVED_PERIODIC_INTERVAL: Duration = Duration::from_secs(10);

/// The position of a source frame among the frames before it.
#[derive(Clone, Copy)]
pub(super) struct SourcePosition {
    pub is_idr: bool,
    /// If the frame follows all earlier ones in presentation order, a timestamp that separates
    /// them from it and from later frames. Only there can a subscriber change streams without
    /// getting a picture twice.
    pub boundary: Option<SessionTimestamp>,
}

impl SourcePosition {
    /// `newest` is the greatest timestamp of the earlier frames.
    pub fn new(
        timestamp: SessionTimestamp,
        is_idr: bool,
        newest: Option<SessionTimestamp>,
    ) -> Self {
        let boundary = match newest {
            Some(newest) if !is_idr => (newest < timestamp).then(|| SessionTimestamp(newest.0 + 1)),
            _ => Some(timestamp),
        };
        Self { is_idr, boundary }
    }
}

#[derive(Default)]
pub(super) struct StageOutputState {
    /// Whether the stage was asked to encode the latest frame.
    pub is_active: bool,
    pub needs_keyframe: bool,
    /// Whether the stream has sent each of the stage's pictures since a keyframe, and nothing else.
    pub is_decodable: bool,
    /// Why a picture was too large to send, until a keyframe is not.
    pub size_error: Option<PublishError>,
    pub last_keyframe_at: Option<MonotonicTime>,
}

impl StageOutputState {
    /// Records a frame for the stage to encode, and returns its `StageOutput::keyframe_from`.
    /// `is_forced` holds if new subscribers start at this frame.
    pub fn schedule_keyframe(
        &mut self,
        now: MonotonicTime,
        position: SourcePosition,
        is_forced: bool,
        is_derived: bool,
    ) -> Option<SessionTimestamp> {
        let was_active = std::mem::replace(&mut self.is_active, true);
        let has_elapsed =
            |interval| self.last_keyframe_at.is_none_or(|last| now - last >= interval);
        let first_timestamp = if is_forced {
            position.boundary?
        } else if !was_active || self.needs_keyframe && has_elapsed(MIN_KEYFRAME_INTERVAL) {
            SessionTimestamp(0)
        } else {
            let interval =
                if is_derived { MIN_DERIVED_PERIODIC_INTERVAL } else { MIN_PERIODIC_INTERVAL };
            position.boundary.filter(|_| position.is_idr && has_elapsed(interval))?
        };
        (self.needs_keyframe, self.last_keyframe_at) = (false, Some(now));
        Some(first_timestamp)
    }

    /// Returns whether the stage's next picture is to be sent, so that subscribers can decode it.
    pub fn admit_picture(&mut self, keyframe: bool, size_error: Option<PublishError>) -> bool {
        self.is_decodable = (self.is_decodable || keyframe) && size_error.is_none();
        if keyframe || size_error.is_some() {
            self.size_error = size_error;
        }
        self.needs_keyframe = !self.is_decodable || self.needs_keyframe && !keyframe;
        self.is_decodable
    }
}
