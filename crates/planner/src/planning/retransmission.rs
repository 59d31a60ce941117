//! The cost of paths on which the retransmission of part of a keyframe is too late.

use super::draft::{Draft, Stream};
use super::network::HostIndex;

/// The delivery deadline, less the media stage and the detection of a loss.
const RECOVERY_BUDGET_MS: f32 = 300.0;
/// The cost of 1 ms above that budget.
const LATE_RECOVERY_WEIGHT: f32 = 3.0;

/// What delays a keyframe that loses a packet on the way to one node.
#[derive(Clone, Copy, Default)]
pub struct RecoveryPath {
    delay_ms: f32,
    /// Relays forward each packet on arrival, so only the longest burst counts.
    max_burst_ms: f32,
    max_hop_delay_ms: f32,
}

impl RecoveryPath {
    pub fn compute_cost_ms(self) -> f32 {
        let recovery_ms = self.delay_ms + self.max_burst_ms + 2.0 * self.max_hop_delay_ms;
        (recovery_ms - RECOVERY_BUDGET_MS).max(0.0) * LATE_RECOVERY_WEIGHT
    }
}

impl Draft<'_> {
    pub fn list_recovery_paths(&self, stream: &Stream) -> Vec<RecoveryPath> {
        let mut paths = Vec::with_capacity(stream.tree.nodes().len());
        for node in stream.tree.nodes() {
            paths.push(node.parent.map_or(RecoveryPath::default(), |parent| {
                let parent_path = paths[stream.tree.get_index(parent)];
                self.extend_recovery_path(stream, parent_path, [parent, node.host], 0)
            }));
        }
        paths
    }

    /// Continues the `path` of `parent` to `child`, if `parent` had `added_count` more children.
    pub fn extend_recovery_path(
        &self,
        stream: &Stream,
        path: RecoveryPath,
        [parent, child]: [HostIndex; 2],
        added_count: i64,
    ) -> RecoveryPath {
        let hop_delay_ms = self.network.get_link(child, parent).delay_ms;
        let kilobits =
            (stream.usage.count_children(parent) + added_count) * stream.usage.burst_kilobits;
        RecoveryPath {
            delay_ms: path.delay_ms + hop_delay_ms,
            max_burst_ms: path
                .max_burst_ms
                .max(kilobits as f32 * self.compute_ms_per_kilobit(parent)),
            max_hop_delay_ms: path.max_hop_delay_ms.max(hop_delay_ms),
        }
    }
}
