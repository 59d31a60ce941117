//! Independent, reproducible random streams.

use rand::SeedableRng;

/// A generator whose output is the same on every platform.
pub(crate) type Random = rand::rngs::Xoshiro256PlusPlus;

/// Returns the stream for item `index` of `purpose`. Draws from one stream never shift another,
/// so a change to one scenario parameter leaves the rest of the workload unchanged.
pub(crate) fn derive_random(seed: u64, purpose: &str, index: u32) -> Random {
    let stream = u64::from(crc32fast::hash(purpose.as_bytes())) << 32 | u64::from(index);
    let base: u64 = rand::RngExt::random(&mut Random::seed_from_u64(seed));
    Random::seed_from_u64(base ^ stream)
}
