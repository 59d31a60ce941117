//! Runs the real replica code, openraft and redb included, on a virtual clock, network and disk.

mod availability_tests;
mod cluster;
pub(super) mod disk;
mod history;
mod membership_tests;
mod network;
mod placement_tests;
mod restart_tests;
mod schedule;
mod tests;
#[path = "../../../tests/value_list/mod.rs"]
pub(super) mod value_list;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::ReplicatedState;
use super::types::Runtime;

/// The random number generator that all parts of one simulation share.
#[derive(Clone)]
pub(super) struct SharedRng {
    generator: Arc<Mutex<ChaCha8Rng>>,
    are_outliers_disabled: Arc<AtomicBool>,
}

impl SharedRng {
    pub fn new(seed: u64) -> Self {
        Self {
            generator: Arc::new(Mutex::new(ChaCha8Rng::seed_from_u64(seed))),
            are_outliers_disabled: Arc::default(),
        }
    }

    fn sample_index(&self, count: usize) -> usize {
        self.generator.lock().random_range(0..count)
    }

    fn sample_event(&self, probability: f64) -> bool {
        self.generator.lock().random_bool(probability)
    }

    /// Decides whether a message is lost, or a message or a disk write is very slow.
    fn sample_outlier(&self, probability: f64) -> bool {
        self.sample_event(probability) && !self.are_outliers_disabled.load(Ordering::Relaxed)
    }

    fn disable_outliers(&self) {
        self.are_outliers_disabled.store(true, Ordering::Relaxed);
    }

    fn sleep_up_to(&self, max_milliseconds: u64) -> tokio::time::Sleep {
        let milliseconds = self.generator.lock().random_range(1..=max_milliseconds);
        tokio::time::sleep(std::time::Duration::from_millis(milliseconds))
    }
}

/// Runs `future` on one thread with a paused clock, and seeds openraft's election timeouts.
///
/// tokio wakes the receivers of a watch channel in random order, so a seed replays exactly only
/// with `RUSTFLAGS="--cfg tokio_unstable"`, which allows seeding that order too.
pub(super) fn run_with_virtual_time<T>(seed: u64, future: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
    let runtime = builder.enable_time().start_paused(true).build();
    runtime.unwrap().block_on(Runtime::scope(seed, future))
}
