//! Compares a session's demand with the sum of its uplinks.

use std::ops::Range;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::plan::DegradationCause::{BackupCapacity, DelayBudget, UplinkCapacity};

use super::draft::{Draft, StreamIndex};

/// Above this ratio of the demand at the targets to the sum of budgets, subscriptions start at their
/// lowest rendition and are upgraded with the remaining capacity.
const MAX_FULL_QUALITY_DEMAND_RATIO: f64 = 0.9;
/// Above this ratio, reserves and partly used uplinks leave no room for all subscriptions.
const MAX_FEASIBLE_DEMAND_RATIO: f64 = 0.95;
/// Up to this ratio, a lost backup can usually be replaced after one retirement.
const MAX_LIGHT_DEMAND_RATIO: f64 = 0.75;
/// Relay nodes are rationed above this ratio of demand to the budgets without the largest of them.
const MAX_UNRATIONED_DEMAND_RATIO: f64 = 0.75;
/// Each tree spends a copy on each of its relay nodes. Rationed ones therefore join only the largest
/// trees, up to a demand of this multiple of their capacity.
const RELAYED_DEMAND_RATIO: f64 = 1.2;
/// The sum of reserves that overload tolerates, as a multiple of the largest budget.
const MAX_RESERVE_RATIO: f64 = 1.0;
/// A hub has at least this multiple of the mean demand of a host as its budget.
const MIN_HUB_BUDGET_RATIO: f64 = 4.0;
/// Each failed lookahead takes several milliseconds.
const MAX_FAILED_LOOKAHEADS: u8 = 3;

/// The wire bitrates of the subscriptions to one track.
struct TrackDemand {
    subscriber_count: usize,
    /// At their targets.
    total_bps: f64,
    /// Of those whose publisher and subscriber are up: at their targets, and at the lowest rendition.
    active_bps: f64,
    min_active_bps: f64,
}

impl Draft<'_> {
    /// Sets the fields that depend on the ratio of demand to budgets.
    pub fn assess_demand(&mut self) {
        let renditions = self.input.manifest.tracks.keys().map(|id| self.find_renditions(*id));
        let demands = Vec::from_iter(renditions.map(|streams| self.compute_demand(streams)));
        let demand_bps: f64 = demands.iter().map(|demand| demand.active_bps).sum();
        let hosts = self.network.hosts.iter().filter(|it| !self.input.manifest.is_monitor(it.id));
        let budget_bps: f64 = hosts.map(|host| host.budget_bps as f64).sum();
        self.is_overloaded = demand_bps > budget_bps * MAX_FULL_QUALITY_DEMAND_RATIO;
        self.is_lightly_loaded = demand_bps <= budget_bps * MAX_LIGHT_DEMAND_RATIO;
        let joined_share = self.network.hosts.len() as f64 / self.input.manifest.hosts.len() as f64;
        let full_demand_bps: f64 = demands.iter().map(|demand| demand.total_bps).sum();
        self.is_reserve_scarce = self.is_overloaded
            || full_demand_bps * joined_share > budget_bps * MAX_FULL_QUALITY_DEMAND_RATIO;
        let min_demand_bps: f64 = demands.iter().map(|demand| demand.min_active_bps).sum();
        self.may_fit = min_demand_bps <= budget_bps * MAX_FEASIBLE_DEMAND_RATIO;
        self.remaining_lookaheads = if self.may_fit { MAX_FAILED_LOOKAHEADS } else { 0 };
        let pool = self.network.hosts.iter().filter(|host| host.is_pooled);
        let pool_budget_bps: f64 = pool.map(|host| host.budget_bps as f64).sum();
        self.needs_pool = demand_bps > (budget_bps - pool_budget_bps) * MAX_LIGHT_DEMAND_RATIO
            || (self.input.plan.degradations.iter())
                .any(|entry| matches!(entry.cause, UplinkCapacity | BackupCapacity | DelayBudget));
        self.min_relayed_subscriber_count = self.ration_relays(demands, budget_bps).unwrap_or(0);
        self.select_hubs(demand_bps, budget_bps);
    }

    /// Sets `Network::hubs` and `HostCapacity::is_indispensable`.
    fn select_hubs(&mut self, demand_bps: f64, budget_bps: f64) {
        let hosts = &mut self.network.hosts;
        let min_budget_bps = demand_bps / hosts.len() as f64 * MIN_HUB_BUDGET_RATIO;
        let hubs = Vec::from_iter((0..hosts.len()).filter(|host| {
            let host = &hosts[*host];
            host.forwards_any_track && !host.is_relay && host.budget_bps as f64 >= min_budget_bps
        }));
        let hub_budget_bps: f64 = hubs.iter().map(|hub| hosts[*hub].budget_bps as f64).sum();
        let is_infeasible =
            |lost_bps: f64| demand_bps > (budget_bps - lost_bps) * MAX_FULL_QUALITY_DEMAND_RATIO;
        if self.is_overloaded || !is_infeasible(hub_budget_bps) {
            return;
        }
        for &hub in &hubs {
            hosts[hub].is_indispensable = is_infeasible(hosts[hub].budget_bps as f64);
        }
        self.network.hubs = hubs;
        // The paths of the loaded trees depend on `is_indispensable`.
        self.streams.iter_mut().for_each(|stream| stream.tree.update_paths(&self.network));
    }

    /// Subtracts each subscription from `HostCapacity::surplus_bps` of its subscriber.
    pub fn assess_surpluses(&mut self) {
        for (id, track) in &self.input.manifest.tracks {
            let renditions = self.find_renditions(*id);
            for subscriber in track.subscriptions.keys() {
                if let Some(host) = self.network.find_host(*subscriber) {
                    let target = self.find_target_stream(renditions.clone(), *subscriber);
                    self.network.hosts[host].surplus_bps -= self.streams[target].usage.copy_bps;
                }
            }
        }
    }

    /// Sets `HostCapacity::spare_bps` of each publisher of renditions. Any take may ask it for a
    /// first copy of each rendition that the session's slots use, and for a reserve.
    pub fn assess_own_renditions(&mut self) {
        let Some(best_rendition) = self.targets.find_best_rendition() else { return };
        let mut copies_bps = vec![Vec::new(); self.network.hosts.len()];
        for stream in self.streams.iter().filter(|stream| stream.count_subscriptions() > 0) {
            if let Some(publisher) = stream.usage.publisher
                && stream.id.rendition >= best_rendition.max(1)
            {
                copies_bps[publisher].push(stream.usage.copy_bps);
            }
        }
        for (host, copies_bps) in self.network.hosts.iter_mut().zip(copies_bps) {
            if let Some(reserve_bps) = copies_bps.iter().max() {
                host.spare_bps =
                    (host.budget_bps - copies_bps.iter().sum::<i64>() - reserve_bps).max(0);
            }
        }
    }

    /// Returns whether reserves displace more subscriptions than the failure of one host requires.
    pub fn has_excess_reserve(&self) -> bool {
        let (hosts, loads) = (&self.network.hosts, &self.ledger.settled);
        let reserves_bps =
            (0..hosts.len()).map(|host| loads.get_peak_load_bps(host) - loads.get_load_bps(host));
        let largest_bps = hosts.iter().map(|host| host.budget_bps).max().unwrap_or(0);
        reserves_bps.sum::<i64>() as f64 > largest_bps as f64 * MAX_RESERVE_RATIO
    }

    /// `renditions` are the usable streams of one track.
    fn compute_demand(&self, renditions: Range<StreamIndex>) -> TrackDemand {
        let lowest = &self.streams[renditions.end - 1];
        let track = lowest.track.expect("a usable stream has a track");
        let is_up = |id| self.network.find_host(id).is_some();
        let get_target_bps = |host: &HostId| {
            self.streams[self.find_target_stream(renditions.clone(), *host)].usage.copy_bps as f64
        };
        let subscribers = track.subscriptions.keys();
        let active = subscribers.clone().filter(|host| is_up(track.publisher) && is_up(**host));
        TrackDemand {
            subscriber_count: subscribers.len(),
            total_bps: subscribers.map(get_target_bps).sum(),
            active_bps: active.clone().map(get_target_bps).sum(),
            min_active_bps: active.count() as f64 * lowest.usage.copy_bps as f64,
        }
    }

    /// Returns the subscriber count of the smallest tree that relay nodes may join, if they are
    /// rationed. Hosts that have yet to join count too, because a relay node rarely leaves a tree.
    fn ration_relays(&self, mut demands: Vec<TrackDemand>, budget_bps: f64) -> Option<usize> {
        let relays = self.network.relays.iter();
        let relay_budgets_bps = relays.map(|relay| self.network.hosts[*relay].budget_bps);
        let largest_bps = relay_budgets_bps.clone().max()?;
        let demand_bps: f64 = demands.iter().map(|demand| demand.total_bps).sum();
        if demand_bps <= (budget_bps - largest_bps as f64) * MAX_UNRATIONED_DEMAND_RATIO {
            return None;
        }
        let relayed_bps = (relay_budgets_bps.sum::<i64>() - largest_bps).max(largest_bps);
        let mut remaining_bps = relayed_bps as f64 * RELAYED_DEMAND_RATIO;
        demands.sort_by_key(|demand| demand.subscriber_count);
        let last_relayed = demands.into_iter().rfind(|demand| {
            remaining_bps -= demand.total_bps;
            remaining_bps <= 0.0
        });
        last_relayed.map(|demand| demand.subscriber_count)
    }
}
