//! Keeps an output to its bitrate while a moving mask takes keyframes that the rate control does not
//! make up for.

use trackmesh_protocol::time::SessionTimestamp;

/// The output may be ahead of its bitrate by the bytes of this time.
const MAX_DEBT_US: u64 = 150_000;
/// The MPEG-TS output turns black if an edit finds no picture within 400 ms.
const MAX_PICTURE_INTERVAL_US: u64 = 200_000;

#[derive(Clone, Default)]
pub struct ByteBudget {
    /// When an uplink at the bitrate has sent the recorded pictures.
    sent_at: SessionTimestamp,
    last_timestamp: SessionTimestamp,
}

impl ByteBudget {
    pub fn record_picture(&mut self, timestamp: SessionTimestamp, bytes: usize, bitrate_bps: u64) {
        let transfer_us = bytes as u64 * 8_000_000 / bitrate_bps.max(1);
        self.sent_at = SessionTimestamp(self.sent_at.max(timestamp).0.saturating_add(transfer_us));
        self.last_timestamp = timestamp;
    }

    pub fn is_exceeded(&self, timestamp: SessionTimestamp) -> bool {
        self.sent_at.0.saturating_sub(timestamp.0) > MAX_DEBT_US
    }

    /// Returns whether the latest picture leaves the budget exceeded at the next one, which cannot be
    /// left out at `frame_rate`.
    pub fn needs_smaller_picture(&self, frame_rate: f32) -> bool {
        let next =
            SessionTimestamp(self.last_timestamp.0.saturating_add((1e6 / frame_rate) as u64));
        self.is_exceeded(next) && !self.allows_skip(next, frame_rate)
    }

    /// Returns whether the picture at `timestamp` may be left out without a visible pause.
    pub fn allows_skip(&self, timestamp: SessionTimestamp, frame_rate: f32) -> bool {
        let next_us = timestamp.0.saturating_add((1e6 / frame_rate) as u64);
        next_us.saturating_sub(self.last_timestamp.0) <= MAX_PICTURE_INTERVAL_US
    }
}
