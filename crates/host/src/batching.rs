//! Decides whether the driver wakes for each datagram and timer, or once per batch interval.
//!
//! A wake-up costs more CPU time than forwarding a datagram, so a busy host polls its socket, as
//! a network card moderates its interrupts. `journal/host-cpu.md` has the measurements.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

/// Adds half its length to the mean delay of each hop, and must stay below the pacer's burst.
/// Windows timers have a period of 15.6 ms, so hosts there wake for each datagram.
pub const BATCH_INTERVAL: Duration = Duration::from_millis(if cfg!(windows) { 0 } else { 2 });
/// The period over which the datagram rate is measured.
const RATE_WINDOW: Duration = Duration::from_millis(100);
/// tokio fires a timer this long after its deadline, because it rounds to milliseconds twice.
const TIMER_LATENESS: Duration = Duration::from_millis(1);

pub struct BatchSchedule {
    interval: Duration,
    is_polling: bool,
    last_read_at: MonotonicTime,
    window_started_at: MonotonicTime,
    /// The datagrams of the current window, times `interval`.
    window_load: Duration,
}

impl BatchSchedule {
    /// With an `interval` of zero, the schedule never polls.
    pub fn new(interval: Duration, now: MonotonicTime) -> Self {
        Self {
            interval,
            is_polling: false,
            last_read_at: now,
            window_started_at: now,
            window_load: Duration::ZERO,
        }
    }

    /// Returns whether more than one datagram arrived per interval in the last window, so that
    /// polling needs fewer wake-ups than waiting for each.
    pub fn is_polling(&self) -> bool {
        self.is_polling
    }

    /// Records that the socket was drained at `now`.
    pub fn record_read(&mut self, now: MonotonicTime, datagram_count: u32) {
        self.last_read_at = now;
        self.window_load += self.interval * datagram_count;
        let elapsed = now - self.window_started_at;
        if elapsed >= RATE_WINDOW {
            self.is_polling = std::mem::take(&mut self.window_load) > elapsed;
            self.window_started_at = now;
        }
    }

    /// Returns the deadline of the driver's timer, given the host core's `timeout`.
    pub fn get_wake_time(&self, timeout: MonotonicTime) -> MonotonicTime {
        if self.is_polling {
            self.last_read_at + self.interval.saturating_sub(TIMER_LATENESS)
        } else {
            timeout
        }
    }
}

#[cfg(test)]
mod tests;
