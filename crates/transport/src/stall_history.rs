//! The recent periods in which this process did not run.
//!
//! A stall delays the packets that the machine has yet to send or to read. That delay says nothing
//! about the capacity of a link.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use crate::clock::QUEUE_THRESHOLD;
use crate::pacer::MAX_LATENESS;
use crate::send_history::PACKET_RETENTION;

/// The backlog of a longer stall expires instead of competing for the uplink.
const MAX_LOST_TIME: Duration = Duration::from_millis(200);
/// A shorter stall leaves too short a backlog in the socket to matter for a message's age.
const MIN_BACKLOG_STALL: Duration = Duration::from_millis(50);
/// The backlog of a stall is read within one part in this many of its duration, within the bounds.
const BACKLOG_READ_DIVISOR: u32 = 16;
const MIN_BACKLOG_READ_TIME: Duration = Duration::from_millis(4);
const MAX_BACKLOG_READ_TIME: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct StallHistory {
    stalls: VecDeque<Range<MonotonicTime>>,
}

impl StallHistory {
    pub fn record_stall(&mut self, stall: Range<MonotonicTime>) {
        self.stalls.retain(|other| stall.end - other.end < PACKET_RETENTION);
        self.stalls.push_back(stall);
    }

    /// Returns for how much of `period` the process was stalled.
    pub fn measure_overlap(&self, period: Range<MonotonicTime>) -> Duration {
        let stalls = self.stalls.iter().rev().take_while(|stall| stall.end > period.start);
        stalls.map(|stall| stall.end.min(period.end) - stall.start.max(period.start)).sum()
    }

    /// Returns until when datagrams are read that waited for a stall, if they are at `now`.
    pub fn estimate_backlog_end(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        let stalls =
            self.stalls.iter().filter(|stall| stall.end - stall.start >= MIN_BACKLOG_STALL);
        let end_times = stalls.map(|stall| {
            let read_time = (stall.end - stall.start) / BACKLOG_READ_DIVISOR;
            stall.end + read_time.clamp(MIN_BACKLOG_READ_TIME, MAX_BACKLOG_READ_TIME)
        });
        end_times.max().filter(|end| now < *end)
    }

    /// Returns the share of the recent sending time that the pacer could not make up for.
    pub fn compute_lost_share(&self, now: MonotonicTime) -> f64 {
        let recent_stalls = self.stalls.iter().filter(|stall| now - stall.end < PACKET_RETENTION);
        let lost_time: Duration = recent_stalls
            .map(|stall| (stall.end - stall.start).saturating_sub(MAX_LATENESS).min(MAX_LOST_TIME))
            .sum();
        lost_time.div_duration_f64(PACKET_RETENTION).min(1.0)
    }

    /// Returns whether stalls took most of a queueing delay that began at `start`.
    pub fn explains_delay(&self, start: MonotonicTime, queue_delay: Duration) -> bool {
        queue_delay >= QUEUE_THRESHOLD
            && self.measure_overlap(start..start + queue_delay) >= queue_delay / 2
    }
}
