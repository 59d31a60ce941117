//! Divides the uplink among copies, and lowers the bitrate of adaptive streams instead of shedding them.
//!
//! A stream is *adaptive* at its publisher while the media stage encodes it. See `journal/adaptive-bitrate.md`.

use std::time::Duration;

/// Below this share of its bitrate, a rendition mostly consists of skipped pictures.
const MIN_BITRATE_PERCENT: u64 = 15;
/// Keyframes cause a shorter video queue also on an uplink with spare capacity.
const FULL_BITRATE_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// From that delay to this one, the bitrate falls linearly toward zero.
const ZERO_BITRATE_QUEUE_DELAY: Duration = Duration::from_millis(300);

/// The state of one admission. All bitrates are nominal.
#[derive(Clone, Copy, Default)]
pub(super) struct UplinkBudget {
    pub remaining_bps: u64,
    /// The sum of the admitted copies of adaptive streams.
    adaptive_bps: u64,
    /// The part of `adaptive_bps` that the uplink lacks.
    deficit_bps: u64,
}

impl UplinkBudget {
    pub fn new(capacity_bps: u64) -> Self {
        Self { remaining_bps: capacity_bps, ..Self::default() }
    }

    /// Admits a copy. The adaptive streams give up what it exceeds `remaining_bps` by.
    pub fn add_copy(&mut self, bitrate_bps: u64, is_adaptive: bool) {
        self.adaptive_bps += if is_adaptive { bitrate_bps } else { 0 };
        self.deficit_bps += bitrate_bps.saturating_sub(self.remaining_bps);
        self.remaining_bps = self.remaining_bps.saturating_sub(bitrate_bps);
    }

    /// Keeps `reserve_bps` free, as far as lower bitrates of the adaptive streams can.
    pub fn reserve_capacity(&mut self, reserve_bps: u64) {
        self.add_copy(
            reserve_bps.min(self.remaining_bps + self.adaptive_bps - self.deficit_bps),
            false,
        );
    }

    /// Returns whether a further copy of an adaptive stream fits at `MIN_BITRATE_PERCENT` or more.
    pub fn fits_reduced_copy(mut self, bitrate_bps: u64) -> bool {
        self.add_copy(bitrate_bps, true);
        self.compute_fitting_percent() >= MIN_BITRATE_PERCENT
    }

    /// Returns the share of their bitrate for adaptive streams. `queue_delay` also reflects the
    /// retransmissions and keyframes that admission does not count.
    pub fn compute_bitrate_percent(self, queue_delay: Duration) -> u8 {
        let queue_percent = ZERO_BITRATE_QUEUE_DELAY.saturating_sub(queue_delay).as_micros() * 100
            / (ZERO_BITRATE_QUEUE_DELAY - FULL_BITRATE_QUEUE_DELAY).as_micros();
        self.compute_fitting_percent().min(queue_percent as u64).max(MIN_BITRATE_PERCENT) as u8
    }

    fn compute_fitting_percent(self) -> u64 {
        100 - self.deficit_bps * 100 / self.adaptive_bps.max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adaptive_copies_share_what_the_other_copies_leave() {
        let mut budget = UplinkBudget::new(3_000_000);
        budget.add_copy(1_000_000, false);
        budget.add_copy(2_000_000, true);
        assert_eq!(budget.compute_bitrate_percent(FULL_BITRATE_QUEUE_DELAY), 100);
        budget.add_copy(2_000_000, true);
        assert_eq!(budget.compute_bitrate_percent(Duration::ZERO), 50);
        assert_eq!(budget.compute_bitrate_percent(Duration::from_millis(240)), 30);
        assert_eq!(budget.compute_bitrate_percent(Duration::from_secs(1)), 15);
        assert!(budget.fits_reduced_copy(9_000_000) && !budget.fits_reduced_copy(11_000_000));
    }
}
