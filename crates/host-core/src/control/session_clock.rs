//! The host's session clock, which slews toward the director's and never decreases.

use std::collections::VecDeque;

use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

/// The clock runs at most 1/20 fast or slow.
const SLEW_DIVISOR: i64 = 20;
/// A clock that is further behind steps forward, because slewing would take over 100 s. The
/// monotonic clock stops while the machine is suspended, so the lag can be hours.
const MAX_SLEWED_LAG_US: i64 = 5_000_000;
const SAMPLE_COUNT: usize = 16;
/// A slower exchange is dominated by one-way queueing, so its midpoint means nothing.
const MAX_SYMMETRIC_ROUND_TRIP_US: i64 = 400_000;

/// The range in which one exchange places the director's clock minus the monotonic clock.
#[derive(Clone, Copy)]
struct OffsetBounds {
    lower_us: i64,
    upper_us: i64,
}

pub(crate) struct SessionClock {
    slew_started_at: MonotonicTime,
    start_offset_us: i64,
    target_offset_us: i64,
    samples: VecDeque<OffsetBounds>,
}

impl SessionClock {
    pub fn new(now: MonotonicTime, timestamp: SessionTimestamp) -> Self {
        let offset_us = compute_offset(timestamp, now);
        Self {
            slew_started_at: now,
            start_offset_us: offset_us,
            target_offset_us: offset_us,
            samples: VecDeque::new(),
        }
    }

    pub fn get_timestamp(&self, now: MonotonicTime) -> SessionTimestamp {
        SessionTimestamp(now.0.saturating_add(self.get_offset(now)).max(0).cast_unsigned())
    }

    /// Returns a bound on the difference from the director's clock, once one is measured.
    pub fn get_error_bound_us(&self, now: MonotonicTime) -> Option<u64> {
        let offset_us = self.get_offset(now);
        self.find_best_sample()
            .map(|best| offset_us.abs_diff(best.lower_us).max(offset_us.abs_diff(best.upper_us)))
    }

    /// Returns the part of the lead over the director's clock that no path delay can explain.
    pub fn get_lead_us(&self, now: MonotonicTime) -> i64 {
        let offset_us = self.get_offset(now);
        self.find_best_sample().map_or(0, |best| {
            offset_us.saturating_sub(offset_us.clamp(best.lower_us, best.upper_us))
        })
    }

    /// Records that the director read `timestamp` between `sent_at` and `now`.
    pub fn record_exchange(
        &mut self,
        now: MonotonicTime,
        sent_at: MonotonicTime,
        timestamp: SessionTimestamp,
    ) {
        let sample = OffsetBounds {
            lower_us: compute_offset(timestamp, now),
            upper_us: compute_offset(timestamp, sent_at.min(now)),
        };
        // A sample that contradicts the new one predates a step of the director's clock.
        self.samples
            .retain(|old| old.lower_us <= sample.upper_us && sample.lower_us <= old.upper_us);
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);

        let best = self.find_best_sample().unwrap_or(sample);
        self.start_offset_us = self.get_offset(now);
        if sample.lower_us.saturating_sub(self.start_offset_us) > MAX_SLEWED_LAG_US {
            self.start_offset_us = sample.lower_us;
        }
        self.slew_started_at = now;
        self.target_offset_us =
            if best.upper_us.saturating_sub(best.lower_us) <= MAX_SYMMETRIC_ROUND_TRIP_US {
                best.lower_us.midpoint(best.upper_us)
            } else {
                self.target_offset_us.clamp(best.lower_us, best.upper_us)
            };
    }

    fn find_best_sample(&self) -> Option<OffsetBounds> {
        self.samples
            .iter()
            .copied()
            .min_by_key(|sample| sample.upper_us.saturating_sub(sample.lower_us))
    }

    fn get_offset(&self, now: MonotonicTime) -> i64 {
        let max_change_us = (now.0 - self.slew_started_at.0).max(0) / SLEW_DIVISOR;
        let change_us = self.target_offset_us.saturating_sub(self.start_offset_us);
        self.start_offset_us + change_us.clamp(-max_change_us, max_change_us)
    }
}

fn compute_offset(timestamp: SessionTimestamp, local_time: MonotonicTime) -> i64 {
    i64::try_from(timestamp.0).unwrap_or(i64::MAX).saturating_sub(local_time.0)
}
