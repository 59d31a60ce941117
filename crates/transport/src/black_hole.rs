//! Detects a path that passes small datagrams and drops all full-size ones, as a small MTU does.
//!
//! Heartbeats would show such a link as healthy. See `journal/black-holes.md`.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use crate::packet::MAX_DATAGRAM_BYTES;
use crate::send_history::DeliveryInterval;

/// A loss burst or an outage appears in one or two reports.
const MIN_REPORT_COUNT: u32 = 5;
const MIN_LOST_PACKET_COUNT: i64 = 10;
/// A link whose full packets are lost for this long makes their frames miss the deadline.
const MIN_LOSS_DURATION: Duration = Duration::from_millis(300);
/// Losses that are further apart are unrelated.
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The interval of the padded packets that find the end of a black hole.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// Consecutive reports in which every full packet was lost and a later small packet arrived.
struct LossRun {
    started_at: MonotonicTime,
    latest_at: MonotonicTime,
    report_count: u32,
    packet_count: i64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Open,
    /// Another link has a black hole, so each lost probe is followed by the next.
    Verifying,
    Blocked,
}

/// The outbound direction of one connection.
pub struct BlackHoleDetector {
    state: State,
    loss_run: Option<LossRun>,
    /// When feedback last showed that a full packet had arrived.
    last_delivery_at: MonotonicTime,
    pub next_probe_at: MonotonicTime,
}

impl BlackHoleDetector {
    pub fn new() -> Self {
        Self {
            state: State::Open,
            loss_run: None,
            last_delivery_at: MonotonicTime::MIN,
            next_probe_at: MonotonicTime::MAX,
        }
    }

    pub fn is_blocked(&self) -> bool {
        self.state == State::Blocked
    }

    pub fn has_recent_delivery(&self, now: MonotonicTime) -> bool {
        now - self.last_delivery_at < MIN_LOSS_DURATION
    }

    /// Returns whether `interval` completes the detection of a black hole. Losses do not count
    /// while the path `is_congested`, because a full queue also drops large packets first.
    pub fn handle_report(
        &mut self,
        now: MonotonicTime,
        interval: &DeliveryInterval,
        is_congested: bool,
    ) -> bool {
        if interval.full_packet_count == 0 {
            return false;
        }
        if interval.lost_bytes < interval.full_packet_count * MAX_DATAGRAM_BYTES as i64 {
            *self = Self { last_delivery_at: now, ..Self::new() };
            return false;
        }
        if is_congested || self.is_blocked() {
            return false;
        }
        if self.extend_loss_run(now, interval.full_packet_count) {
            (self.state, self.next_probe_at) = (State::Blocked, now + PROBE_INTERVAL);
        } else if self.state == State::Verifying {
            self.next_probe_at = now;
        }
        self.is_blocked()
    }

    /// Returns whether the run now shows a black hole.
    fn extend_loss_run(&mut self, now: MonotonicTime, packet_count: i64) -> bool {
        self.loss_run.take_if(|run| now - run.latest_at > MAX_REPORT_INTERVAL);
        let empty_run =
            LossRun { started_at: now, latest_at: now, report_count: 0, packet_count: 0 };
        let run = self.loss_run.get_or_insert(empty_run);
        run.latest_at = now;
        run.report_count += 1;
        run.packet_count += packet_count;
        let is_long =
            run.packet_count >= MIN_LOST_PACKET_COUNT && now - run.started_at >= MIN_LOSS_DURATION;
        run.report_count >= MIN_REPORT_COUNT && (is_long || self.state == State::Verifying)
    }

    pub fn start_verification(&mut self, now: MonotonicTime) {
        if self.state == State::Open {
            (self.state, self.next_probe_at) = (State::Verifying, now);
        }
    }

    /// Returns whether the next packet must be padded to the full size.
    pub fn take_probe(&mut self, now: MonotonicTime) -> bool {
        let is_due = now >= self.next_probe_at;
        if is_due {
            self.next_probe_at =
                if self.is_blocked() { now + PROBE_INTERVAL } else { MonotonicTime::MAX };
        }
        is_due
    }
}
