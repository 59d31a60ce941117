//! Estimates the CPU time of a change before it is applied.

use std::collections::BTreeMap;

use super::scene::count_entries;
use crate::manifest::Manifest;
use crate::operation::Operation;

/// Copying or scanning this many entries of a manifest counts as one operation.
const SCANNED_ENTRIES_PER_OPERATION: usize = 100;

impl Manifest {
    /// Returns the number of `subscribe` operations that take about as long as `operations`.
    pub fn estimate_change_cost(&self, operations: &[Operation]) -> usize {
        let mut scene_sizes: BTreeMap<_, _> =
            self.scenes.iter().map(|(name, scene)| (name, count_entries(scene))).collect();
        let entry_count: usize = (scene_sizes.values().copied())
            .chain(self.hosts.values().map(|host| 1 + host.layout.slots.len()))
            .chain(self.tracks.values().map(|track| 1 + track.subscriptions.len()))
            .sum();
        let scan_cost = entry_count / SCANNED_ENTRIES_PER_OPERATION;
        let costs = operations.iter().map(|operation| match operation {
            Operation::SetScene { name, scene } => {
                scene_sizes.insert(name, count_entries(scene));
                scene_sizes[name]
            }
            Operation::TakeScene { name } => scene_sizes.get(name).copied().unwrap_or(1),
            Operation::SetLayout { layout, .. } => 1 + layout.slots.len(),
            _ if scans_manifest(operation) => 1 + scan_cost,
            _ => 1,
        });
        scan_cost + costs.sum::<usize>()
    }

    /// Returns what [`Self::estimate_change_cost`] omits: the cost of scanning the entries that
    /// earlier operations of the same change have added.
    pub fn estimate_added_scan_cost(operations: &[Operation]) -> usize {
        let (mut scene_sizes, mut layout_sizes) = (BTreeMap::new(), BTreeMap::new());
        let (mut entry_count, mut cost) = (0, 0);
        for operation in operations {
            let (added_count, replaced_count) = match operation {
                Operation::SetScene { name, scene } => {
                    (count_entries(scene), scene_sizes.insert(name, count_entries(scene)))
                }
                Operation::SetLayout { host, layout } => {
                    (layout.slots.len(), layout_sizes.insert(host, layout.slots.len()))
                }
                Operation::AddTrack { .. } | Operation::Subscribe { .. } => (1, None),
                _ => (0, None),
            };
            entry_count = entry_count + added_count - replaced_count.unwrap_or(0);
            if scans_manifest(operation) {
                cost += entry_count / SCANNED_ENTRIES_PER_OPERATION;
            }
        }
        cost
    }
}

fn scans_manifest(operation: &Operation) -> bool {
    matches!(
        operation,
        Operation::UpdateHost { role: Some(_), .. }
            | Operation::StartRecording { host: None }
            | Operation::StopRecording { host: None }
            | Operation::RemoveHost { .. }
            | Operation::RemoveTrack { .. }
    )
}
