//! Half-open intervals of harness time, and the durations that the promises name.

pub const MILLISECOND_US: i64 = 1_000;
pub const SECOND_US: i64 = 1_000_000;
/// The longest delay of a frame that is on time.
pub const DEADLINE_US: i64 = 400 * MILLISECOND_US;
/// The time within which subscriptions resume after a failure or a restart.
pub const RECOVERY_US: i64 = 2 * SECOND_US;
/// An infinite time or duration, small enough that adding durations to it cannot overflow.
pub const INFINITY_US: i64 = i64::MAX / 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interval {
    pub start_us: i64,
    pub end_us: i64,
}

impl Interval {
    pub const ALL: Self = Self { start_us: -INFINITY_US, end_us: INFINITY_US };

    pub fn new(start_us: i64, end_us: i64) -> Self {
        Self { start_us, end_us }
    }

    pub fn duration_us(self) -> i64 {
        (self.end_us - self.start_us).max(0)
    }

    pub fn get_finite_end_us(self) -> Option<i64> {
        Some(self.end_us).filter(|end_us| *end_us != INFINITY_US)
    }

    pub fn is_empty(self) -> bool {
        self.end_us <= self.start_us
    }

    pub fn contains(self, time_us: i64) -> bool {
        (self.start_us..self.end_us).contains(&time_us)
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.start_us < other.end_us && other.start_us < self.end_us
    }

    pub fn intersect(self, other: Self) -> Self {
        Self::new(self.start_us.max(other.start_us), self.end_us.min(other.end_us))
    }

    pub fn extend(self, before_us: i64, after_us: i64) -> Self {
        Self::new(self.start_us - before_us, self.end_us + after_us)
    }

    /// Returns the parts of `self` outside all `exclusions`, in order.
    pub fn subtract(self, exclusions: &[Self]) -> Vec<Self> {
        let mut parts = vec![self];
        for exclusion in exclusions {
            let before = Self::new(-INFINITY_US, exclusion.start_us);
            let after = Self::new(exclusion.end_us, INFINITY_US);
            let split_part = |part: Self| [part.intersect(before), part.intersect(after)];
            parts =
                parts.into_iter().filter(|part| !part.is_empty()).flat_map(split_part).collect();
        }
        parts.retain(|part| !part.is_empty());
        parts
    }
}

pub fn to_milliseconds(duration_us: i64) -> f64 {
    duration_us as f64 / MILLISECOND_US as f64
}

pub fn to_seconds(duration_us: i64) -> f64 {
    duration_us as f64 / SECOND_US as f64
}

/// Returns `None` for a duration derived from [`INFINITY_US`].
pub fn to_finite_milliseconds(duration_us: i64) -> Option<f64> {
    (duration_us < INFINITY_US / 2).then(|| to_milliseconds(duration_us))
}
