//! Counts the entries of all scenes exactly, without a scan after each removal.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::manifest::Scene;

#[derive(Default)]
pub(super) struct EntryCounter {
    pub total: usize,
    /// The remaining entries of each scene itself and of each of its hosts. The maps index it.
    counts: Vec<usize>,
    scenes: BTreeMap<String, Range<usize>>,
    hosts: BTreeMap<String, Vec<usize>>,
    tracks: BTreeMap<String, Vec<usize>>,
}

impl EntryCounter {
    pub fn set_scene(&mut self, name: &str, scene: &Scene) {
        self.remove_scene(name);
        let start = self.counts.len();
        self.counts.push(1);
        for (host_name, host) in &scene.hosts {
            let index = self.counts.len();
            self.counts.push(1 + host.subscriptions.len() + host.layout.slots.len());
            self.hosts.entry(host_name.clone()).or_default().push(index);
            for subscription in &host.subscriptions {
                self.tracks.entry(subscription.track.clone()).or_default().push(index);
            }
        }
        self.total += self.counts[start..].iter().sum::<usize>();
        self.scenes.insert(name.to_owned(), start..self.counts.len());
    }

    pub fn remove_scene(&mut self, name: &str) {
        let indexes = self.scenes.remove(name).unwrap_or_default();
        self.subtract_entries(indexes, usize::MAX);
    }

    pub fn remove_host(&mut self, name: &str) {
        let indexes = self.hosts.remove(name).unwrap_or_default();
        self.subtract_entries(indexes, usize::MAX);
    }

    pub fn remove_track(&mut self, name: &str) {
        let indexes = self.tracks.remove(name).unwrap_or_default();
        self.subtract_entries(indexes, 1);
    }

    fn subtract_entries(&mut self, indexes: impl IntoIterator<Item = usize>, max_count: usize) {
        for index in indexes {
            let count = self.counts[index].min(max_count);
            self.counts[index] -= count;
            self.total -= count;
        }
    }
}
