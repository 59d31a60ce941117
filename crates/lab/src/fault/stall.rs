//! The random times of the stalls of one fault.

use std::ops::{Range, RangeInclusive};

use rand::RngExt;
use rand_distr::Exp1;

use crate::random::{Random, derive_random};

/// As measured on busy virtual machines.
const DURATION_US: RangeInclusive<i64> = 25_000..=160_000;
const MIN_GAP_US: i64 = 2000;

/// Depends only on the seed and the fault, so the timeline and the network model agree.
#[derive(Debug)]
pub(crate) struct StallSchedule {
    random: Random,
    mean_gap_us: f64,
    stall_us: Range<i64>,
}

impl StallSchedule {
    /// `share` is the share of the time that the stalls take.
    pub fn new(seed: u64, fault_index: u32, share: f64) -> Self {
        let mean_duration_us = DURATION_US.start().midpoint(*DURATION_US.end()) as f64;
        Self {
            random: derive_random(seed, "stalls", fault_index),
            mean_gap_us: mean_duration_us * (1.0 - share) / share,
            stall_us: 0..0,
        }
    }

    /// Returns the first stall that ends after `time_us`, which must not decrease between calls.
    pub fn find_next_stall(&mut self, time_us: i64) -> Range<i64> {
        while self.stall_us.end <= time_us {
            let gap_us = self.random.sample::<f64, _>(Exp1) * self.mean_gap_us;
            let start_us = self.stall_us.end + MIN_GAP_US.max(gap_us as i64);
            self.stall_us = start_us..start_us + self.random.random_range(DURATION_US);
        }
        self.stall_us.clone()
    }
}
