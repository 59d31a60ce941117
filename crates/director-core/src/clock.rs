//! A replica's session clock.

use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

/// Runs at the rate of the monotonic clock and only steps forward.
///
/// Give it the Unix time and the replicated clock floor as lower bounds. It then increases when
/// the system clock is set back, and across leaders whose system clocks differ.
#[derive(Clone, Copy, Debug)]
pub struct SessionClock {
    offset_us: i64,
}

impl SessionClock {
    pub fn new(now: MonotonicTime, timestamp: SessionTimestamp) -> Self {
        Self { offset_us: (-now.0).saturating_add_unsigned(timestamp.0) }
    }

    /// Steps the clock forward if it is behind `timestamp` at `now`.
    pub fn observe_lower_bound(&mut self, now: MonotonicTime, timestamp: SessionTimestamp) {
        self.offset_us = self.offset_us.max(Self::new(now, timestamp).offset_us);
    }

    pub fn get_timestamp(&self, now: MonotonicTime) -> SessionTimestamp {
        SessionTimestamp(now.0.saturating_add(self.offset_us).max(0) as u64)
    }
}
