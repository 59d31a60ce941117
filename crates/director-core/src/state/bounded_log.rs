//! An append-only sequence that retains only its newest entries.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// Entries have increasing indices from 1. The oldest are evicted while the sum of their weights,
/// the newest entry excluded, exceeds `MAX_WEIGHT`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BoundedLog<T, const MAX_WEIGHT: usize> {
    entries: OrdMap<u64, (Arc<T>, usize)>,
    total_weight: usize,
}

impl<T, const MAX_WEIGHT: usize> Default for BoundedLog<T, MAX_WEIGHT> {
    fn default() -> Self {
        Self { entries: OrdMap::new(), total_weight: 0 }
    }
}

impl<T, const MAX_WEIGHT: usize> BoundedLog<T, MAX_WEIGHT> {
    pub fn get(&self, index: u64) -> Option<&T> {
        self.entries.get(&index).map(|(entry, _)| &**entry)
    }

    /// Lists the retained entries whose index is greater than `index`.
    pub fn list_after(&self, index: u64) -> impl DoubleEndedIterator<Item = &T> {
        self.entries.range(index.saturating_add(1)..).map(|(_, (entry, _))| &**entry)
    }

    pub(crate) fn push(&mut self, index: u64, entry: T, weight: usize) {
        self.evict_entries(|_| false);
        self.entries.insert(index, (Arc::new(entry), weight));
        self.total_weight += weight;
    }

    /// Evicts the oldest entry while the weight exceeds `MAX_WEIGHT` or `is_expired` holds for it.
    pub(crate) fn evict_entries(&mut self, is_expired: impl Fn(&T) -> bool) {
        while let Some(&(index, (ref entry, weight))) = self.entries.get_min()
            && (self.total_weight > MAX_WEIGHT || is_expired(entry))
        {
            self.entries.remove(&index);
            self.total_weight -= weight;
        }
    }
}
