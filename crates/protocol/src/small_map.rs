//! An ordered map for the few, rarely changed entries that every datagram looks up.

use std::ops::{Bound, Index, RangeBounds};

use smallvec::SmallVec;

/// A sorted array with the interface of `BTreeMap`. A single entry is stored inline, so reading it
/// follows no pointer. Insertion and removal take linear time.
#[derive(Clone, Debug)]
pub struct SmallMap<K, V>(SmallVec<[(K, V); 1]>);

impl<K, V> Default for SmallMap<K, V> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<K: Ord, V> SmallMap<K, V> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.find_index(key).is_ok()
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.find_index(key).ok().map(|index| &self.0[index].1)
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.find_index(key).ok().map(|index| &mut self.0[index].1)
    }

    pub fn insert(&mut self, key: K, value: V) {
        match self.find_index(&key) {
            Ok(index) => self.0[index].1 = value,
            Err(index) => self.0.insert(index, (key, value)),
        }
    }

    pub fn get_or_insert_with(&mut self, key: K, create_value: impl FnOnce() -> V) -> &mut V {
        let index = self.find_index(&key).unwrap_or_else(|index| {
            self.0.insert(index, (key, create_value()));
            index
        });
        &mut self.0[index].1
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.find_index(key).ok().map(|index| self.remove_at(index).1)
    }

    pub fn pop_first(&mut self) -> Option<(K, V)> {
        (!self.is_empty()).then(|| self.remove_at(0))
    }

    pub fn retain(&mut self, mut predicate: impl FnMut(&K, &mut V) -> bool) {
        self.0.retain(|(key, value)| predicate(key, value));
        self.0.shrink_to_fit();
    }

    pub fn last_key_value(&self) -> Option<(&K, &V)> {
        self.iter().next_back()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> {
        self.0.iter().map(|(key, value)| (key, value))
    }

    pub fn iter_mut(&mut self) -> impl DoubleEndedIterator<Item = (&K, &mut V)> {
        self.0.iter_mut().map(|(key, value)| (&*key, value))
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl DoubleEndedIterator<Item = &mut V> {
        self.0.iter_mut().map(|(_, value)| value)
    }

    #[inline]
    pub fn range(&self, keys: impl RangeBounds<K>) -> impl DoubleEndedIterator<Item = (&K, &V)> {
        self.0[self.find_index_range(keys)].iter().map(|(key, value)| (key, value))
    }

    #[inline]
    pub fn range_mut(
        &mut self,
        keys: impl RangeBounds<K>,
    ) -> impl DoubleEndedIterator<Item = (&K, &mut V)> {
        let indexes = self.find_index_range(keys);
        self.0[indexes].iter_mut().map(|(key, value)| (&*key, value))
    }

    #[inline]
    fn find_index(&self, key: &K) -> Result<usize, usize> {
        self.0.binary_search_by(|(other, _)| other.cmp(key))
    }

    #[inline]
    fn find_index_range(&self, keys: impl RangeBounds<K>) -> std::ops::Range<usize> {
        let from_start = (keys.start_bound(), Bound::Unbounded);
        let until_end = (Bound::Unbounded, keys.end_bound());
        self.0.partition_point(|(key, _)| !from_start.contains(key))
            ..self.0.partition_point(|(key, _)| until_end.contains(key))
    }

    fn remove_at(&mut self, index: usize) -> (K, V) {
        let entry = self.0.remove(index);
        self.0.shrink_to_fit();
        entry
    }
}

impl<K: Ord, V> Index<&K> for SmallMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the map contains key")
    }
}

#[cfg(test)]
mod tests;
