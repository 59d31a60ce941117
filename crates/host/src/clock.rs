//! Conversion between tokio's clock and the host core's.

use std::time::Duration;

use tokio::time::Instant;
use trackmesh_protocol::time::{MonotonicTime, to_microseconds};

/// The offset, drift and steps that the lab adds to a host's monotonic clock.
pub trait ClockSkew: std::fmt::Debug + Sync {
    /// Returns what to add `elapsed_us` after the host's start. The sum must not decrease.
    fn compute_skew_us(&self, elapsed_us: i64) -> i64;
}

#[derive(Clone, Copy)]
pub struct Clock {
    origin: Instant,
    skew: Option<&'static dyn ClockSkew>,
}

impl Clock {
    pub fn start(skew: Option<&'static dyn ClockSkew>) -> Self {
        Self { origin: Instant::now(), skew }
    }

    pub fn now(self) -> MonotonicTime {
        self.to_monotonic_time(Instant::now())
    }

    pub fn to_monotonic_time(self, instant: Instant) -> MonotonicTime {
        let elapsed_us = self.to_elapsed_us(instant);
        MonotonicTime(elapsed_us + self.skew.map_or(0, |skew| skew.compute_skew_us(elapsed_us)))
    }

    /// Clamps `time`, which may be `MonotonicTime::MAX`, to what every platform can represent.
    pub fn to_instant(self, time: MonotonicTime) -> Instant {
        const MAX_OFFSET: Duration = Duration::from_hours(30 * 365 * 24);
        let skew_us =
            self.skew.map_or(0, |skew| skew.compute_skew_us(self.to_elapsed_us(Instant::now())));
        self.origin + (time - MonotonicTime(skew_us)).min(MAX_OFFSET)
    }

    fn to_elapsed_us(self, instant: Instant) -> i64 {
        to_microseconds(instant - self.origin)
    }
}
