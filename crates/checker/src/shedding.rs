//! Distinguishes the shedding that demand explains from needless shedding.

use std::collections::BTreeMap;

use crate::changes::Lifetime;
use crate::event::{FaultScope, HostDeclaration, MediaKind, SessionIndex, Subscription};
use crate::interval::{INFINITY_US, Interval, RECOVERY_US};
use crate::run::Run;
use crate::slots::SlotHistory;

/// Returns the periods in which a plan shed each subscription although it is audio, or although
/// the remaining demand was below `min_demand_ratio` of the session's capacity.
pub fn find_needless_shedding(
    run: &Run,
    slots: &SlotHistory,
    lifetimes: &BTreeMap<Subscription, Vec<Lifetime>>,
    min_demand_ratio: f64,
) -> BTreeMap<Subscription, Vec<Interval>> {
    let mut periods = BTreeMap::<_, Vec<_>>::new();
    let mut next_plan_times = BTreeMap::new();
    for (time_us, plan) in run.plans().rev() {
        let end_us = next_plan_times.insert(plan.session, time_us).unwrap_or(INFINITY_US);
        let remaining = lifetimes.iter().filter(|(subscription, lifetimes)| {
            !plan.shed.contains(subscription)
                && run.hosts[&subscription.host].session == plan.session
                && lifetimes.iter().any(|lifetime| lifetime.requested_interval().contains(time_us))
        });
        let demand_bps: i64 = remaining
            .map(|(subscription, _)| slots.compute_demand_bps(run, *subscription, time_us))
            .sum();
        let capacity_bps = compute_capacity_bps(run, plan.session, time_us);
        let has_room = (demand_bps as f64) < min_demand_ratio * capacity_bps as f64;
        for subscription in &plan.shed {
            if has_room || run.get_track_declaration(subscription.track).kind == MediaKind::Audio {
                periods.entry(*subscription).or_default().push(Interval::new(time_us, end_us));
            }
        }
    }
    periods
}

/// Sums the uplinks of the hosts that have not failed. Relay nodes count half, because each track
/// that they forward costs another uplink a copy. The largest does not count, because other uplinks
/// must reserve all that it sends.
fn compute_capacity_bps(run: &Run, session: SessionIndex, time_us: i64) -> u64 {
    let working_hosts = run.hosts.values().copied().filter(|host| {
        let mut faults = run.find_faults(FaultScope::Host(host.host));
        host.session == session
            && !faults.any(|fault| fault.extend(0, RECOVERY_US).contains(time_us))
    });
    let (relays, performers): (Vec<&HostDeclaration>, Vec<_>) =
        working_hosts.partition(|host| host.relay_node);
    let relay_uplinks = || relays.iter().map(|host| host.uplink_limit_bps);
    let relay_bps = relay_uplinks().sum::<u64>() - relay_uplinks().max().unwrap_or(0);
    performers.iter().map(|host| host.uplink_limit_bps).sum::<u64>() + relay_bps / 2
}
