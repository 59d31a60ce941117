//! The host's session clock, which slews toward the director's and never decreases.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp, to_microseconds};

/// The clock runs at most 1/20 fast or slow.
const SLEW_DIVISOR: i64 = 20;
/// A clock that an exchange proves to be further behind steps forward, because each scheduled edit
/// would start late by the lag. A `Welcome` may have waited, and the monotonic clock stops while the
/// machine is suspended.
const MAX_SLEWED_LAG_US: i64 = 100_000;
/// Exceeds the greatest input delay plus the lateness that needs no confirmation.
const STEP_RETENTION: Duration = Duration::from_secs(70);
const SAMPLE_COUNT: usize = 16;
/// A slower exchange is dominated by one-way queueing, so its midpoint means nothing.
const MAX_SYMMETRIC_ROUND_TRIP_US: i64 = 400_000;
/// A longer time between two timeouts is a pause of the process or a jump of the monotonic clock.
/// It exceeds the delivery deadline, so such a pause has already interrupted the host's tracks.
const MAX_TIMEOUT_GAP: Duration = Duration::from_millis(500);
/// Without an exchange within this time, or half the gap, the gap is taken to be a pause.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(1);
/// Exceeds the change of the directors' clock between two exchanges, unless it steps.
const MIN_JUMP_US: i64 = 30_000;
/// While the clock gives up a short jump, it runs at 1/2 of its rate.
const CATCH_UP_DIVISOR: i64 = 2;

/// A gap after which no client has read the clock, which may therefore still be set back.
#[derive(Clone, Copy)]
struct UnverifiedGap {
    /// Bounds the readings from before the gap.
    last_timestamp: SessionTimestamp,
    ended_at: MonotonicTime,
    deadline: MonotonicTime,
}

/// A gap that one peer's time has shown to be a jump. That peer's clock may lag.
#[derive(Clone, Copy)]
struct RevertedGap {
    ended_at: MonotonicTime,
    /// The offset if the gap was a pause.
    paused_offset_us: i64,
    /// A peer's offset from this on shows a pause.
    threshold_us: i64,
}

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
    last_timeout_at: MonotonicTime,
    /// The greatest timestamp that has been read.
    last_reading_us: AtomicU64,
    /// The same for the timestamps that frames and clients may have.
    last_verified_us: AtomicU64,
    /// When a short jump was taken back, and the least offset that the earlier readings allowed then.
    min_offset: Option<(MonotonicTime, i64)>,
    gap: Option<UnverifiedGap>,
    reverted_gap: Option<RevertedGap>,
    has_new_gap: bool,
    /// The time of the latest forward step, and the sum of it and those that closely preceded it.
    pub last_step: (MonotonicTime, Duration),
}

impl SessionClock {
    pub fn new(now: MonotonicTime, timestamp: SessionTimestamp) -> Self {
        let offset_us = compute_offset(timestamp, now);
        Self {
            slew_started_at: now,
            start_offset_us: offset_us,
            target_offset_us: offset_us,
            samples: VecDeque::new(),
            last_timeout_at: now,
            last_reading_us: timestamp.0.into(),
            last_verified_us: timestamp.0.into(),
            min_offset: None,
            gap: None,
            reverted_gap: None,
            has_new_gap: false,
            last_step: (now, Duration::ZERO),
        }
    }

    /// Stands still during an unverified gap. It can decrease by a short jump that no client has seen.
    pub fn get_timestamp(&self, now: MonotonicTime) -> SessionTimestamp {
        self.find_gap(now).map_or_else(|| self.convert_time(now), |gap| gap.last_timestamp)
    }

    /// Returns `None` during an unverified gap. A timestamp from a clock that has jumped by an hour
    /// would commit this host to that lead, which takes 20 hours to slew away.
    pub fn get_verified_timestamp(&self, now: MonotonicTime) -> Option<SessionTimestamp> {
        let timestamp = self.find_gap(now).is_none().then(|| self.convert_time(now))?;
        self.last_verified_us.fetch_max(timestamp.0, Ordering::Relaxed);
        Some(timestamp)
    }

    /// Returns whether the directors' clock, which has reached `timestamp`, has stepped forward since
    /// the last exchange.
    pub fn has_missed_step(&self, now: MonotonicTime, timestamp: SessionTimestamp) -> bool {
        self.find_best_sample().is_some_and(|best| {
            compute_offset(timestamp, now).saturating_sub(best.upper_us) > MIN_JUMP_US
        })
    }

    /// Call it at least twice per `MAX_TIMEOUT_GAP`.
    pub fn handle_timeout(&mut self, now: MonotonicTime) {
        self.has_new_gap |= now - self.last_timeout_at > MAX_TIMEOUT_GAP;
        self.gap = self.find_gap(now);
        self.last_timeout_at = now;
    }

    /// Returns true once after each gap. The host must then ask a director or its peers for the time.
    pub fn take_new_gap(&mut self) -> bool {
        std::mem::take(&mut self.has_new_gap)
    }

    fn find_gap(&self, now: MonotonicTime) -> Option<UnverifiedGap> {
        if now - self.last_timeout_at <= MAX_TIMEOUT_GAP {
            return self.gap.filter(|gap| now < gap.deadline);
        }
        let last_timestamp = SessionTimestamp(self.last_reading_us.load(Ordering::Relaxed));
        let deadline = now + VERIFICATION_TIMEOUT.min((now - self.last_timeout_at) / 2);
        Some(UnverifiedGap { last_timestamp, ended_at: now, deadline })
    }

    fn convert_time(&self, time: MonotonicTime) -> SessionTimestamp {
        let timestamp_us = time.0.saturating_add(self.get_offset(time)).max(0).cast_unsigned();
        self.last_reading_us.fetch_max(timestamp_us, Ordering::Relaxed);
        SessionTimestamp(timestamp_us)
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
        let jump_us =
            self.find_best_sample().map_or(0, |best| best.lower_us.saturating_sub(sample.upper_us));
        // A sample that contradicts the new one predates a step of the director's clock.
        self.samples
            .retain(|old| old.lower_us <= sample.upper_us && sample.lower_us <= old.upper_us);
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
        self.reverted_gap = None;

        let best = self.find_best_sample().unwrap_or(sample);
        self.start_offset_us = self.get_slewed_offset(now);
        let lag_us = sample.lower_us.saturating_sub(self.start_offset_us);
        if lag_us > MAX_SLEWED_LAG_US {
            let (stepped_at, sum) = self.last_step;
            let sum = if now - stepped_at < STEP_RETENTION { sum } else { Duration::ZERO };
            self.last_step = (now, sum + Duration::from_micros(lag_us.cast_unsigned()));
            self.start_offset_us = sample.lower_us;
        }
        self.handle_timeout(now);
        if let Some(gap) = self.gap.take_if(|gap| gap.ended_at <= sent_at) {
            let max_offset_us = sample.upper_us.max(compute_offset(gap.last_timestamp, now));
            self.start_offset_us = self.start_offset_us.min(max_offset_us);
            self.min_offset = None;
        } else if (MIN_JUMP_US..=to_microseconds(MAX_TIMEOUT_GAP)).contains(&jump_us) {
            let lead_us = self.start_offset_us.saturating_sub(sample.upper_us);
            self.start_offset_us -= lead_us.clamp(0, jump_us);
            let last_timestamp = SessionTimestamp(self.last_verified_us.load(Ordering::Relaxed));
            self.min_offset = Some((now, compute_offset(last_timestamp, now)));
        }
        self.slew_started_at = now;
        self.target_offset_us =
            if best.upper_us.saturating_sub(best.lower_us) <= MAX_SYMMETRIC_ROUND_TRIP_US {
                best.lower_us.midpoint(best.upper_us)
            } else {
                self.target_offset_us.clamp(best.lower_us, best.upper_us)
            };
    }

    /// Records that a peer read `timestamp` after `sent_at`. It only decides a gap, which was a
    /// pause if any peer's clock has advanced with it.
    pub fn record_peer_exchange(
        &mut self,
        now: MonotonicTime,
        sent_at: MonotonicTime,
        timestamp: SessionTimestamp,
    ) {
        self.handle_timeout(now);
        let shows_pause = |gap: &mut RevertedGap| {
            gap.ended_at <= sent_at && compute_offset(timestamp, now) >= gap.threshold_us
        };
        if let Some(gap) = self.reverted_gap.take_if(shows_pause).filter(|_| self.gap.is_none()) {
            (self.start_offset_us, self.target_offset_us) =
                (gap.paused_offset_us, gap.paused_offset_us);
        }
        let Some(gap) = self.gap.take_if(|gap| gap.ended_at <= sent_at) else { return };
        let (offset_us, min_offset_us) =
            (self.get_offset(now), compute_offset(gap.last_timestamp, now));
        let peer_offset_us = compute_offset(timestamp, sent_at.min(now));
        // After a pause, a smaller difference is the error of either clock.
        let threshold_us = offset_us.midpoint(min_offset_us);
        self.reverted_gap = None;
        if peer_offset_us < threshold_us {
            self.reverted_gap = Some(RevertedGap {
                ended_at: gap.ended_at,
                paused_offset_us: offset_us,
                threshold_us,
            });
            self.start_offset_us = peer_offset_us.max(min_offset_us);
            self.target_offset_us = self.start_offset_us;
            self.slew_started_at = now;
            self.samples.clear();
            self.min_offset = None;
        }
    }

    fn find_best_sample(&self) -> Option<OffsetBounds> {
        self.samples
            .iter()
            .copied()
            .min_by_key(|sample| sample.upper_us.saturating_sub(sample.lower_us))
    }

    fn get_offset(&self, now: MonotonicTime) -> i64 {
        let min_offset_us = (self.min_offset)
            .map(|(since, offset_us)| offset_us - (now.0 - since.0).max(0) / CATCH_UP_DIVISOR);
        min_offset_us.into_iter().fold(self.get_slewed_offset(now), i64::max)
    }

    fn get_slewed_offset(&self, now: MonotonicTime) -> i64 {
        let max_change_us = (now.0 - self.slew_started_at.0).max(0) / SLEW_DIVISOR;
        let change_us = self.target_offset_us.saturating_sub(self.start_offset_us);
        self.start_offset_us + change_us.clamp(-max_change_us, max_change_us)
    }
}

fn compute_offset(timestamp: SessionTimestamp, local_time: MonotonicTime) -> i64 {
    i64::try_from(timestamp.0).unwrap_or(i64::MAX).saturating_sub(local_time.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A suspend stops the monotonic clock, so it leaves no gap for a peer to decide.
    #[test]
    #[should_panic(expected = "the clock lags")]
    fn known_issue_a_suspend_during_a_director_outage_leaves_the_clock_behind() {
        let (now, peer_timestamp) = (MonotonicTime(100_000), SessionTimestamp(3_100_000));
        let mut clock = SessionClock::new(MonotonicTime(0), SessionTimestamp(0));
        clock.record_peer_exchange(now, now, peer_timestamp);
        assert_eq!(clock.get_verified_timestamp(now), Some(peer_timestamp), "the clock lags");
    }

    #[test]
    fn a_lagging_peer_does_not_turn_a_pause_into_a_jump() {
        const START_US: u64 = 100_000_000;
        let (now, pause_us) = (MonotonicTime(2_000_000), 2_000_000);
        for (advances_us, expected_us) in
            [([0, pause_us], pause_us), ([pause_us, 0], pause_us), ([0, 0], 0)]
        {
            let mut clock = SessionClock::new(MonotonicTime(0), SessionTimestamp(START_US));
            for advance_us in advances_us {
                clock.record_peer_exchange(now, now, SessionTimestamp(START_US + advance_us));
            }
            let expected = SessionTimestamp(START_US + expected_us);
            assert_eq!(clock.get_verified_timestamp(now), Some(expected), "{advances_us:?}");
        }
    }
}
