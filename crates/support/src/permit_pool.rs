//! Limits on concurrent use, in total and per key.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

#[derive(Clone)]
pub struct PermitPool<K> {
    total: Arc<Semaphore>,
    /// Holds only the keys that have a permit.
    counts: Arc<Mutex<HashMap<K, usize>>>,
}

/// Returns to its pool when dropped.
pub struct Permit<K: Copy + Eq + Hash> {
    key: K,
    counts: Arc<Mutex<HashMap<K, usize>>>,
    _total: OwnedSemaphorePermit,
}

impl<K: Copy + Eq + Hash> PermitPool<K> {
    pub fn new(total_limit: usize) -> Self {
        Self { total: Arc::new(Semaphore::new(total_limit)), counts: Arc::default() }
    }

    /// Returns `None` if the pool is exhausted or `key` already has `key_limit` permits.
    pub fn try_acquire(&self, key: K, key_limit: usize) -> Option<Permit<K>> {
        let total = self.total.clone().try_acquire_owned().ok()?;
        let mut counts = self.counts.lock();
        if counts.get(&key).copied().unwrap_or(0) >= key_limit {
            return None;
        }
        *counts.entry(key).or_default() += 1;
        Some(Permit { key, counts: self.counts.clone(), _total: total })
    }
}

impl<K: Copy + Eq + Hash> Drop for Permit<K> {
    fn drop(&mut self) {
        if let Entry::Occupied(count) =
            self.counts.lock().entry(self.key).and_modify(|count| *count -= 1)
            && *count.get() == 0
        {
            count.remove();
        }
    }
}
