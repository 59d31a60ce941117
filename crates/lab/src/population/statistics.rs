//! One-sided permutation tests on ranks. They assume no distribution, and allow ties and infinity.

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::random::Random;

/// Sampling stops at this many permutations that reach the observed statistic (Besag and Clifford,
/// 1991), so only small p-values take long.
const MAX_EXCEEDANCE_COUNT: u32 = 20;
const MAX_PERMUTATION_COUNT: u32 = 1_000_000;

/// The values of two samples. The first `pair_count` of each are from the same seeds.
pub struct Samples {
    pub baseline: Vec<f64>,
    pub candidate: Vec<f64>,
    pub pair_count: usize,
}

impl Samples {
    /// Returns the p-value of "the candidate's values are higher".
    ///
    /// The paired test removes the variance between workloads. The unpaired test uses all of a
    /// baseline that has more seeds. Doubling the smaller p-value corrects for running both.
    pub fn compute_p_value(&self) -> f64 {
        let mut ranks = compute_ranks(&[&self.candidate[..], &self.baseline[..]].concat());
        let (candidate, baseline) = ranks.split_at(self.candidate.len());
        let differences: Vec<_> =
            (0..self.pair_count).map(|index| candidate[index] - baseline[index]).collect();
        let rank_sum = candidate.iter().sum();

        let paired = estimate_p_value(differences.iter().sum(), |random| {
            differences.iter().map(|value| if random.random() { *value } else { -value }).sum()
        });
        let unpaired = estimate_p_value(rank_sum, |random| {
            ranks.partial_shuffle(random, self.candidate.len()).0.iter().sum()
        });
        (2.0 * paired.min(unpaired)).min(1.0)
    }

    /// Returns the p-value if each candidate value exceeded all baseline values.
    pub fn compute_min_p_value(&self) -> f64 {
        let baseline_count = self.baseline.len();
        let factors = (1..=self.candidate.len()).map(|n| n as f64 / (n + baseline_count) as f64);
        2.0 * factors.product::<f64>()
    }
}

/// Returns twice the rank of each value. Equal values share the mean of their ranks.
fn compute_ranks(values: &[f64]) -> Vec<i64> {
    let compute_rank = |value: &f64| {
        values.iter().map(|other| i64::from(other < value) + i64::from(other <= value)).sum()
    };
    values.iter().map(compute_rank).collect()
}

fn estimate_p_value(observed: i64, mut permute: impl FnMut(&mut Random) -> i64) -> f64 {
    let mut random = Random::seed_from_u64(0);
    let (mut exceedance_count, mut permutation_count) = (0, 0);
    while exceedance_count < MAX_EXCEEDANCE_COUNT && permutation_count < MAX_PERMUTATION_COUNT {
        exceedance_count += u32::from(permute(&mut random) >= observed);
        permutation_count += 1;
    }
    f64::from(exceedance_count + 1) / f64::from(permutation_count + 1)
}
