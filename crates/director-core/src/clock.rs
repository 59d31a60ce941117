//! A replica's session clock.

use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

/// The clock runs at most 1/100 fast, a fifth of the rate at which hosts can follow it.
const SLEW_DIVISOR: i64 = 100;
/// A clock that is further behind the Unix time steps forward, as the hosts' clocks then do.
const MAX_SLEWED_LAG_US: i64 = 5_000_000;

/// Never runs slower than the monotonic clock.
///
/// Give it the replicated clock floor and the other replicas' clocks as lower bounds. It then
/// increases when the system clock is set back, and across leaders whose system clocks differ.
#[derive(Clone, Copy, Debug)]
pub struct SessionClock {
    offset_us: i64,
    slewed_at: MonotonicTime,
}

impl SessionClock {
    pub fn new(now: MonotonicTime, timestamp: SessionTimestamp) -> Self {
        Self { offset_us: (-now.0).saturating_add_unsigned(timestamp.0), slewed_at: now }
    }

    /// Moves the clock toward `unix_time` if it is behind. Call it at least once a second.
    pub fn follow_unix_time(&mut self, now: MonotonicTime, unix_time: SessionTimestamp) {
        let lag_us = Self::new(now, unix_time).offset_us.saturating_sub(self.offset_us);
        let max_slew_us = now.0 / SLEW_DIVISOR - self.slewed_at.0 / SLEW_DIVISOR;
        self.offset_us +=
            if lag_us > MAX_SLEWED_LAG_US { lag_us } else { lag_us.min(max_slew_us).max(0) };
        self.slewed_at = now;
    }

    /// Steps the clock forward if it is behind `timestamp` at `now`.
    pub fn observe_lower_bound(&mut self, now: MonotonicTime, timestamp: SessionTimestamp) {
        self.offset_us = self.offset_us.max(Self::new(now, timestamp).offset_us);
    }

    pub fn get_timestamp(&self, now: MonotonicTime) -> SessionTimestamp {
        SessionTimestamp(now.0.saturating_add(self.offset_us).max(0) as u64)
    }
}
