//! A full mesh of endpoints, advanced in fixed steps.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trackmesh_protocol::control::Peer;
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::keys::PrivateKey;
use trackmesh_protocol::time::MonotonicTime;
use trackmesh_test_support::read_first_seed;

use crate::packet::Header;
use crate::{
    Endpoint, EndpointConfig, InboundMessage, LinkStatus, MessageClass, OutboundMessage,
    TransportCounters, TransportEvent,
};

pub const LIMIT_BPS: u64 = 25_000_000;

const SOCKET_BUFFER_DATAGRAMS: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram {
    pub sent_at_us: i64,
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub payload: Vec<u8>,
}

/// A tail-drop queue in front of a node.
#[derive(Default)]
pub struct Downlink {
    pub capacity_bps: u64,
    pub queue_us: i64,
    /// The size of the token bucket, as sending time at `capacity_bps`.
    pub bucket_us: i64,
    /// The maximum of a uniform delay behind the queue, which keeps the packet order.
    pub max_jitter_us: i64,
    pub loss_probability: f64,
    pub idle_at_us: i64,
    pub last_arrival_us: i64,
}

impl Downlink {
    /// Returns when the packet arrives, or `None` if it is dropped.
    fn pass_packet(&mut self, now_us: i64, ip_bytes: usize, rng: &mut ChaCha8Rng) -> Option<i64> {
        if rng.random_bool(self.loss_probability) || self.idle_at_us - now_us > self.queue_us {
            return None;
        }
        let duration_us = ip_bytes as i64 * 8_000_000 / self.capacity_bps as i64;
        self.idle_at_us = self.idle_at_us.max(now_us - self.bucket_us) + duration_us;
        let arrival_us = self.idle_at_us.max(now_us) + rng.random_range(0..=self.max_jitter_us);
        self.last_arrival_us = self.last_arrival_us.max(arrival_us);
        Some(self.last_arrival_us)
    }
}

pub struct Node {
    pub config: EndpointConfig,
    pub endpoint: Endpoint,
    pub address: SocketAddr,
    pub clock_offset_us: i64,
    pub drift_ppm: i64,
    pub paused: bool,
    pub capacity_bps: u64,
    pub router_queue_us: i64,
    /// The size of the router's token bucket, as sending time at `capacity_bps`.
    pub bucket_us: i64,
    /// Added to the delay of the datagrams that this node sends.
    pub extra_delay_us: i64,
    /// Added to the delay of the datagrams that this node receives.
    pub downlink_delay_us: i64,
    pub downlink: Option<Downlink>,
    /// Whether the node sends no padding for its peers, as with a full uplink.
    pub withholds_padding: bool,
    pub messages: Vec<(i64, InboundMessage)>,
    pub link_events: Vec<(i64, TransportEvent)>,
    pub uplink_idle_at_us: i64,
    socket: Vec<Datagram>,
}

impl Node {
    fn new(index: u8) -> Self {
        let config = EndpointConfig {
            host: HostId(index.into()),
            incarnation: Incarnation(1),
            private_key: PrivateKey([index + 1; 32]),
            session: "show".into(),
            uplink_limit_bps: Some(LIMIT_BPS),
            seed: [index; 32],
        };
        let clock_offset_us = (i64::from(index) - 1) * 987_654_321_987;
        Self {
            endpoint: Endpoint::new(config.clone(), MonotonicTime(clock_offset_us)),
            config,
            address: SocketAddr::from(([192, 0, 2, index], 5000)),
            clock_offset_us,
            drift_ppm: 0,
            paused: false,
            capacity_bps: LIMIT_BPS,
            router_queue_us: 100_000,
            bucket_us: 0,
            extra_delay_us: 0,
            downlink_delay_us: 0,
            downlink: None,
            withholds_padding: false,
            messages: Vec::new(),
            link_events: Vec::new(),
            uplink_idle_at_us: 0,
            socket: Vec::new(),
        }
    }

    pub fn to_local_time(&self, time_us: i64) -> MonotonicTime {
        MonotonicTime(time_us + self.clock_offset_us + time_us * self.drift_ppm / 1_000_000)
    }

    /// Returns when the packet leaves the tail-drop queue, or `None` if it is dropped.
    pub fn enqueue_on_uplink(&mut self, now_us: i64, ip_bytes: usize) -> Option<i64> {
        (self.uplink_idle_at_us - now_us < self.router_queue_us).then(|| {
            let duration_us = ip_bytes as i64 * 8_000_000 / self.capacity_bps as i64;
            self.uplink_idle_at_us =
                self.uplink_idle_at_us.max(now_us - self.bucket_us) + duration_us;
            self.uplink_idle_at_us.max(now_us)
        })
    }
}

pub struct Network {
    pub nodes: Vec<Node>,
    pub now_us: i64,
    pub step_us: i64,
    pub delay_us: i64,
    /// Mean of an exponential delay per datagram, which reorders them.
    pub jitter_us: f64,
    /// Whether that delay is instead uniform, up to twice its mean.
    pub has_uniform_jitter: bool,
    /// Whether a datagram waits for the earlier ones on its path instead.
    pub keeps_order: bool,
    last_arrivals_us: BTreeMap<(usize, usize), i64>,
    pub loss_probability: f64,
    /// Datagrams from the first node to the second are dropped.
    pub cuts: BTreeSet<(usize, usize)>,
    /// The same for datagrams of over 1,000 bytes.
    pub black_holes: BTreeSet<(usize, usize)>,
    /// The number of further datagrams to drop from the first node to the second.
    pub loss_bursts: BTreeMap<(usize, usize), u32>,
    /// Datagrams between these nodes bypass the uplink and the path.
    pub lan_nodes: BTreeSet<usize>,
    pub drops_handshakes: bool,
    /// Datagrams that would arrive earlier arrive at this time.
    pub delivery_resumes_at_us: i64,
    /// Every datagram sent, if recording is enabled.
    pub capture: Option<Vec<Datagram>>,
    pub rng: ChaCha8Rng,
    in_flight: BTreeMap<i64, Vec<(usize, Datagram)>>,
}

impl Network {
    /// Creates nodes that know each other and have sent nothing.
    pub fn new(node_count: usize) -> Self {
        let mut network = Self {
            nodes: (0..node_count as u8).map(Node::new).collect(),
            now_us: 0,
            step_us: 500,
            delay_us: 20_000,
            jitter_us: 0.0,
            has_uniform_jitter: false,
            keeps_order: false,
            last_arrivals_us: BTreeMap::new(),
            loss_probability: 0.0,
            cuts: BTreeSet::new(),
            black_holes: BTreeSet::new(),
            loss_bursts: BTreeMap::new(),
            lan_nodes: BTreeSet::new(),
            drops_handshakes: false,
            delivery_resumes_at_us: 0,
            capture: None,
            rng: ChaCha8Rng::seed_from_u64(1 + read_first_seed()),
            in_flight: BTreeMap::new(),
        };
        (0..node_count).for_each(|index| network.introduce_peers(index));
        network
    }

    pub fn create_connected(node_count: usize) -> Self {
        let mut network = Self::new(node_count);
        network.advance_ms(1000);
        for node in &mut network.nodes {
            assert_eq!(node.link_events.drain(..).count(), node_count - 1);
        }
        network
    }

    pub fn set_seed(&mut self, seed: u64) {
        self.rng = ChaCha8Rng::seed_from_u64(seed);
    }

    /// Gives node `index` the current key, incarnation and address of every node.
    pub fn introduce_peers(&mut self, index: usize) {
        let now = self.get_local_time(index);
        for other in 0..self.nodes.len() {
            let Node { config, address, .. } = &self.nodes[other];
            let public_key = config.private_key.derive_public_key();
            let peer =
                Peer { incarnation: config.incarnation, public_key, addresses: vec![*address] };
            self.nodes[index].endpoint.upsert_peer(now, HostId(other as u32), &peer);
        }
    }

    /// Returns the previous endpoint. The other nodes are not informed.
    pub fn restart_node(&mut self, index: usize) -> Endpoint {
        let now = self.get_local_time(index);
        let node = &mut self.nodes[index];
        node.config.incarnation.0 += 1;
        node.config.seed = self.rng.random();
        let previous =
            std::mem::replace(&mut node.endpoint, Endpoint::new(node.config.clone(), now));
        self.introduce_peers(index);
        previous
    }

    pub fn get_local_time(&self, index: usize) -> MonotonicTime {
        self.nodes[index].to_local_time(self.now_us)
    }

    pub fn get_status(&self, index: usize, peer: u32) -> LinkStatus {
        self.nodes[index].endpoint.get_link_status(HostId(peer)).expect("the link is established")
    }

    pub fn get_counters(&self, index: usize) -> TransportCounters {
        self.nodes[index].endpoint.counters()
    }

    pub fn set_fast_heartbeats(&mut self, index: usize, peer: u32, enabled: bool) {
        let now = self.get_local_time(index);
        self.nodes[index].endpoint.set_fast_heartbeats(now, HostId(peer), enabled);
    }

    /// Sends `body` with a lifetime of 5 s for `Control` and 400 ms otherwise.
    pub fn send_message(&mut self, index: usize, peer: u32, class: MessageClass, body: Vec<u8>) {
        let now = self.get_local_time(index);
        let lifetime =
            Duration::from_millis(if class == MessageClass::Control { 5000 } else { 400 });
        let message = OutboundMessage {
            send_by: now,
            retransmitted: false,
            reports_sending: false,
            class,
            origin_time: now,
            expires_at: now + lifetime,
            body: body.into(),
        };
        self.nodes[index].endpoint.send_message(now, HostId(peer), message);
    }

    /// Asserts that nodes 0 and 1 each receive a message from the other.
    #[track_caller]
    pub fn assert_pair_communicates(&mut self) {
        for (sender, receiver) in [(0, 1), (1, 0)] {
            self.nodes[receiver].messages.clear();
            self.send_message(sender, receiver as u32, MessageClass::Audio, vec![7]);
            self.advance_ms(self.delay_us / 1000 + 5);
            assert_eq!(self.nodes[receiver].messages.len(), 1, "sender={sender}");
        }
    }

    pub fn advance_ms(&mut self, duration_ms: i64) {
        let end_us = self.now_us + duration_ms * 1000;
        while self.now_us < end_us {
            self.run_step();
        }
    }

    /// Returns the milliseconds until `predicate` holds.
    #[track_caller]
    pub fn wait_until(&mut self, timeout_ms: i64, predicate: impl Fn(&Self) -> bool) -> i64 {
        let Some(elapsed_ms) = self.try_wait_until(timeout_ms, predicate) else {
            panic!("predicate is false after timeout_ms={timeout_ms}");
        };
        elapsed_ms
    }

    pub fn try_wait_until(
        &mut self,
        timeout_ms: i64,
        predicate: impl Fn(&Self) -> bool,
    ) -> Option<i64> {
        for elapsed_ms in 0..=timeout_ms {
            if predicate(self) {
                return Some(elapsed_ms);
            }
            self.advance_ms(1);
        }
        None
    }

    /// Empties the router queue of node `index`, which must be the only occupied one.
    pub fn flush_uplink(&mut self, index: usize) {
        self.nodes[index].uplink_idle_at_us = self.now_us;
        let arrival_us = self.now_us + self.delay_us;
        let datagrams = self.in_flight.split_off(&arrival_us).into_values().flatten().collect();
        self.in_flight.insert(arrival_us, datagrams);
    }

    fn run_step(&mut self) {
        while let Some(entry) = self
            .in_flight
            .first_entry()
            .filter(|entry| self.delivery_resumes_at_us.max(*entry.key()) <= self.now_us)
        {
            for (receiver, datagram) in entry.remove() {
                self.nodes[receiver].socket.push(datagram);
                self.nodes[receiver].socket.truncate(SOCKET_BUFFER_DATAGRAMS);
            }
        }
        for index in 0..self.nodes.len() {
            if !self.nodes[index].paused {
                self.run_node(index);
            }
        }
        self.now_us += self.step_us;
    }

    fn run_node(&mut self, index: usize) {
        let now = self.get_local_time(index);
        let node = &mut self.nodes[index];
        for datagram in node.socket.drain(..) {
            // Tests observe errors through `rejected_datagrams`.
            node.endpoint.handle_datagram(now, datagram.source, &datagram.payload).ok();
        }
        if node.withholds_padding {
            node.endpoint.discard_padding_requests();
        }
        if node.endpoint.poll_timeout() <= now {
            node.endpoint.handle_timeout(now);
        }
        while let Some(event) = node.endpoint.poll_event() {
            match event {
                TransportEvent::Message(message) => node.messages.push((self.now_us, message)),
                event => node.link_events.push((self.now_us, event)),
            }
        }
        if node.endpoint.poll_timeout() > now {
            return;
        }
        let (source, mut buffer) = (node.address, Vec::new());
        while let Some(transmit) = self.nodes[index].endpoint.poll_transmit(now, &mut buffer) {
            for payload in buffer[transmit.range].chunks(transmit.segment_size) {
                let (sent_at_us, destination) = (self.now_us, transmit.destination);
                self.route_datagram(
                    index,
                    Datagram { sent_at_us, source, destination, payload: payload.into() },
                );
            }
        }
        assert!(self.nodes[index].endpoint.poll_timeout() > now, "the timeout did not advance");
    }

    fn consume_loss_burst(&mut self, sender: usize, receiver: usize) -> bool {
        let remaining_count = self.loss_bursts.get_mut(&(sender, receiver));
        remaining_count.filter(|count| **count > 0).map(|count| *count -= 1).is_some()
    }

    fn route_datagram(&mut self, sender: usize, datagram: Datagram) {
        if let Some(capture) = &mut self.capture {
            capture.push(datagram.clone());
        }
        if self.lan_nodes.contains(&sender)
            && let Some(&receiver) = self
                .lan_nodes
                .iter()
                .find(|index| self.nodes[**index].address == datagram.destination)
        {
            self.in_flight.entry(self.now_us).or_default().push((receiver, datagram));
        } else if let Some(departure_us) =
            self.nodes[sender].enqueue_on_uplink(self.now_us, datagram.payload.len() + 28)
            && let Some(receiver) =
                self.nodes.iter().position(|node| node.address == datagram.destination)
            && !self.cuts.contains(&(sender, receiver))
            && !(datagram.payload.len() > 1000 && self.black_holes.contains(&(sender, receiver)))
            && !self.consume_loss_burst(sender, receiver)
            && (!self.drops_handshakes
                || matches!(Header::decode(&datagram.payload), Ok((Header::Data { .. }, _))))
            && !self.rng.random_bool(self.loss_probability)
            && let Some(departure_us) = match &mut self.nodes[receiver].downlink {
                Some(link) => {
                    link.pass_packet(departure_us, datagram.payload.len() + 28, &mut self.rng)
                }
                None => Some(departure_us),
            }
        {
            let sample = self.rng.random::<f64>();
            let factor = if self.has_uniform_jitter { 2.0 * sample } else { -(1.0 - sample).ln() };
            let jitter_us = (self.jitter_us * factor) as i64;
            let delay_us = self.delay_us
                + self.nodes[sender].extra_delay_us
                + self.nodes[receiver].downlink_delay_us
                + jitter_us;
            let mut arrival_us = departure_us + delay_us;
            if self.keeps_order {
                let last_arrival_us = self.last_arrivals_us.entry((sender, receiver)).or_default();
                arrival_us = arrival_us.max(*last_arrival_us);
                *last_arrival_us = arrival_us;
            }
            self.in_flight.entry(arrival_us).or_default().push((receiver, datagram));
        }
    }
}
