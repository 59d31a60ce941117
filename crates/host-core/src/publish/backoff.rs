//! Spaces the repetitions of a request that may be lost or ignored.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

const MIN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL: Duration = Duration::from_secs(8);

/// The time of the latest request, and the interval that follows it.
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
