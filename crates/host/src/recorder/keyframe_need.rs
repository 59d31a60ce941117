//! Decides when a video recording asks for a keyframe, and whom.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

const MIN_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(8);
/// A recording waits this long for a keyframe of the encoder. One from the media stage would replace
/// the source's pictures for all subscribers.
const SOURCE_KEYFRAME_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum KeyframeUrgency {
    /// The current file is due to end, and is still being written.
    Rotation,
    /// No picture is recorded until a keyframe.
    Interruption,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum KeyframeSupplier {
    Encoder,
    /// The media stage if it encodes the track already, and otherwise the encoder.
    ActiveStage,
    Stage,
}

/// Lasts until the keyframe arrives, because a request may be lost or ignored.
pub(super) struct KeyframeNeed {
    pub urgency: KeyframeUrgency,
    first_frame_at: Option<MonotonicTime>,
    has_edits: bool,
    next_request_at: MonotonicTime,
    request_interval: Duration,
}

impl KeyframeNeed {
    pub fn new(now: MonotonicTime, urgency: KeyframeUrgency) -> Self {
        let next_request_at = match urgency {
            KeyframeUrgency::Rotation => now + SOURCE_KEYFRAME_TIMEOUT,
            KeyframeUrgency::Interruption => now,
        };
        let request_interval = MIN_REQUEST_INTERVAL;
        Self { urgency, first_frame_at: None, has_edits: false, next_request_at, request_interval }
    }

    /// Records a frame that does not end the need.
    pub fn record_frame(&mut self, now: MonotonicTime, has_edits: bool) {
        self.first_frame_at.get_or_insert(now);
        self.has_edits = has_edits;
    }

    /// Returns whom to ask now, if anybody.
    pub fn take_request(&mut self, now: MonotonicTime) -> Option<KeyframeSupplier> {
        if now < self.next_request_at {
            return None;
        }
        let timeout_at = self.first_frame_at.map(|time| time + SOURCE_KEYFRAME_TIMEOUT);
        let next_times = [Some(now + self.request_interval), timeout_at.filter(|time| *time > now)];
        self.next_request_at = next_times.into_iter().flatten().min()?;
        self.request_interval = (2 * self.request_interval).min(MAX_REQUEST_INTERVAL);
        Some(match self.urgency {
            KeyframeUrgency::Rotation => KeyframeSupplier::ActiveStage,
            _ if timeout_at.is_some_and(|time| now >= time) => KeyframeSupplier::Stage,
            _ if self.has_edits => KeyframeSupplier::ActiveStage,
            _ => KeyframeSupplier::Encoder,
        })
    }
}

#[cfg(test)]
mod tests {
    use KeyframeSupplier::*;

    use super::*;

    fn list_requests(urgency: KeyframeUrgency, has_frames: bool) -> Vec<(i64, KeyframeSupplier)> {
        let mut need = KeyframeNeed::new(MonotonicTime(0), urgency);
        Vec::from_iter((0..20).filter_map(|time_s| {
            let now = MonotonicTime(time_s * 1_000_000);
            if has_frames {
                need.record_frame(now, false);
            }
            Some((time_s, need.take_request(now)?))
        }))
    }

    #[test]
    fn requests_repeat_and_the_stage_replaces_the_source_only_after_10_s_of_lost_pictures() {
        let first = [0, 1, 3, 7].map(|time_s| (time_s, Encoder));
        let expected = [&first[..], &[(10, Stage), (18, Stage)]].concat();
        assert_eq!(list_requests(KeyframeUrgency::Interruption, true), expected);
        let expected = [&first[..], &[(15, Encoder)]].concat();
        assert_eq!(list_requests(KeyframeUrgency::Interruption, false), expected);
        let expected = [10, 11, 13, 17].map(|time_s| (time_s, ActiveStage));
        assert_eq!(list_requests(KeyframeUrgency::Rotation, true), expected);
    }
}
