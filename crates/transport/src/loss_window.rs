//! Counts the packets of a connection that recently failed to arrive.
//!
//! Unlike the sender's loss rate, which weighs bytes and ages with feedback, the count ages with
//! time, so it also holds for a link that carries only heartbeats.

use std::time::Duration;

use trackmesh_protocol::measurement::PacketLoss;
use trackmesh_protocol::time::MonotonicTime;

/// The window spans one or two periods, which is 40 to 80 heartbeats of an idle link.
const PERIOD: Duration = Duration::from_secs(10);
/// The packets missing after a longer silence belong to an outage, which suspicion reports.
const MAX_SILENCE: Duration = Duration::from_secs(1);

pub struct LossWindow {
    previous: PacketLoss,
    current: PacketLoss,
    period_ends_at: MonotonicTime,
    last_arrival_at: MonotonicTime,
}

impl LossWindow {
    pub fn new() -> Self {
        Self {
            previous: PacketLoss::default(),
            current: PacketLoss::default(),
            period_ends_at: MonotonicTime::MIN,
            last_arrival_at: MonotonicTime::MIN,
        }
    }

    /// `skipped_count` packets directly precede this one and are missing. It is negative for a
    /// packet that arrives after a later one.
    pub fn record_packet(&mut self, now: MonotonicTime, skipped_count: i64) {
        if now >= self.period_ends_at {
            let is_consecutive = now < self.period_ends_at + PERIOD;
            let ended = std::mem::take(&mut self.current);
            self.previous = if is_consecutive { ended } else { PacketLoss::default() };
            self.period_ends_at = now + PERIOD;
        }
        let silence = now - std::mem::replace(&mut self.last_arrival_at, now);
        if skipped_count < 0 {
            let period =
                if self.current.lost_count > 0 { &mut self.current } else { &mut self.previous };
            period.lost_count = period.lost_count.saturating_sub(1);
        } else if silence <= MAX_SILENCE {
            let lost_count = u32::try_from(skipped_count).unwrap_or(u32::MAX);
            self.current =
                self.current + PacketLoss { lost_count, sent_count: lost_count.saturating_add(1) };
        }
    }

    pub fn get_loss(&self) -> PacketLoss {
        self.previous + self.current
    }
}
