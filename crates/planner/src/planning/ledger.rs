//! Incremental accounting of uplink load, without a failure and after each single failure.

use trackmesh_protocol::limits::MAX_FRAME_BYTES;
use trackmesh_protocol::manifest::TrackKind;

use super::handover::{Handovers, list_handovers};
use super::network::HostIndex;
use super::tree::Node;

/// The size of the largest frame, as playing time at the mean bitrate. For video, a keyframe of
/// 8 delta frames every 2 s.
const VIDEO_BURST_MS: i64 = 240;
const AUDIO_BURST_MS: i64 = 20;

pub struct LoadTable {
    load_bps: Vec<i64>,
    /// Row `host`, column `failed_host`: what that failure adds to `load_bps[host]`.
    extra_bps: Vec<i64>,
    /// The maximum of each row of `extra_bps`.
    reserve_bps: Vec<i64>,
}

impl LoadTable {
    fn new(host_count: usize) -> Self {
        Self {
            load_bps: vec![0; host_count],
            extra_bps: vec![0; host_count * host_count],
            reserve_bps: vec![0; host_count],
        }
    }

    pub fn get_load_bps(&self, host: HostIndex) -> i64 {
        self.load_bps[host]
    }

    pub fn get_failure_load_bps(&self, host: HostIndex, failed_host: HostIndex) -> i64 {
        self.load_bps[host] + self.extra_bps[host * self.load_bps.len() + failed_host]
    }

    /// Returns the load of `host` after the failure that adds most to it.
    pub fn get_peak_load_bps(&self, host: HostIndex) -> i64 {
        self.load_bps[host] + self.reserve_bps[host]
    }

    pub fn list_peak_loads_bps(&self) -> Vec<i64> {
        (0..self.load_bps.len()).map(|host| self.get_peak_load_bps(host)).collect()
    }

    fn add_copy(&mut self, node: &Node, copy_bps: i64) {
        let Some(parent) = node.parent else { return };
        self.load_bps[parent] += copy_bps;
        if let Some(backup) = node.backup {
            self.add_extra(backup, parent, copy_bps);
        }
    }

    fn add_extra(&mut self, host: HostIndex, failed_host: HostIndex, change_bps: i64) {
        let host_count = self.load_bps.len();
        let row = &mut self.extra_bps[host * host_count..][..host_count];
        let was_maximum = row[failed_host] == self.reserve_bps[host];
        row[failed_host] += change_bps;
        self.reserve_bps[host] = if change_bps < 0 && was_maximum {
            row.iter().copied().fold(0, i64::max)
        } else {
            self.reserve_bps[host].max(row[failed_host])
        };
    }
}

/// What one host sends of one stream, by route.
#[derive(Clone, Copy, Default)]
struct RouteLoads {
    /// The maximum over the routes that remain unretired beside the draft.
    retiring_bps: i64,
    /// On the draft, without staged nodes.
    draft_bps: i64,
}

impl RouteLoads {
    fn get_maximum_bps(self) -> i64 {
        self.retiring_bps.max(self.draft_bps)
    }

    fn compute_increase_bps(self, copy_bps: i64) -> i64 {
        (self.draft_bps + copy_bps - self.get_maximum_bps()).max(0)
    }
}

impl std::ops::Add for RouteLoads {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            retiring_bps: self.retiring_bps + other.retiring_bps,
            draft_bps: self.draft_bps + other.draft_bps,
        }
    }
}

#[derive(Clone, Default)]
struct SenderUsage {
    as_parent: RouteLoads,
    /// By failed host.
    as_backup: Vec<(HostIndex, RouteLoads)>,
    /// Includes staged children.
    child_count: i64,
}

impl SenderUsage {
    /// Returns all that the host sends of the stream after `failed_host` has failed.
    fn get_failure_loads(&self, failed_host: HostIndex) -> RouteLoads {
        let entry = self.as_backup.iter().find(|(other, _)| *other == failed_host);
        entry.map_or(self.as_parent, |(_, loads)| self.as_parent + *loads)
    }
}

/// One stream's share of the ledger.
pub struct StreamUsage {
    /// By host: its index in `senders`. Index 0 is the empty entry of all hosts that send nothing.
    indices: Vec<u8>,
    senders: Vec<SenderUsage>,
    /// The IP-level bitrate of one copy on the draft.
    pub copy_bps: i64,
    /// The size of one copy of the largest frame.
    pub burst_kilobits: i64,
    pub publisher: Option<HostIndex>,
    /// Present if the publisher is weak.
    pub handovers: Option<Handovers>,
}

impl StreamUsage {
    pub fn new(host_count: usize, kind: TrackKind, copy_bps: i64) -> Self {
        let burst_ms = match kind {
            TrackKind::Audio => AUDIO_BURST_MS,
            TrackKind::Video => VIDEO_BURST_MS,
        };
        Self {
            indices: vec![0; host_count],
            senders: vec![SenderUsage::default()],
            copy_bps,
            publisher: None,
            handovers: None,
            burst_kilobits: (copy_bps * burst_ms / 1000).min(MAX_FRAME_BYTES as i64 * 8) / 1000,
        }
    }

    pub fn count_children(&self, host: HostIndex) -> i64 {
        self.get_sender(host).child_count
    }

    /// Returns the number of children of `parent` in the route whose backup is `host`.
    pub fn count_backups(&self, host: HostIndex, parent: HostIndex) -> i64 {
        let entry = self.get_sender(host).as_backup.iter().find(|(other, _)| *other == parent);
        entry.map_or(0, |(_, loads)| loads.draft_bps / self.copy_bps)
    }

    /// Returns what `added_count` more children of `host` add to `Ledger::squared_bursts`.
    pub fn compute_squared_burst_change(&self, host: HostIndex, added_count: i64) -> i64 {
        added_count * (2 * self.count_children(host) + added_count) * self.burst_kilobits.pow(2)
    }

    /// Returns what `added_count` more children of `host` add to `Ledger::further_copies_bps`.
    pub fn compute_further_copy_change(&self, host: HostIndex, added_count: i64) -> i64 {
        let first_count = i64::from(self.publisher == Some(host));
        let count_further = |child_count: i64| (child_count - first_count).max(0);
        let child_count = self.count_children(host);
        (count_further(child_count + added_count) - count_further(child_count)) * self.copy_bps
    }

    /// Returns whether removing a child of `host` lowers its load before any route retires.
    pub fn exceeds_retiring_load(&self, host: HostIndex) -> bool {
        let loads = self.get_sender(host).as_parent;
        loads.draft_bps > loads.retiring_bps
    }

    fn get_sender(&self, host: HostIndex) -> &SenderUsage {
        &self.senders[usize::from(self.indices[host])]
    }

    fn get_sender_mut(&mut self, host: HostIndex) -> &mut SenderUsage {
        if self.indices[host] == 0 {
            self.indices[host] = self.senders.len() as u8;
            self.senders.push(SenderUsage::default());
        }
        &mut self.senders[usize::from(self.indices[host])]
    }
}

fn compute_extra_bps(as_parent: RouteLoads, as_backup: RouteLoads) -> i64 {
    (as_parent + as_backup).get_maximum_bps() - as_parent.get_maximum_bps()
}

pub struct Ledger {
    /// Load until routes retire: per stream, the greatest of the retiring routes and the draft.
    pub transitional: LoadTable,
    /// Load after all routes have retired: the drafts with their staged nodes.
    pub settled: LoadTable,
    held_copies: Vec<(Node, i64)>,
    /// By host: the sum over streams of the squared kilobits of all copies of the largest frame.
    pub squared_bursts: Vec<i64>,
    /// By host: its settled load without the first copy of each of its own streams.
    pub further_copies_bps: Vec<i64>,
}

impl Ledger {
    pub fn new(host_count: usize) -> Self {
        Self {
            transitional: LoadTable::new(host_count),
            settled: LoadTable::new(host_count),
            held_copies: Vec::new(),
            squared_bursts: vec![0; host_count],
            further_copies_bps: vec![0; host_count],
        }
    }

    /// Raises each retiring load of the stream to at least its value on the route with `nodes`.
    pub fn add_retiring_route(&mut self, usage: &mut StreamUsage, nodes: &[Node], copy_bps: i64) {
        let to_change = |retiring_bps| RouteLoads { retiring_bps, draft_bps: 0 };
        let mut child_counts = [0u8; 1 << u8::BITS];
        nodes.iter().filter_map(|node| node.parent).for_each(|parent| child_counts[parent] += 1);
        let compute_load_bps = |host: HostIndex| i64::from(child_counts[host]) * copy_bps;
        for host in nodes.iter().map(|node| node.host) {
            let increase_bps =
                compute_load_bps(host) - usage.get_sender(host).as_parent.retiring_bps;
            if increase_bps <= 0 {
                continue;
            }
            // The loads after a failure on earlier routes must not rise with `as_parent`.
            for (failed_host, loads) in usage.get_sender(host).as_backup.clone() {
                let change = to_change(-increase_bps.min(loads.retiring_bps));
                self.update_backup_load(usage, host, failed_host, change);
            }
            self.update_parent_load(usage, host, to_change(increase_bps));
        }
        let mut repairs =
            Vec::from_iter(nodes.iter().filter_map(|node| node.backup.zip(node.parent)));
        repairs.sort_unstable();
        let handovers = usage.handovers.as_ref().map(|_| list_handovers(nodes)).unwrap_or_default();
        for copies in repairs.chunk_by(PartialEq::eq) {
            let (host, failed_host) = copies[0];
            let is_handover = host == nodes[0].host && handovers.contains_key(&failed_host);
            let copy_count = copies.len() as i64 - i64::from(is_handover);
            let load_bps = compute_load_bps(host) + copy_count * copy_bps;
            let old_bps = usage.get_sender(host).get_failure_loads(failed_host).retiring_bps;
            self.update_backup_load(
                usage,
                host,
                failed_host,
                to_change((load_bps - old_bps).max(0)),
            );
        }
    }

    /// Counts the staged `node` in the transitional loads, until `release_held_capacity`.
    pub fn hold_transitional_capacity(&mut self, node: &Node, copy_bps: i64) {
        self.transitional.add_copy(node, copy_bps);
        self.held_copies.push((*node, copy_bps));
    }

    pub fn release_held_capacity(&mut self) {
        for (node, copy_bps) in self.held_copies.drain(..) {
            self.transitional.add_copy(&node, -copy_bps);
        }
    }

    pub fn add_node(&mut self, usage: &mut StreamUsage, node: &Node) {
        self.update_draft(usage, node, 1);
    }

    pub fn remove_node(&mut self, usage: &mut StreamUsage, node: &Node) {
        self.update_draft(usage, node, -1);
    }

    /// Subtracts the copies that `nodes` hand over from the publisher's reserve.
    pub fn update_handovers(&mut self, usage: &mut StreamUsage, nodes: &[Node]) {
        let Some(old_handovers) = usage.handovers.take() else { return };
        let new_handovers = list_handovers(nodes);
        for (handovers, draft_bps) in
            [(&old_handovers, usage.copy_bps), (&new_handovers, -usage.copy_bps)]
        {
            for (&child, is_staged) in handovers {
                self.settled.add_extra(nodes[0].host, child, draft_bps);
                if !is_staged {
                    let change = RouteLoads { retiring_bps: 0, draft_bps };
                    self.update_backup_load(usage, nodes[0].host, child, change);
                }
            }
        }
        usage.handovers = Some(new_handovers);
    }

    fn update_draft(&mut self, usage: &mut StreamUsage, node: &Node, copy_count: i64) {
        let Some(parent) = node.parent else { return };
        let draft_bps = copy_count * usage.copy_bps;
        self.squared_bursts[parent] += usage.compute_squared_burst_change(parent, copy_count);
        self.further_copies_bps[parent] += usage.compute_further_copy_change(parent, copy_count);
        usage.get_sender_mut(parent).child_count += copy_count;
        self.settled.add_copy(node, draft_bps);
        if !node.is_staged {
            let change = RouteLoads { retiring_bps: 0, draft_bps };
            self.update_parent_load(usage, parent, change);
            if let Some(backup) = node.backup {
                self.update_backup_load(usage, backup, parent, change);
            }
        }
    }

    fn update_parent_load(
        &mut self,
        usage: &mut StreamUsage,
        parent: HostIndex,
        change: RouteLoads,
    ) {
        let table = &mut self.transitional;
        let sender = usage.get_sender_mut(parent);
        let (old, new) = (sender.as_parent, sender.as_parent + change);
        sender.as_parent = new;
        table.load_bps[parent] += new.get_maximum_bps() - old.get_maximum_bps();
        for (failed_host, loads) in &sender.as_backup {
            let change_bps = compute_extra_bps(new, *loads) - compute_extra_bps(old, *loads);
            table.add_extra(parent, *failed_host, change_bps);
        }
    }

    fn update_backup_load(
        &mut self,
        usage: &mut StreamUsage,
        backup: HostIndex,
        parent: HostIndex,
        change: RouteLoads,
    ) {
        let table = &mut self.transitional;
        let SenderUsage { as_parent, as_backup, .. } = usage.get_sender_mut(backup);
        let index = as_backup.iter().position(|(host, _)| *host == parent).unwrap_or_else(|| {
            as_backup.push((parent, RouteLoads::default()));
            as_backup.len() - 1
        });
        let loads = &mut as_backup[index].1;
        let old_bps = compute_extra_bps(*as_parent, *loads);
        *loads = *loads + change;
        table.add_extra(backup, parent, compute_extra_bps(*as_parent, *loads) - old_bps);
    }

    /// Returns an upper bound on the transitional loads of `host` that one more child raises, or 0
    /// if it raises none. `include_failures` selects whether loads after a failure count.
    pub fn predict_parent_load_bps(
        &self,
        usage: &StreamUsage,
        host: HostIndex,
        include_failures: bool,
    ) -> i64 {
        let (table, sender) = (&self.transitional, usage.get_sender(host));
        if !include_failures {
            return raise_load(table.get_load_bps(host), sender.as_parent, usage);
        }
        let peak_bps = raise_load(table.get_peak_load_bps(host), sender.as_parent, usage);
        sender.as_backup.iter().fold(peak_bps, |peak_bps, (failed_host, loads)| {
            let load_bps = table.get_failure_load_bps(host, *failed_host);
            peak_bps.max(raise_load(load_bps, sender.as_parent + *loads, usage))
        })
    }

    /// Returns the transitional load of `host` after `failed_host` fails if it is the backup of one
    /// more child of that host, or 0 if that does not raise the load.
    pub fn predict_backup_load_bps(
        &self,
        usage: &StreamUsage,
        host: HostIndex,
        failed_host: HostIndex,
    ) -> i64 {
        let loads = usage.get_sender(host).get_failure_loads(failed_host);
        raise_load(self.transitional.get_failure_load_bps(host, failed_host), loads, usage)
    }
}

/// Returns `load_bps` with one more copy on the draft, or 0 if the retiring route covers that copy.
fn raise_load(load_bps: i64, loads: RouteLoads, usage: &StreamUsage) -> i64 {
    match loads.compute_increase_bps(usage.copy_bps) {
        0 => 0,
        increase_bps => load_bps + increase_bps,
    }
}
