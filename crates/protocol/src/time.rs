//! The two clocks: each process's monotonic clock and the shared session clock.

use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Microseconds on one process's monotonic clock, from an arbitrary origin.
///
/// The value is signed because a frame may have been captured before this process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct MonotonicTime(pub i64);

impl MonotonicTime {
    /// A time later than every timeout.
    pub const MAX: Self = Self(i64::MAX);
    /// A time earlier than every event.
    pub const MIN: Self = Self(i64::MIN);
}

/// Converts `duration` to microseconds, saturating at `i64::MAX`.
#[inline]
pub fn to_microseconds(duration: Duration) -> i64 {
    i64::try_from(duration.as_micros()).unwrap_or(i64::MAX)
}

impl Add<Duration> for MonotonicTime {
    type Output = Self;

    #[inline]
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(to_microseconds(duration)))
    }
}

impl AddAssign<Duration> for MonotonicTime {
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

impl Sub<Duration> for MonotonicTime {
    type Output = Self;

    #[inline]
    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(to_microseconds(duration)))
    }
}

impl Sub for MonotonicTime {
    type Output = Duration;

    /// Returns zero if `earlier` is later than `self`.
    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0).max(0) as u64)
    }
}

/// Microseconds on the session clock, which follows the directors' Unix time.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    ToSchema,
    derive_more::Display,
)]
#[serde(transparent)]
pub struct SessionTimestamp(pub u64);
