//! The network between hosts, without I/O or a clock of its own.
//!
//! A datagram passes its sender's [`Uplink`], which yields arrival times, and at each of those
//! its receiver's [`Downlink`]. No state is shared, so each host's pair may live on any thread.

mod broadcast;
mod cubic;
pub mod tcp;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::RngExt;
use rand_distr::Exp1;
use smallvec::SmallVec;
use trackmesh_checker::HostIndex;
use trackmesh_protocol::small_map::SmallMap;

use self::broadcast::Broadcast;
use crate::fault::{ActiveFault, FaultKind, FaultTarget, StallSchedule};
use crate::random::{Random, derive_random};

/// IPv4 and UDP headers.
pub const IP_HEADER_BYTES: usize = 28;
/// `FaultKind::DropMedia` drops UDP payloads of at least this size: one 64 kbps audio frame.
const MIN_MEDIA_DATAGRAM_BYTES: usize = 160;
/// A reordered datagram arrives this much later, so that its successors pass it.
const REORDERING_DELAY_US: i64 = 10_000;
/// A datagram sent this shortly before a stall has not yet left the machine.
const SEND_PATH_US: i64 = 3000;
/// The destination of the datagrams to the replicas, which are at site 0.
const DIRECTOR: HostIndex = HostIndex::MAX;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct NetworkConfig {
    /// By host index.
    pub access_links: Vec<AccessLink>,
    /// One-way delay by the sender's site, then the receiver's.
    pub site_delays_us: Vec<Vec<i64>>,
    /// Pairs that cannot exchange datagrams, the lower index first.
    pub unreachable_pairs: BTreeSet<(HostIndex, HostIndex)>,
}

impl NetworkConfig {
    /// Adds a machine with the access link and the unreachable peers of `host`. Returns its index.
    pub fn add_machine(&mut self, host: HostIndex) -> HostIndex {
        let machine = self.access_links.len() as HostIndex;
        self.access_links.push(self.access_links[host as usize]);
        for peer in 0..machine {
            if self.unreachable_pairs.contains(&(host.min(peer), host.max(peer))) {
                self.unreachable_pairs.insert((peer, machine));
            }
        }
        machine
    }
}

/// One host's connection. Loss, jitter, duplication and reordering apply to what it sends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AccessLink {
    pub site: usize,
    pub uplink_bps: u64,
    /// `None` is unlimited.
    pub downlink_bps: Option<u64>,
    /// A datagram that would wait longer than this behind a cap is dropped.
    pub queue_us: i64,
    pub mtu: usize,
    /// The mean of an exponential delay added to each datagram.
    pub jitter_us: i64,
    pub loss: f64,
    /// The mean number of consecutive datagrams on one path that a loss burst drops.
    pub loss_burst_length: f64,
    pub duplication: f64,
    pub reordering: f64,
    /// The share of the time in which the uplink stalls.
    pub stall_share: f64,
}

/// A rate limit with a tail-drop queue.
#[derive(Debug, Default)]
struct Bottleneck {
    idle_at_ns: Option<i64>,
}

impl Bottleneck {
    /// Returns when the packet's last bit leaves, or `None` if the queue is full.
    fn enqueue_packet(
        &mut self,
        now_us: i64,
        ip_bytes: usize,
        rate_bps: f64,
        queue_us: i64,
    ) -> Option<i64> {
        let now_ns = now_us * 1000;
        let start_ns = self.idle_at_ns.map_or(now_ns, |idle_at_ns| idle_at_ns.max(now_ns));
        if start_ns - now_ns > queue_us * 1000 {
            return None;
        }
        let end_ns = start_ns + (ip_bytes as f64 * 8e9 / rate_bps) as i64;
        self.idle_at_ns = Some(end_ns);
        Some(end_ns.div_euclid(1000))
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct PathState {
    last_arrival_us: Option<i64>,
    in_loss_burst: bool,
}

/// The conditions that one datagram meets, faults included.
struct Conditions {
    blocked: bool,
    uplink_bps: f64,
    loss: f64,
    duplication: f64,
    reordering: f64,
}

/// Everything between one host's socket and the other hosts' downlinks.
#[derive(Debug)]
pub struct Uplink {
    /// May be replaced by one with more machines.
    pub config: Arc<NetworkConfig>,
    host: HostIndex,
    link: AccessLink,
    seed: u64,
    random: Random,
    bottleneck: Bottleneck,
    paths: SmallMap<HostIndex, PathState>,
    faults: Vec<ActiveFault>,
    /// By fault index.
    stall_schedules: BTreeMap<u32, StallSchedule>,
    /// For `AccessLink::stall_share`.
    link_stall_schedule: Option<StallSchedule>,
    broadcast: Option<Box<Broadcast>>,
    counters: UplinkCounters,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct UplinkCounters {
    /// Counted ahead of the cap and of all loss.
    pub sent_ip_bytes: u64,
    pub sent_datagrams: u64,
    pub queue_dropped_datagrams: u64,
}

impl Uplink {
    pub fn new(config: Arc<NetworkConfig>, host: HostIndex, seed: u64) -> Self {
        let link = config.access_links[host as usize];
        Self {
            link,
            config,
            host,
            seed,
            random: derive_random(seed, "uplink", host),
            bottleneck: Bottleneck::default(),
            paths: Default::default(),
            faults: Vec::new(),
            stall_schedules: BTreeMap::new(),
            // The indices of faults count up from 0.
            link_stall_schedule: (link.stall_share > 0.0)
                .then(|| StallSchedule::new(seed, u32::MAX - host, link.stall_share)),
            broadcast: None,
            counters: UplinkCounters::default(),
        }
    }

    /// Call this on every host's uplink. Faults that do not concern the network have no effect.
    pub fn start_fault(&mut self, fault: &ActiveFault) {
        self.faults.push(fault.clone());
        if let FaultKind::MachineStalls(share) | FaultKind::UplinkStalls(share) = fault.kind
            && fault.target == (FaultTarget::Host { host: self.host, peer: None })
        {
            let schedule = StallSchedule::new(self.seed, fault.index, share);
            self.stall_schedules.insert(fault.index, schedule);
        }
    }

    pub fn end_fault(&mut self, index: u32) {
        self.faults.retain(|fault| fault.index != index);
        self.stall_schedules.remove(&index);
    }

    pub fn counters(&self) -> UplinkCounters {
        self.counters
    }

    /// Returns when copies of a UDP payload of `length` bytes reach the downlink of
    /// `destination`: none if it is dropped, two if it is duplicated. Equal times keep send order.
    pub fn send_datagram(
        &mut self,
        now_us: i64,
        destination: HostIndex,
        length: usize,
    ) -> SmallVec<[i64; 2]> {
        self.counters.sent_ip_bytes += (length + IP_HEADER_BYTES) as u64;
        self.counters.sent_datagrams += 1;
        let AccessLink { site, mtu, .. } = self.config.access_links[destination as usize];
        self.forward_datagram(now_us, (destination, site, mtu), length)
    }

    /// Returns when a UDP payload of `length` bytes reaches a replica, or `None` if it is dropped.
    pub fn send_to_director(&mut self, now_us: i64, length: usize) -> Option<i64> {
        self.forward_datagram(now_us, (DIRECTOR, 0, usize::MAX), length).first().copied()
    }

    fn forward_datagram(
        &mut self,
        now_us: i64,
        (destination, remote_site, remote_mtu): (HostIndex, usize, usize),
        length: usize,
    ) -> SmallVec<[i64; 2]> {
        self.advance_broadcast(now_us);
        let ip_bytes = length + IP_HEADER_BYTES;
        let mut arrivals = SmallVec::new();
        let conditions = self.compute_conditions(destination, length);
        let release_us = self.find_release_time(now_us);
        let Some(departure_us) = self.bottleneck.enqueue_packet(
            release_us,
            ip_bytes,
            conditions.uplink_bps,
            self.link.queue_us,
        ) else {
            self.counters.queue_dropped_datagrams += 1;
            return arrivals;
        };
        if conditions.blocked || ip_bytes > self.link.mtu.min(remote_mtu) {
            return arrivals;
        }

        let path = self.paths.get_or_insert_with(destination, PathState::default);
        let loss = compute_loss_probability(
            conditions.loss,
            self.link.loss_burst_length,
            path.in_loss_burst,
        );
        path.in_loss_burst = draw_event(&mut self.random, loss);
        if path.in_loss_burst {
            return arrivals;
        }
        let jitter_us = self.random.sample::<f64, _>(Exp1) * self.link.jitter_us as f64;
        let delay_us = self.config.site_delays_us[self.link.site][remote_site];
        let mut arrival_us = (departure_us + delay_us + jitter_us as i64)
            .max(path.last_arrival_us.unwrap_or(i64::MIN));
        path.last_arrival_us = Some(arrival_us);
        if draw_event(&mut self.random, conditions.reordering) {
            arrival_us += REORDERING_DELAY_US;
        }
        arrivals.push(arrival_us);
        if draw_event(&mut self.random, conditions.duplication) {
            arrivals.push(arrival_us);
        }
        arrivals
    }

    /// Returns the end of the stall that holds a datagram sent at `now_us`, or else `now_us`.
    fn find_release_time(&mut self, now_us: i64) -> i64 {
        (self.stall_schedules.values_mut().chain(&mut self.link_stall_schedule))
            .map(|schedule| schedule.find_next_stall(now_us))
            .filter(|stall_us| stall_us.start <= now_us + SEND_PATH_US)
            .fold(now_us, |release_us, stall_us| release_us.max(stall_us.end))
    }

    fn compute_conditions(&self, destination: HostIndex, length: usize) -> Conditions {
        let pair = (self.host.min(destination), self.host.max(destination));
        let mut conditions = Conditions {
            blocked: self.config.unreachable_pairs.contains(&pair),
            uplink_bps: self.link.uplink_bps as f64,
            loss: self.link.loss,
            duplication: self.link.duplication,
            reordering: self.link.reordering,
        };
        for fault in &self.faults {
            if let FaultTarget::Partition(nodes) = &fault.target {
                conditions.blocked |= nodes.separates_hosts(self.host, destination);
            }
            let FaultTarget::Host { host, peer } = fault.target else { continue };
            let outbound = host == self.host && peer.is_none_or(|peer| peer == destination);
            let inbound = host == destination && peer.is_none_or(|peer| peer == self.host);
            match fault.kind {
                FaultKind::Cut => conditions.blocked |= outbound || inbound,
                FaultKind::CutInbound => conditions.blocked |= inbound,
                _ if !outbound => {}
                FaultKind::CutOutbound => conditions.blocked = true,
                FaultKind::DropMedia => conditions.blocked |= length >= MIN_MEDIA_DATAGRAM_BYTES,
                FaultKind::UplinkFactor(factor) => conditions.uplink_bps *= factor,
                FaultKind::Loss(share) => conditions.loss += share,
                FaultKind::Duplication(share) => conditions.duplication += share,
                FaultKind::Reordering(share) => conditions.reordering += share,
                _ => {}
            }
        }
        conditions
    }
}

fn draw_event(random: &mut Random, probability: f64) -> bool {
    probability > 0.0 && random.random::<f64>() < probability
}

/// Returns the next datagram's loss probability in a two-state (Gilbert) model whose long-run
/// loss is `mean_loss`. Bursts lengthen when `mean_loss` is too high for `burst_length`.
fn compute_loss_probability(mean_loss: f64, burst_length: f64, in_burst: bool) -> f64 {
    if mean_loss <= 0.0 || mean_loss >= 1.0 {
        return mean_loss;
    }
    let odds = mean_loss / (1.0 - mean_loss);
    let exit_probability = 1.0 / burst_length.max(odds);
    if in_burst { 1.0 - exit_probability } else { odds * exit_probability }
}

/// The cap on what one host receives.
#[derive(Debug)]
pub struct Downlink {
    host: HostIndex,
    link: AccessLink,
    bottleneck: Bottleneck,
    /// By fault index.
    fault_caps_bps: BTreeMap<u32, u64>,
}

impl Downlink {
    pub fn new(config: &NetworkConfig, host: HostIndex) -> Self {
        let link = config.access_links[host as usize];
        Self { host, link, bottleneck: Bottleneck::default(), fault_caps_bps: BTreeMap::new() }
    }

    /// Faults that do not concern this downlink have no effect.
    pub fn start_fault(&mut self, fault: &ActiveFault) {
        if let FaultKind::Downlink(rate) = fault.kind
            && fault.target == (FaultTarget::Host { host: self.host, peer: None })
        {
            self.fault_caps_bps.insert(fault.index, rate.0);
        }
    }

    pub fn end_fault(&mut self, index: u32) {
        self.fault_caps_bps.remove(&index);
    }

    /// Call this in order of `arrival_us`. Returns when the host's socket receives the datagram,
    /// which is `arrival_us` without a cap, or `None` if the queue is full.
    pub fn receive_datagram(&mut self, arrival_us: i64, length: usize) -> Option<i64> {
        let caps_bps = self.fault_caps_bps.values().copied().chain(self.link.downlink_bps);
        let Some(rate_bps) = caps_bps.min() else { return Some(arrival_us) };
        let ip_bytes = length + IP_HEADER_BYTES;
        self.bottleneck.enqueue_packet(arrival_us, ip_bytes, rate_bps as f64, self.link.queue_us)
    }
}

#[cfg(test)]
mod tests;
