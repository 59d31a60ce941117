//! Whether the demand of a workload fits its uplinks.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_checker::{HostIndex, MediaKind, PictureSize, Subscription, compute_slot_demand_bps};
use trackmesh_protocol::manifest::TrackKind;

use crate::fault::{FaultKind, Victim};
use crate::workload::{Action, ManifestChange, Workload};

/// The subscriptions and the faults of named hosts at one time.
#[derive(Default)]
struct Demand {
    subscriptions: BTreeSet<Subscription>,
    slot_sizes: BTreeMap<Subscription, Option<PictureSize>>,
    /// By fault index: the victim, and the share of its uplink that remains.
    uplink_factors: BTreeMap<u32, (HostIndex, f64)>,
}

impl Demand {
    fn apply_change(&mut self, change: &ManifestChange) {
        change.effect.unsubscribed.iter().for_each(|it| _ = self.subscriptions.remove(it));
        self.subscriptions.extend(&change.effect.subscribed);
        self.slot_sizes.extend(&change.slot_sizes);
    }

    fn compute_ratio(&self, workload: &Workload) -> f64 {
        let links = workload.network.access_links.iter();
        let mut uplinks_bps = Vec::from_iter(links.map(|link| link.uplink_bps as f64));
        for &(host, factor) in self.uplink_factors.values() {
            uplinks_bps[host as usize] *= factor;
        }
        let is_up = |host: HostIndex| uplinks_bps[host as usize] > 0.0;
        let mut streams = BTreeSet::new();
        let mut first_copies_bps = vec![0.0; workload.hosts.len()];
        let mut session_loads_bps = vec![(0.0, 0.0); workload.sessions.len()];
        for subscription in &self.subscriptions {
            let track = &workload.tracks[subscription.track as usize];
            if !is_up(subscription.host) || !is_up(track.publisher) {
                continue;
            }
            let kind =
                if track.kind == TrackKind::Video { MediaKind::Video } else { MediaKind::Audio };
            let slot = self.slot_sizes.get(subscription).copied().flatten();
            let demand_bps = compute_slot_demand_bps(kind, track.bitrate_bps, slot);
            let publisher = track.publisher as usize;
            session_loads_bps[workload.hosts[publisher].session as usize].0 += demand_bps as f64;
            if streams.insert((subscription.track, demand_bps)) {
                first_copies_bps[publisher] += demand_bps as f64;
            }
        }
        let mut loads_bps = Vec::new();
        for (index, host) in workload.hosts.iter().enumerate() {
            let broadcast_bps = host.broadcast.map_or(0, |broadcast| broadcast.bitrate_bps);
            let free_bps = (uplinks_bps[index] - broadcast_bps as f64).max(0.0);
            session_loads_bps[host.session as usize].1 += free_bps;
            loads_bps.push((first_copies_bps[index], free_bps));
        }
        // `f64::max` ignores the NaN of a host that is down.
        let ratios = loads_bps.iter().chain(&session_loads_bps).map(|(load, free)| load / free);
        ratios.fold(0.0, f64::max)
    }
}

/// Returns the highest share of what broadcasts and faults leave of the uplinks that a session's
/// slot-sized demand, or a publisher's first copies, take at any time. A fault whose victim
/// depends on the plan does not count.
pub(super) fn compute_peak_demand_ratio(workload: &Workload) -> f64 {
    let mut demand = Demand::default();
    workload.sessions.iter().for_each(|session| demand.apply_change(&session.setup));
    let mut peak_ratio = demand.compute_ratio(workload);
    for timed_action in &workload.timeline {
        match &timed_action.action {
            Action::Change(change) => demand.apply_change(change),
            Action::StartFault(fault) => {
                let Victim::Host(name) = &fault.victim else { continue };
                let factor = match fault.kind {
                    FaultKind::UplinkFactor(factor) => factor,
                    FaultKind::Crash | FaultKind::Hang | FaultKind::Pause | FaultKind::Leave => 0.0,
                    _ => continue,
                };
                let host = workload.sessions[fault.session as usize].hosts[name];
                demand.uplink_factors.insert(fault.index, (host, factor));
            }
            Action::EndFault(index) => _ = demand.uplink_factors.remove(index),
            Action::Edit(_) | Action::Stall(..) => continue,
        }
        peak_ratio = peak_ratio.max(demand.compute_ratio(workload));
    }
    peak_ratio
}
