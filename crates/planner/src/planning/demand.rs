//! Compares a session's demand with the sum of its uplinks.

use super::draft::{Draft, Stream};

/// Above this ratio of full-quality demand to the sum of budgets, subscriptions start at their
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
/// Each failed lookahead takes several milliseconds.
const MAX_FAILED_LOOKAHEADS: u8 = 3;

impl Draft<'_> {
    /// Sets the fields that depend on the ratio of demand to budgets.
    pub fn assess_demand(&mut self) {
        let demand_bps: f64 =
            self.iter_primary_streams().map(|stream| self.compute_active_demand_bps(stream)).sum();
        let budget_bps: f64 = self.network.hosts.iter().map(|host| host.budget_bps as f64).sum();
        self.is_overloaded = demand_bps > budget_bps * MAX_FULL_QUALITY_DEMAND_RATIO;
        self.is_lightly_loaded = demand_bps <= budget_bps * MAX_LIGHT_DEMAND_RATIO;
        let joined_share = self.network.hosts.len() as f64 / self.input.manifest.hosts.len() as f64;
        let full_demand_bps: f64 = self.iter_primary_streams().map(compute_demand_bps).sum();
        self.is_reserve_scarce = self.is_overloaded
            || full_demand_bps * joined_share > budget_bps * MAX_FULL_QUALITY_DEMAND_RATIO;
        let lowest_renditions = (self.iter_tracks())
            .filter_map(|streams| streams.iter().rfind(|stream| stream.track.is_some()));
        let min_demand_bps: f64 =
            lowest_renditions.map(|stream| self.compute_active_demand_bps(stream)).sum();
        self.may_fit = min_demand_bps <= budget_bps * MAX_FEASIBLE_DEMAND_RATIO;
        self.remaining_lookaheads = if self.may_fit { MAX_FAILED_LOOKAHEADS } else { 0 };
        self.min_relayed_subscriber_count = self.ration_relays(budget_bps).unwrap_or(0);
    }

    /// Returns whether reserves displace more subscriptions than the failure of one host requires.
    pub fn has_excess_reserve(&self) -> bool {
        let (hosts, loads) = (&self.network.hosts, &self.ledger.settled);
        let reserves_bps =
            (0..hosts.len()).map(|host| loads.get_peak_load_bps(host) - loads.get_load_bps(host));
        let largest_bps = hosts.iter().map(|host| host.budget_bps).max().unwrap_or(0);
        reserves_bps.sum::<i64>() as f64 > largest_bps as f64 * MAX_RESERVE_RATIO
    }

    fn iter_tracks(&self) -> impl Iterator<Item = &[Stream<'_>]> {
        self.streams.chunk_by(|left, right| left.id.track == right.id.track)
    }

    /// Iterates over the best usable rendition of each track.
    fn iter_primary_streams(&self) -> impl Iterator<Item = &Stream<'_>> {
        self.iter_tracks().map(|streams| &streams[0])
    }

    /// Counts only the subscriptions whose publisher and subscriber are up.
    fn compute_active_demand_bps(&self, stream: &Stream) -> f64 {
        let is_up = |id| self.network.find_host(id).is_some();
        let Some(track) = stream.track.filter(|track| is_up(track.publisher)) else { return 0.0 };
        let active_count = track.subscriptions.keys().filter(|id| is_up(**id)).count();
        active_count as f64 * stream.usage.copy_bps as f64
    }

    /// Returns the subscriber count of the smallest tree that relay nodes may join, if they are
    /// rationed. Hosts that have yet to join count too, because a relay node rarely leaves a tree.
    fn ration_relays(&self, budget_bps: f64) -> Option<usize> {
        let relays = self.network.relays.iter();
        let relay_budgets_bps = relays.map(|relay| self.network.hosts[*relay].budget_bps);
        let largest_bps = relay_budgets_bps.clone().max()?;
        let mut demands = Vec::from_iter(
            self.iter_primary_streams()
                .map(|stream| (stream.count_subscriptions(), compute_demand_bps(stream))),
        );
        let demand_bps: f64 = demands.iter().map(|(_, demand_bps)| demand_bps).sum();
        if demand_bps <= (budget_bps - largest_bps as f64) * MAX_UNRATIONED_DEMAND_RATIO {
            return None;
        }
        let relayed_bps = (relay_budgets_bps.sum::<i64>() - largest_bps).max(largest_bps);
        let mut remaining_bps = relayed_bps as f64 * RELAYED_DEMAND_RATIO;
        demands.sort_by_key(|(subscriber_count, _)| *subscriber_count);
        let last_relayed = demands.into_iter().rfind(|(_, demand_bps)| {
            remaining_bps -= demand_bps;
            remaining_bps <= 0.0
        });
        last_relayed.map(|(subscriber_count, _)| subscriber_count)
    }
}

fn compute_demand_bps(stream: &Stream) -> f64 {
    stream.count_subscriptions() as f64 * stream.usage.copy_bps as f64
}
