//! Turns gaps in the received packet numbers into NACKs.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use crate::frame::Frame;

/// The oldest gap is discarded beyond this count. NACKs for all gaps fit one datagram.
const MAX_GAPS: usize = 128;
/// Doubles with each repetition. A NACK is idempotent, so repetition need not await a round trip.
const FIRST_REPEAT_INTERVAL: Duration = Duration::from_millis(12);
const MAX_BACKOFF_EXPONENT: u8 = 4;
/// Before the backoff, these repetitions outlast a loss burst in the opposite direction.
const FAST_REPEAT_INTERVAL: Duration = Duration::from_millis(6);
const FAST_REPEAT_DURATION: Duration = Duration::from_millis(60);
/// More open gaps suggest congestion, so they get no fast repetitions.
const MAX_ISOLATED_GAPS: usize = 2;
/// Bounds the outage that a lost `Control` message can outlast.
const GAP_RETENTION: Duration = Duration::from_secs(10);
const MAX_REORDER_DELAY: Duration = Duration::from_millis(40);

#[derive(Clone)]
struct Gap {
    numbers: Range<i64>,
    detected_at: MonotonicTime,
    nack_at: MonotonicTime,
    nack_count: u8,
}

#[derive(Default)]
pub struct LossDetector {
    gaps: VecDeque<Gap>,
    /// Delay of the first NACK. Zero until the link reorders.
    reorder_delay: Duration,
}

impl LossDetector {
    pub fn record_gap(&mut self, now: MonotonicTime, numbers: Range<i64>) {
        let numbers = numbers.start.max(numbers.end - i64::from(u16::MAX))..numbers.end;
        let nack_at = now + self.reorder_delay;
        self.push_gap(Gap { numbers, detected_at: now, nack_at, nack_count: 0 });
    }

    /// Removes the reordered packet `number` from its gap.
    pub fn record_late_packet(&mut self, now: MonotonicTime, number: i64) {
        let index = self.gaps.iter().position(|gap| gap.numbers.contains(&number));
        let Some(gap) = index.and_then(|index| self.gaps.remove(index)) else { return };
        let required_delay = ((now - gap.detected_at) * 5 / 4).min(MAX_REORDER_DELAY);
        self.reorder_delay = self.reorder_delay.max(required_delay);
        for numbers in [gap.numbers.start..number, number + 1..gap.numbers.end] {
            self.push_gap(Gap { numbers, ..gap });
        }
    }

    /// Ends the repetition of the NACK that starts at `first_number`.
    pub fn handle_nack_ack(&mut self, first_number: i64) {
        let is_acknowledged = |gap: &Gap| gap.numbers.start == first_number && gap.nack_count > 0;
        if let Some(index) = self.gaps.iter().position(is_acknowledged) {
            self.gaps.remove(index);
            // The gap was a loss, for which the delay only cost time.
            self.reorder_delay -= self.reorder_delay / 16;
        }
    }

    /// Appends the NACKs that are due and returns their count.
    pub fn write_nacks(&mut self, now: MonotonicTime, plaintext: &mut Vec<u8>) -> u64 {
        let mut written_count = 0;
        let has_due_old_gap = self
            .gaps
            .iter()
            .any(|gap| gap.nack_at <= now && gap.nack_count == MAX_BACKOFF_EXPONENT);
        let is_isolated = self.gaps.len() <= MAX_ISOLATED_GAPS;
        self.gaps.retain_mut(|gap| {
            // Old gaps share one datagram, so their count does not multiply the packet rate.
            if gap.nack_at <= now || (has_due_old_gap && gap.nack_count == MAX_BACKOFF_EXPONENT) {
                let count = (gap.numbers.end - gap.numbers.start) as u16;
                Frame::Nack { first_number: gap.numbers.start as u32, count }.encode(plaintext);
                if is_isolated && now - gap.detected_at < FAST_REPEAT_DURATION {
                    gap.nack_at = now + FAST_REPEAT_INTERVAL;
                    gap.nack_count = 1;
                } else {
                    gap.nack_at = now + FIRST_REPEAT_INTERVAL * (1 << gap.nack_count);
                    gap.nack_count = MAX_BACKOFF_EXPONENT.min(gap.nack_count + 1);
                }
                written_count += 1;
            }
            now - gap.detected_at < GAP_RETENTION
        });
        written_count
    }

    pub fn get_nack_time(&self) -> MonotonicTime {
        self.gaps.iter().map(|gap| gap.nack_at).min().unwrap_or(MonotonicTime::MAX)
    }

    fn push_gap(&mut self, gap: Gap) {
        if gap.numbers.is_empty() {
            return;
        }
        if self.gaps.len() == MAX_GAPS {
            self.gaps.pop_front();
        }
        self.gaps.push_back(gap);
    }
}
