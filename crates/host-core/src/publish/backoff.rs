//! Doubling intervals: between the repetitions of a request, and until a restriction expires.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

const MIN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL: Duration = Duration::from_secs(8);
const MAX_RESTRICTION_DURATION: Duration = Duration::from_secs(16);
/// Evidence within this time of an expiry shows that the restriction ended too early.
const RELAPSE_INTERVAL: Duration = Duration::from_secs(10);

/// Spaces a request that may be lost or ignored: the time of the latest one, and the interval that follows it.
#[derive(Default)]
pub(crate) struct RequestBackoff(Option<(MonotonicTime, Duration)>);

impl RequestBackoff {
    pub fn is_due(&self, now: MonotonicTime) -> bool {
        self.0.is_none_or(|(requested_at, interval)| now - requested_at >= interval)
    }

    pub fn record_request(&mut self, now: MonotonicTime) {
        let interval = self.0.map_or(MIN_INTERVAL, |(_, interval)| 2 * interval);
        self.0 = Some((now, interval.min(MAX_INTERVAL)));
    }
}

/// Expires `MIN_INTERVAL` after its latest evidence. Each relapse doubles that duration.
#[derive(Default)]
pub(super) struct Restriction {
    expires_at: Option<MonotonicTime>,
    duration: Duration,
}

impl Restriction {
    pub fn is_active(&self, now: MonotonicTime) -> bool {
        self.expires_at > Some(now)
    }

    /// Returns whether the restriction was active within `RELAPSE_INTERVAL`.
    pub fn is_recent(&self, now: MonotonicTime) -> bool {
        self.is_active(now - RELAPSE_INTERVAL)
    }

    pub fn record_evidence(&mut self, now: MonotonicTime) {
        if !self.is_recent(now) {
            self.duration = MIN_INTERVAL;
        } else if !self.is_active(now) {
            self.duration = (2 * self.duration).min(MAX_RESTRICTION_DURATION);
        }
        self.expires_at = Some(now + self.duration);
    }
}
