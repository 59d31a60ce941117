//! Conversion between tokio's clock and the host core's.

use std::time::Duration;

use tokio::time::Instant;
use trackmesh_protocol::time::MonotonicTime;

#[derive(Clone, Copy)]
pub struct Clock {
    origin: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self { origin: Instant::now() }
    }

    pub fn now(self) -> MonotonicTime {
        MonotonicTime(0) + self.origin.elapsed()
    }

    /// Clamps `time`, which may be `MonotonicTime::MAX`, to what every platform can represent.
    pub fn to_instant(self, time: MonotonicTime) -> Instant {
        const MAX_OFFSET: Duration = Duration::from_hours(30 * 365 * 24);
        self.origin + (time - MonotonicTime(0)).min(MAX_OFFSET)
    }
}
