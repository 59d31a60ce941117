//! Conversion between tokio's clock and the host core's.
//!
//! The host core's clock includes the time in which the machine was suspended, so that a suspend
//! ages frames as any other pause does.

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
    read_suspended_us: fn() -> i64,
    initial_suspended_us: i64,
}

impl Clock {
    pub fn start(skew: Option<&'static dyn ClockSkew>) -> Self {
        Self {
            origin: Instant::now(),
            skew,
            read_suspended_us,
            initial_suspended_us: read_suspended_us(),
        }
    }

    pub fn now(self) -> MonotonicTime {
        self.to_monotonic_time(Instant::now())
    }

    pub fn to_monotonic_time(self, instant: Instant) -> MonotonicTime {
        let elapsed_us = self.to_elapsed_us(instant);
        MonotonicTime(elapsed_us + self.compute_offset_us(elapsed_us))
    }

    /// Clamps `time`, which may be `MonotonicTime::MAX`, to what every platform can represent.
    pub fn to_instant(self, time: MonotonicTime) -> Instant {
        const MAX_OFFSET: Duration = Duration::from_hours(30 * 365 * 24);
        let offset_us = self.compute_offset_us(self.to_elapsed_us(Instant::now()));
        self.origin + (time - MonotonicTime(offset_us)).min(MAX_OFFSET)
    }

    fn compute_offset_us(self, elapsed_us: i64) -> i64 {
        (self.read_suspended_us)() - self.initial_suspended_us
            + self.skew.map_or(0, |skew| skew.compute_skew_us(elapsed_us))
    }

    fn to_elapsed_us(self, instant: Instant) -> i64 {
        to_microseconds(instant - self.origin)
    }
}

/// Returns the time since the boot that `Instant` has omitted. It never decreases.
#[cfg(target_os = "linux")]
fn read_suspended_us() -> i64 {
    use std::sync::atomic::{AtomicI64, Ordering};

    use nix::time::ClockId;

    /// A smaller increase is the varying time between the two readings.
    const MIN_INCREASE_US: i64 = 10_000;
    static SUSPENDED_US: AtomicI64 = AtomicI64::new(0);

    // In this order, a preemption between the readings can only lower their difference.
    let [boot_us, monotonic_us] = [ClockId::CLOCK_BOOTTIME, ClockId::CLOCK_MONOTONIC].map(|id| {
        to_microseconds(id.now().expect("Linux has had both clocks since 2.6.39").into())
    });
    if boot_us - monotonic_us >= SUSPENDED_US.load(Ordering::Relaxed) + MIN_INCREASE_US {
        SUSPENDED_US.fetch_max(boot_us - monotonic_us, Ordering::Relaxed);
    }
    SUSPENDED_US.load(Ordering::Relaxed)
}

#[cfg(not(target_os = "linux"))]
fn read_suspended_us() -> i64 {
    0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_suspend_advances_the_clock_and_its_timers() {
        let clock = Clock {
            initial_suspended_us: 3_000_000,
            read_suspended_us: || 3_000_000,
            ..Clock::start(None)
        };
        let timeout = clock.now() + Duration::from_secs(11);
        let resumed = Clock { read_suspended_us: || 13_000_000, ..clock };
        assert_eq!(resumed.now() - clock.now(), Duration::from_secs(10));
        assert_eq!(resumed.to_instant(timeout), Instant::now() + Duration::from_secs(1));
    }
}
