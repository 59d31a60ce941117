//! The hosts that are up and their links, as dense tables.

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::{Host, HostRole};
use trackmesh_protocol::measurement::{HostMeasurement, LinkMeasurement};
use trackmesh_protocol::route::estimate_signaling_bps;

use crate::PlanInput;
use crate::budget::{MAX_BITRATE_BPS, compute_budget_bps, get_uplink_bps, is_congested};

/// Index in `Network::hosts`.
pub type HostIndex = usize;

const CEILING_PERMILLE: i64 = 960;
/// Jitter and forwarding time of one hop.
const HOP_DELAY_MS: f32 = 4.0;
/// On a slow uplink, a hop instead takes the time to send a small keyframe, up to a limit.
const HOP_BURST_BITS: f32 = 64_000.0;
const MAX_HOP_DELAY_MS: f32 = 60.0;
/// Assumed for a committed edge that neither end currently reports.
const UNKNOWN_ROUND_TRIP_US: f32 = 60_000.0;
/// Reported loss up to this value is sampling noise.
const IGNORED_LOSS_PERMILLE: u16 = 15;
const PENALTY_MS_PER_LOSS_PERMILLE: f32 = 2.0;

pub fn clamp_bitrate(bitrate_bps: u64) -> i64 {
    bitrate_bps.min(MAX_BITRATE_BPS) as i64
}

pub struct HostCapacity {
    pub id: HostId,
    pub is_relay: bool,
    /// Whether the host is a relay node that the pool has lent to the session.
    pub is_pooled: bool,
    /// Whether the host may receive a stream only to forward it.
    pub forwards_any_track: bool,
    /// Whether the host is a hub without which the demand cannot fit, so its children need no backup.
    pub is_indispensable: bool,
    /// Whether the host supplies only the streams that it publishes.
    pub is_leaf_only: bool,
    /// Whether the uplink estimate is below the limit.
    pub is_congested: bool,
    pub is_stalling: bool,
    /// Load is added only up to this bitrate.
    pub budget_bps: i64,
    /// Load is removed only above this bitrate.
    pub ceiling_bps: i64,
    /// The host declines a video lease above this bitrate, unless the parent has failed.
    pub lease_limit_bps: i64,
    /// What the budget leaves beside the renditions that the host may be asked for.
    pub spare_bps: i64,
    /// The budget less the copies that the host's own subscriptions take from any uplink.
    pub surplus_bps: i64,
    /// Whether most links of the host are unusable, and the others lead neither to most hosts nor, for
    /// a performer, to a relay node. The host is then about to recover or to be declared down, so its
    /// edges do not move.
    is_isolated: bool,
}

impl HostCapacity {
    fn new(id: HostId, host: &Host, measurement: &HostMeasurement) -> Self {
        let uplink_bps = get_uplink_bps(measurement);
        let ceiling_bps = clamp_bitrate(uplink_bps) * CEILING_PERMILLE / 1000;
        let is_relay = host.role == HostRole::Relay;
        let budget_bps = clamp_bitrate(compute_budget_bps(measurement));
        Self {
            id,
            is_relay,
            is_pooled: host.is_pool_relay(),
            forwards_any_track: is_relay
                || host.role == HostRole::Performer
                    && !measurement.is_tunneled
                    && measurement.downlink_estimate_bps.is_none(),
            is_indispensable: false,
            is_leaf_only: host.role == HostRole::Monitor || (!is_relay && measurement.is_tunneled),
            is_congested: is_congested(measurement),
            is_stalling: measurement.is_stalling,
            budget_bps,
            ceiling_bps,
            lease_limit_bps: ceiling_bps
                .min(clamp_bitrate(uplink_bps - estimate_signaling_bps(uplink_bps))),
            spare_bps: i64::MAX,
            surplus_bps: budget_bps,
            is_isolated: false,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Link {
    /// One-way delay, including the hop delay of the slower end.
    pub delay_ms: f32,
    /// `delay_ms` plus a penalty for loss.
    pub cost_ms: f32,
    /// Whether the manifest allows the link, and `fall_back_to_relays` has not excluded it.
    pub is_permitted: bool,
    /// Whether the link is permitted and both ends report it reachable.
    pub is_usable: bool,
}

impl Link {
    fn new(
        reports: [Option<LinkMeasurement>; 2],
        is_permitted: bool,
        uplink_limit_bps: u64,
    ) -> Self {
        let round_trip_us = match reports {
            [Some(left), Some(right)] => {
                f32::midpoint(left.round_trip_us as f32, right.round_trip_us as f32)
            }
            [Some(report), None] | [None, Some(report)] => report.round_trip_us as f32,
            [None, None] => UNKNOWN_ROUND_TRIP_US,
        };
        let loss_permille = reports.iter().flatten().map(|report| report.loss_permille).max();
        let excess_loss = loss_permille.unwrap_or(0).saturating_sub(IGNORED_LOSS_PERMILLE);
        let burst_ms = HOP_BURST_BITS * 1000.0 / uplink_limit_bps as f32;
        let delay_ms = round_trip_us / 2000.0 + burst_ms.clamp(HOP_DELAY_MS, MAX_HOP_DELAY_MS);
        let is_reachable = reports.iter().all(|report| report.is_some_and(|link| link.reachable));
        Self {
            delay_ms,
            cost_ms: delay_ms + f32::from(excess_loss) * PENALTY_MS_PER_LOSS_PERMILLE,
            is_permitted,
            is_usable: is_permitted && is_reachable,
        }
    }
}

pub struct Network {
    /// Sorted by ID.
    pub hosts: Vec<HostCapacity>,
    pub relays: Vec<HostIndex>,
    /// The performers that carry the demand which the other uplinks cannot.
    pub hubs: Vec<HostIndex>,
    links: Vec<Link>,
}

impl Network {
    pub fn new(input: &PlanInput) -> Self {
        let members: Vec<_> = (input.manifest.hosts.iter())
            .filter_map(|(id, host)| Some((*id, host, input.measurements.get(id)?)))
            .collect();
        let count = members.len();
        let hosts: Vec<_> = (members.iter())
            .map(|(id, host, measurement)| HostCapacity::new(*id, host, measurement))
            .collect();
        let relays = (0..count).filter(|host| hosts[*host].is_relay).collect();
        let mut network =
            Self { hosts, relays, hubs: Vec::new(), links: Vec::with_capacity(count * count) };

        let mut reports = vec![None; count * count];
        for (host, (_, _, measurement)) in members.iter().enumerate() {
            for (peer_id, report) in &measurement.links {
                if let Some(peer) = network.find_host(*peer_id) {
                    reports[host * count + peer] = Some(*report);
                }
            }
        }
        for host in 0..count {
            let (mut reported_count, mut usable_count) = (0, 0);
            for peer in 0..count {
                let pair = [reports[host * count + peer], reports[peer * count + host]];
                let limit_bps =
                    members[host].2.uplink_limit_bps.min(members[peer].2.uplink_limit_bps);
                let link = Link::new(pair, members[host].1.may_link_to(members[peer].1), limit_bps);
                reported_count += usize::from(link.is_permitted && pair != [None, None]);
                usable_count += usize::from(link.is_usable);
                network.links.push(link);
            }
            network.hosts[host].is_isolated = usable_count * 2 < reported_count.max(1);
        }
        (0..count).for_each(|host| network.fall_back_to_relays(host));
        for host in network.find_majority_component() {
            network.hosts[host].is_isolated = false;
        }
        network
    }

    /// Returns the hosts that usable links connect to more than half of all hosts. The leader keeps
    /// them up, however few links they have.
    fn find_majority_component(&self) -> Vec<HostIndex> {
        let mut unvisited = Vec::from_iter(0..self.hosts.len());
        while let Some(root) = unvisited.pop() {
            let (mut component, mut visited_count) = (vec![root], 0);
            while let Some(&host) = component.get(visited_count) {
                visited_count += 1;
                component
                    .extend(unvisited.extract_if(.., |peer| self.get_link(host, *peer).is_usable));
            }
            if component.len() * 2 > self.hosts.len() {
                return component;
            }
        }
        Vec::new()
    }

    /// An isolated performer that a relay node reaches stays up, so its edges must leave the lost
    /// links even without a protected alternative.
    fn fall_back_to_relays(&mut self, host: HostIndex) {
        let is_linked = |relay: &HostIndex| {
            self.get_link(host, *relay).is_usable && !self.hosts[*relay].is_isolated
        };
        let HostCapacity { is_isolated, is_relay, .. } = self.hosts[host];
        if is_isolated && !is_relay && self.relays.iter().any(is_linked) {
            self.hosts[host].is_isolated = false;
            let count = self.hosts.len();
            for index in (0..count).flat_map(|peer| [host * count + peer, peer * count + host]) {
                self.links[index].is_permitted = self.links[index].is_usable;
            }
        }
    }

    /// Returns `None` if the host is down or not in the manifest.
    pub fn find_host(&self, id: HostId) -> Option<HostIndex> {
        self.hosts.binary_search_by_key(&id, |host| host.id).ok()
    }

    /// Links are symmetric.
    pub fn get_link(&self, host: HostIndex, peer: HostIndex) -> Link {
        self.links[host * self.hosts.len() + peer]
    }

    /// Returns whether the link is unusable although neither end is isolated.
    pub fn is_link_broken(&self, host: HostIndex, peer: HostIndex) -> bool {
        !(self.get_link(host, peer).is_usable
            || self.hosts[host].is_isolated
            || self.hosts[peer].is_isolated)
    }
}
