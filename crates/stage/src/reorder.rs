//! Puts pictures in presentation order, with the least delay that their stream allows.

use std::collections::{BTreeMap, VecDeque};

use trackmesh_protocol::time::SessionTimestamp;

use crate::decoder::ReorderDepth;

/// Suffices for a hierarchy of 15 B-frames. A wrong timestamp also looks like reordering, and a
/// greater depth would then make every later picture miss its deadline.
const MAX_INFERRED_DEPTH: usize = 4;
/// The observed depth is reset after this many pictures in presentation order.
const REORDER_MEMORY_COUNT: usize = 900;
/// The picture interval is the mean over this many pictures.
const RECENT_PICTURE_COUNT: usize = 16;

pub struct ReorderBuffer<T> {
    /// The pictures that a later job's picture may precede.
    pictures: BTreeMap<SessionTimestamp, T>,
    /// The least depth that the order of timestamps has required so far.
    observed_depth: usize,
    /// The pictures since the latest one that preceded an earlier job's.
    ordered_picture_count: usize,
    /// The latest pictures that were released, in ascending order.
    recent_timestamps: VecDeque<SessionTimestamp>,
}

impl<T> Default for ReorderBuffer<T> {
    fn default() -> Self {
        Self {
            pictures: BTreeMap::new(),
            observed_depth: 0,
            ordered_picture_count: 0,
            recent_timestamps: VecDeque::new(),
        }
    }
}

impl<T> ReorderBuffer<T> {
    /// Drops `picture` if a later one has been released.
    pub fn insert_picture(&mut self, timestamp: SessionTimestamp, picture: T) {
        let newest = self.pictures.keys().next_back().or(self.recent_timestamps.back());
        self.ordered_picture_count =
            if newest > Some(&timestamp) { 0 } else { self.ordered_picture_count + 1 };
        if self.ordered_picture_count == REORDER_MEMORY_COUNT {
            self.observed_depth = 0;
        }
        if self.recent_timestamps.back() < Some(&timestamp) {
            self.pictures.insert(timestamp, picture);
        } else if self.recent_timestamps.back() != Some(&timestamp) {
            let later = self.recent_timestamps.iter().filter(|other| **other > timestamp);
            self.observed_depth = (self.pictures.len() + later.count())
                .clamp(self.observed_depth, MAX_INFERRED_DEPTH);
        }
    }

    /// Accepts a picture at `timestamp` again, as for an IDR picture after wrong timestamps.
    pub fn restart_at(&mut self, timestamp: SessionTimestamp) {
        self.recent_timestamps.retain(|other| *other < timestamp);
    }

    /// Returns the first picture if no later job can precede it. Without a declared depth, it waits
    /// while the timestamps leave room for another picture before it.
    pub fn pop_ordered_picture(&mut self, depth: ReorderDepth) -> Option<T> {
        let first = *self.pictures.keys().next()?;
        let is_adjacent = self.recent_timestamps.len() == RECENT_PICTURE_COUNT
            && (self.recent_timestamps.back().zip(self.estimate_interval_us()))
                .is_some_and(|(last, interval_us)| first.0 - last.0 <= interval_us * 3 / 2);
        let depth = match depth {
            ReorderDepth::AtMost(_) if is_adjacent => 0,
            ReorderDepth::AtMost(depth) => depth.min(MAX_INFERRED_DEPTH),
            ReorderDepth::Declared(depth) => depth,
        };
        (self.pictures.len() > depth.max(self.observed_depth)).then(|| self.pop_picture(first))?
    }

    /// Returns the first picture, if it is at or before `last_timestamp`.
    pub fn pop_picture(&mut self, last_timestamp: SessionTimestamp) -> Option<T> {
        let entry = self.pictures.first_entry().filter(|entry| *entry.key() <= last_timestamp)?;
        if self.recent_timestamps.len() == RECENT_PICTURE_COUNT {
            self.recent_timestamps.pop_front();
        }
        self.recent_timestamps.push_back(*entry.key());
        Some(entry.remove())
    }

    /// Returns the mean interval between the latest released pictures.
    pub fn estimate_interval_us(&self) -> Option<u64> {
        let (first, last) = self.recent_timestamps.front().zip(self.recent_timestamps.back())?;
        (last.0 - first.0).checked_div(self.recent_timestamps.len() as u64 - 1)
    }
}
