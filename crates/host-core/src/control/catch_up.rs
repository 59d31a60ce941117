//! Withholds frames briefly after an interruption during which this host may have counted as down.
//!
//! The director may then have settled an edit as indeterminate, which puts it in force. One
//! exchange with the director brings that verdict before the next frame leaves.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

/// The director settles no edit without the publisher in a shorter interruption.
const MIN_INTERRUPTION: Duration = Duration::from_millis(700);
/// Media must resume even if no director answers.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(1200);

pub(crate) struct CatchUpGuard {
    last_running_at: MonotonicTime,
    /// Since when most peers are unreachable.
    isolated_since: Option<MonotonicTime>,
    resumed_at: Option<MonotonicTime>,
}

impl CatchUpGuard {
    pub fn new(now: MonotonicTime) -> Self {
        Self { last_running_at: now, isolated_since: None, resumed_at: None }
    }

    /// Records that the process runs. Returns true if a pause has just ended.
    pub fn record_running(&mut self, now: MonotonicTime) -> bool {
        let paused_at = std::mem::replace(&mut self.last_running_at, now);
        self.end_interruption(now, paused_at)
    }

    /// Records whether most peers are unreachable. Returns true if an isolation has just ended.
    pub fn record_isolation(&mut self, now: MonotonicTime, is_isolated: bool) -> bool {
        if is_isolated {
            self.isolated_since.get_or_insert(now);
            return false;
        }
        self.isolated_since.take().is_some_and(|since| self.end_interruption(now, since))
    }

    fn end_interruption(&mut self, now: MonotonicTime, started_at: MonotonicTime) -> bool {
        let is_long = now - started_at >= MIN_INTERRUPTION;
        if is_long {
            self.resumed_at = Some(now);
        }
        is_long
    }

    /// Records the director's answer to a ping sent at `sent_at`.
    pub fn record_exchange(&mut self, sent_at: MonotonicTime) {
        self.resumed_at.take_if(|resumed_at| *resumed_at <= sent_at);
    }

    pub fn is_catching_up(&self, now: MonotonicTime) -> bool {
        self.resumed_at.is_some_and(|resumed_at| now - resumed_at < CATCH_UP_TIMEOUT)
    }
}
