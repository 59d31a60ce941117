//! The share of a slow downlink that must stay free, so that an overload ends and does not recur.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use super::history::{MAX_QUEUE_DELAY, SampleHistory};

/// Until an overload has ended, its retransmissions and keyframes take this share.
const OVERLOAD_SHARE: f64 = 0.25;
/// The loss or delay that remains after this time has another cause.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(2);
/// A queue this long would stay beyond the deadline for seconds, so a larger share drains it.
const MIN_DRAINED_DELAY: Duration = Duration::from_millis(250);
const DRAINING_SHARE: f64 = 0.5;
/// Within this time, a report takes effect on the traffic.
pub const SHEDDING_TIME: Duration = Duration::from_millis(1500);
/// Each later overload at the same capacity reserves this further share for `STEP_DURATION`. Its
/// cause is traffic that the plan does not count, or bursts that the router cannot queue.
const STEP_SHARE: f64 = 0.1;
const MAX_STEP_COUNT: u32 = 4;
const STEP_DURATION: Duration = Duration::from_secs(30);

pub struct Reserve {
    /// The latest symptom of the overload, until that has ended.
    overloaded_at: Option<MonotonicTime>,
    /// Whether the queue has exceeded `MIN_DRAINED_DELAY` and not yet fallen to `MAX_QUEUE_DELAY`.
    is_draining: bool,
    step_count: u32,
    changed_at: MonotonicTime,
}

impl Reserve {
    pub const NONE: Self = Self {
        overloaded_at: None,
        is_draining: false,
        step_count: 0,
        changed_at: MonotonicTime::MIN,
    };

    pub fn after_overload(now: MonotonicTime, queue_delay: Duration) -> Self {
        let mut reserve = Self { changed_at: now, ..Self::NONE };
        reserve.handle_overload(now, queue_delay);
        reserve
    }

    pub fn get_share(&self) -> f64 {
        let transient_share = match self.overloaded_at {
            Some(_) if self.is_draining => DRAINING_SHARE,
            Some(_) => OVERLOAD_SHARE,
            None => 0.0,
        };
        transient_share + f64::from(self.step_count) * STEP_SHARE
    }

    pub fn is_overloaded(&self) -> bool {
        self.overloaded_at.is_some()
    }

    pub fn handle_overload(&mut self, now: MonotonicTime, queue_delay: Duration) {
        self.overloaded_at = Some(now);
        self.is_draining |= queue_delay >= MIN_DRAINED_DELAY;
        if now - self.changed_at >= SHEDDING_TIME + queue_delay {
            (self.step_count, self.changed_at) = (MAX_STEP_COUNT.min(self.step_count + 1), now);
        }
    }

    pub fn handle_sample(&mut self, now: MonotonicTime, history: &SampleHistory) {
        self.is_draining &= history.get_queue_delay() > MAX_QUEUE_DELAY;
        (self.overloaded_at)
            .take_if(|time| history.is_uncongested() || now - *time >= OVERLOAD_TIMEOUT);
        if self.step_count > 0 && now - self.changed_at >= STEP_DURATION {
            (self.step_count, self.changed_at) = (self.step_count - 1, now);
        }
    }
}
