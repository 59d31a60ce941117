//! Limits the keyframe requests of one subscription, because each answer is a burst on every relay
//! of the stream. See `journal/keyframe-requests.md`.

use std::time::Duration;

use trackmesh_protocol::ids::StreamId;
use trackmesh_protocol::time::MonotonicTime;

/// Covers the request's path, the stage and the keyframe's path.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(250);
/// The mean interval of a subscriber that keeps losing frames.
const SUSTAINED_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// The requests that may precede their time under `SUSTAINED_REQUEST_INTERVAL`.
const MAX_BURST_COUNT: u32 = 3;

#[derive(Clone, Copy)]
pub(crate) struct KeyframeRequest {
    pub stream: StreamId,
    /// The capture time of a frame that the sender lacks or cannot decode. Any later keyframe suffices.
    pub captured_at: MonotonicTime,
    /// Whether that frame may still arrive in time.
    pub is_early: bool,
}

pub(super) struct RequestLimiter {
    next_request_at: MonotonicTime,
    /// When the requests so far are paid off at the sustained rate.
    settled_at: MonotonicTime,
}

impl RequestLimiter {
    pub const NEW: Self =
        Self { next_request_at: MonotonicTime::MIN, settled_at: MonotonicTime::MIN };

    /// The publisher may ignore an early request, so that delays no other, and gets no burst.
    pub fn admit_request(&mut self, now: MonotonicTime, request: &KeyframeRequest) -> bool {
        let burst_count = if request.is_early { 0 } else { MAX_BURST_COUNT };
        if now < self.next_request_at
            || now + SUSTAINED_REQUEST_INTERVAL * burst_count < self.settled_at
        {
            return false;
        }
        self.settled_at = self.settled_at.max(now) + SUSTAINED_REQUEST_INTERVAL;
        if !request.is_early {
            self.next_request_at = now + MIN_REQUEST_INTERVAL;
        }
        true
    }
}
