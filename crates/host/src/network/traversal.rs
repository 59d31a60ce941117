//! Finds a path for each link that lacks one: UDP through ICE, or else TLS to a relay node.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use is::stun::StunMessage;
use trackmesh_host_core::{
    HostConfig, HostCore, MAX_DATAGRAM_BYTES, Neighbor, PeerPath, Topology, decode_tunnel_address,
    encode_tunnel_address,
};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use super::addresses::LocalSubnets;
use super::discovery::Discovery;
use super::ice::{IceSession, SESSION_LIFETIME, parse_sender, strip_padding};
use super::peer_keys::PeerKeys;
use super::site::has_same_prefix;
use super::tunnel::{TunnelEvent, Tunnels};
use crate::clock::Clock;
use crate::director_link::DirectorLink;
use crate::socket::MediaSocket;

/// A shorter outage of a link starts no checks.
const CHECK_DELAY: Duration = Duration::from_millis(200);
/// After an address change, checks run this long even on a link whose outage is not yet detected.
const FORCED_CHECK_DURATION: Duration = Duration::from_millis(200);
/// How long a link to a relay node lacks a UDP path before this host opens a tunnel.
const TUNNEL_DELAY: Duration = Duration::from_millis(600);
/// How often a tunneled link looks for the response to its handshake over UDP.
const VERIFICATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A black hole this soon after the end of another shows that full-size checks pass only by chance.
const FAILED_RETURN_WINDOW: Duration = Duration::from_secs(60);
/// A link that works through a tunnel then starts no checks for this long.
const FAILED_RETURN_BACKOFF: Duration = Duration::from_secs(300);
/// With fewer peers beyond a router, a slow downlink at one would limit the links in the subnet.
const MIN_ROUTED_PEER_COUNT: usize = 2;
/// Full-size checks precede all media, so they may use only one part in this many of the uplink limit.
const FULL_SIZE_CHECK_DIVISOR: u64 = 16;
const FULL_SIZE_CHECK_BURST: Duration = Duration::from_secs(2);

/// A token bucket for full-size checks and their responses. ICE repeats those that it refuses.
struct CheckBudget {
    check_interval: Duration,
    refilled_at: MonotonicTime,
}

impl CheckBudget {
    fn new(uplink_limit_bps: u64) -> Self {
        let bit_count = MAX_DATAGRAM_BYTES as u64 * 8 * FULL_SIZE_CHECK_DIVISOR;
        let check_interval = Duration::from_micros(bit_count * 1_000_000 / uplink_limit_bps);
        Self { check_interval, refilled_at: MonotonicTime::MIN }
    }

    fn try_charge_check(&mut self, now: MonotonicTime) -> bool {
        let is_admitted = self.refilled_at < now + FULL_SIZE_CHECK_BURST;
        if is_admitted {
            self.refilled_at = self.refilled_at.max(now) + self.check_interval;
        }
        is_admitted
    }
}

#[derive(Clone, Copy)]
struct Check<'a> {
    source: SocketAddr,
    message: StunMessage<'a>,
    is_full_size: bool,
    /// A host that only answers checks leaves their size to its peer.
    may_be_small: bool,
}

struct PeerState {
    neighbor: Neighbor,
    /// `None` while the link works over UDP.
    outage_started_at: Option<MonotonicTime>,
    session: Option<IceSession>,
    /// When `session` expires, and the next one may start.
    next_session_at: MonotonicTime,
    forced_until: MonotonicTime,
    /// Whether checks are padded and small ones ignored, because those would pass a black hole.
    uses_full_size_checks: bool,
    /// When the link last returned to UDP after a black hole.
    returned_at: Option<MonotonicTime>,
    backoff_until: MonotonicTime,
}

impl PeerState {
    fn new(now: MonotonicTime, neighbor: Neighbor) -> Self {
        let outage_started_at = Some(now);
        Self {
            neighbor,
            outage_started_at,
            session: None,
            next_session_at: now,
            forced_until: now,
            uses_full_size_checks: false,
            returned_at: None,
            backoff_until: now,
        }
    }

    fn restart_checks(&mut self, now: MonotonicTime) {
        self.next_session_at = now;
        self.forced_until = now + FORCED_CHECK_DURATION;
    }

    /// Requires full-size checks from a black hole until UDP works or the link has no path at all.
    fn update_check_size(&mut self, now: MonotonicTime, is_reachable: bool, has_black_hole: bool) {
        if has_black_hole {
            if self.returned_at.take().is_some_and(|time| now - time < FAILED_RETURN_WINDOW) {
                self.backoff_until = now + FAILED_RETURN_BACKOFF;
            }
            if !std::mem::replace(&mut self.uses_full_size_checks, true) {
                (self.session, self.next_session_at) = (None, now + CHECK_DELAY);
            }
        } else if self.outage_started_at.is_none() || (!is_reachable && now >= self.next_session_at)
        {
            let used_full_size_checks = std::mem::take(&mut self.uses_full_size_checks);
            if used_full_size_checks && is_reachable {
                self.returned_at = Some(now);
            }
        }
    }

    /// Returns whether the session accepts `message`. Its answer gets the same size.
    fn handle_check(&mut self, instant: Instant, check: Check) -> bool {
        let is_accepted = self.accepts_size(check)
            && (self.session.as_mut()).is_some_and(|session| {
                session.handle_message(instant, check.source, check.message)
            });
        if is_accepted {
            self.uses_full_size_checks = check.is_full_size;
        }
        is_accepted
    }

    fn accepts_size(&self, check: Check) -> bool {
        check.may_be_small || check.is_full_size || !self.uses_full_size_checks
    }

    /// Returns true if an outage starts.
    fn update_outage(&mut self, now: MonotonicTime, address: Option<SocketAddr>) -> bool {
        if address.is_some_and(|address| decode_tunnel_address(address).is_none()) {
            self.outage_started_at = None;
        } else if self.outage_started_at.is_none() {
            self.outage_started_at = Some(now);
            self.next_session_at = now + CHECK_DELAY;
            return true;
        }
        false
    }
}

pub struct Traversal {
    clock: Clock,
    /// `None` if the addresses are configured. The host then only answers checks and tunnels.
    discovery: Option<Discovery>,
    addresses: Vec<SocketAddr>,
    subnets: LocalSubnets,
    /// Valid while `peers` is not empty.
    host: HostId,
    is_relay: bool,
    peers: BTreeMap<HostId, PeerState>,
    keys: Arc<PeerKeys>,
    pub tunnels: Tunnels,
    outgoing: Vec<(SocketAddr, Vec<u8>)>,
    check_budget: CheckBudget,
    timeout: MonotonicTime,
}

impl Traversal {
    pub fn new(
        clock: Clock,
        config: &HostConfig,
        bound_address: SocketAddr,
        discovery: Option<Discovery>,
    ) -> Self {
        let keys = Arc::new(PeerKeys::new(config));
        Self {
            clock,
            discovery,
            addresses: config.addresses.clone(),
            subnets: LocalSubnets::read(),
            host: HostId(0),
            is_relay: false,
            peers: BTreeMap::new(),
            tunnels: Tunnels::new(bound_address, keys.clone()),
            keys,
            outgoing: Vec::new(),
            check_budget: CheckBudget::new(config.get_initial_uplink_bps()),
            timeout: clock.now(),
        }
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        self.timeout
    }

    pub fn handle_stun_datagram(&mut self, now: MonotonicTime, source: SocketAddr, bytes: &[u8]) {
        let Some(Ok(message)) = strip_padding(bytes).map(StunMessage::parse) else { return };
        let is_full_size = bytes.len() >= MAX_DATAGRAM_BYTES;
        let check = Check { source, message, is_full_size, may_be_small: self.discovery.is_none() };
        let instant = self.clock.to_instant(now).into_std();
        if self.discovery.as_mut().is_some_and(|state| state.handle_message(source, &message))
            || self.peers.values_mut().any(|peer| peer.handle_check(instant, check))
            || self.accept_session(now, check).is_some()
        {
            self.timeout = now;
        }
    }

    pub fn handle_tunnel_event(
        &mut self,
        now: MonotonicTime,
        event: TunnelEvent,
        core: &mut HostCore,
    ) {
        match event {
            TunnelEvent::Opened(peer, queue) if self.peers.contains_key(&peer) => {
                self.tunnels.insert_tunnel(peer, queue);
                // Selecting the tunnel again then starts a handshake at once.
                core.set_peer_path(now, peer, PeerPath::Current);
                self.timeout = now;
            }
            TunnelEvent::Opened(..) | TunnelEvent::Closed => self.timeout = now,
            TunnelEvent::Datagrams(peer, datagrams) => {
                let source = encode_tunnel_address(peer);
                for datagram in datagrams {
                    if let Err(error) = core.handle_datagram(now, source, &datagram) {
                        tracing::trace!(%peer, %error, "tunneled datagram discarded");
                    }
                }
            }
        }
    }

    /// Call after each input to `core`. Returns at once unless a timeout or a change is pending.
    pub fn update_paths(
        &mut self,
        now: MonotonicTime,
        core: &mut HostCore,
        socket: &MediaSocket,
        director: &mut DirectorLink,
    ) {
        match core.take_topology() {
            Some(topology) => self.apply_topology(now, topology),
            None if now < self.timeout => return,
            None => {}
        }
        self.timeout = MonotonicTime::MAX;
        for (id, peer) in &mut self.peers {
            let address = core.get_reachable_address(*id);
            if peer.update_outage(now, address) {
                self.discovery.iter_mut().for_each(Discovery::request_refresh);
            }
            let has_black_hole = core.get_black_hole_address(*id).is_some();
            peer.update_check_size(now, address.is_some(), has_black_hole);
        }
        self.run_discovery(now, core, director);
        let lan_peers = self.list_lan_peers(core);
        core.set_lan_peers(&lan_peers);
        for id in Vec::from_iter(self.peers.keys().copied()) {
            let is_tunneled = core.get_reachable_address(id) == Some(encode_tunnel_address(id));
            let nominated_address = self.run_checks(now, id, is_tunneled);
            let path = self.select_path(now, core, id, nominated_address);
            core.set_peer_path(now, id, path);
        }
        for (destination, datagram) in self.outgoing.drain(..) {
            if !core.send_raw_datagram(destination, &datagram) {
                socket.send_datagrams(destination, &datagram, datagram.len());
            }
        }
    }

    fn apply_topology(&mut self, now: MonotonicTime, topology: Topology) {
        (self.host, self.is_relay) = (topology.host, topology.is_relay);
        self.keys.replace_peers(&topology);
        self.tunnels.set_listening(topology.is_relay);
        let has_ended = |id: &HostId, state: &mut PeerState| {
            let incarnation = topology.neighbors.get(id).map(|neighbor| neighbor.peer.incarnation);
            incarnation != Some(state.neighbor.peer.incarnation)
        };
        for (id, _) in self.peers.extract_if(.., has_ended) {
            self.tunnels.close_tunnel(id);
        }
        for (id, neighbor) in topology.neighbors {
            let peer =
                self.peers.entry(id).or_insert_with(|| PeerState::new(now, neighbor.clone()));
            if peer.neighbor != neighbor {
                if neighbor.is_relay {
                    self.tunnels.close_tunnel(id);
                }
                peer.neighbor = neighbor;
                peer.restart_checks(now);
            }
        }
    }

    fn run_discovery(
        &mut self,
        now: MonotonicTime,
        core: &mut HostCore,
        director: &mut DirectorLink,
    ) {
        let Some(discovery) = &mut self.discovery else { return };
        self.outgoing.extend(discovery.handle_timeout(now));
        self.timeout = self.timeout.min(discovery.poll_timeout());
        let addresses = discovery.list_addresses();
        if addresses == self.addresses {
            return;
        }
        if self.addresses.iter().any(|old| addresses.iter().all(|new| new.ip() != old.ip())) {
            // The old connection would take seconds to time out.
            tracing::info!("this host's IP address has changed; reconnecting to the directors");
            director.disconnect();
        }
        core.set_addresses(now, addresses.clone());
        (self.addresses, self.subnets) = (addresses, LocalSubnets::read());
        self.peers.values_mut().for_each(|peer| peer.restart_checks(now));
    }

    fn list_lan_peers(&self, core: &HostCore) -> Vec<HostId> {
        let is_behind_same_router = |address: &SocketAddr| match &self.discovery {
            Some(discovery) => discovery.is_behind_same_router(*address),
            None => {
                !address.ip().is_loopback()
                    && self.addresses.iter().any(|local| has_same_prefix(*local, *address))
            }
        };
        let (mut lan_peers, mut subnet_peers, mut routed_peer_count) = (vec![], vec![], 0);
        for (&id, state) in &self.peers {
            let address = core.get_reachable_address(id);
            if state.neighbor.peer.addresses.iter().any(is_behind_same_router)
                || address.is_some_and(|address| self.subnets.is_own_address(address))
            {
                lan_peers.push(id);
            } else if address.is_some_and(|address| self.subnets.contains_address(address)) {
                subnet_peers.push(id);
            } else {
                routed_peer_count += usize::from(address.is_some());
            }
        }
        if routed_peer_count >= MIN_ROUTED_PEER_COUNT {
            lan_peers.extend(subnet_peers);
        }
        lan_peers
    }

    fn create_session(&self, id: HostId) -> Option<IceSession> {
        let remote = (id, self.peers.get(&id)?.neighbor.peer.addresses.as_slice());
        Some(IceSession::new(&self.keys.get_key(id)?, (self.host, &self.addresses), remote))
    }

    /// Starts a session for an authentic check from a peer to which there is no UDP path.
    fn accept_session(&mut self, now: MonotonicTime, check: Check) -> Option<()> {
        let id = parse_sender(&check.message)?;
        (self.peers.get(&id))
            .filter(|peer| peer.outage_started_at.is_some() && peer.session.is_none())?;
        let session = self.create_session(id)?;
        let peer = self.peers.get_mut(&id)?;
        peer.session = Some(session);
        if !peer.handle_check(self.clock.to_instant(now).into_std(), check) {
            peer.session = None;
            return None;
        }
        peer.next_session_at = now + SESSION_LIFETIME;
        Some(())
    }

    /// Starts, continues or ends the checks with `id`. Returns the address that they nominated.
    fn run_checks(
        &mut self,
        now: MonotonicTime,
        id: HostId,
        is_tunneled: bool,
    ) -> Option<SocketAddr> {
        let peer = self.peers.get_mut(&id)?;
        if is_tunneled && now < peer.backoff_until {
            peer.session = None;
            self.timeout = self.timeout.min(peer.backoff_until);
            return None;
        }
        let has_expired = now >= peer.next_session_at;
        if peer.outage_started_at.is_none() && now >= peer.forced_until
            || has_expired && self.discovery.is_none()
        {
            peer.session = None;
            return None;
        }
        let new_session = has_expired.then(|| self.create_session(id));
        let peer = self.peers.get_mut(&id)?;
        if let Some(session) = new_session {
            (peer.session, peer.next_session_at) = (session, now + SESSION_LIFETIME);
        }
        self.timeout = self.timeout.min(peer.next_session_at);
        let session = peer.session.as_mut()?;
        let first_index = self.outgoing.len();
        let delay = session.run_checks(self.clock.to_instant(now).into_std(), &mut self.outgoing);
        if peer.uses_full_size_checks {
            for (destination, mut datagram) in self.outgoing.split_off(first_index) {
                // A session has few relay nodes, and only these checks end the tunnels to them.
                if self.check_budget.try_charge_check(now) || peer.neighbor.is_relay {
                    datagram.resize(MAX_DATAGRAM_BYTES, 0);
                    self.outgoing.push((destination, datagram));
                }
            }
        }
        self.timeout = self.timeout.min(now + delay);
        session.nominated_address
    }

    /// Opens or closes the tunnel to `id`, and returns where its link sends handshakes.
    fn select_path(
        &mut self,
        now: MonotonicTime,
        core: &HostCore,
        id: HostId,
        nominated_address: Option<SocketAddr>,
    ) -> PeerPath {
        let peer = &self.peers[&id];
        let may_connect = self.discovery.is_some() && peer.neighbor.is_relay && !self.is_relay;
        // A firewall may pass the checks and nothing else, so only a handshake ends a tunnel.
        if let Some(address) = nominated_address
            && let Some(verified_at) = core.get_verification_time(id, address)
            && now < verified_at + TUNNEL_DELAY
        {
            self.tunnels.close_tunnel(id);
            self.timeout = self.timeout.min(verified_at + TUNNEL_DELAY);
            return PeerPath::Selected(address);
        }
        match peer.outage_started_at.map(|started_at| started_at + TUNNEL_DELAY) {
            _ if !may_connect => {}
            None => self.tunnels.close_tunnel(id),
            Some(connect_at) if now < connect_at => self.timeout = self.timeout.min(connect_at),
            Some(_) => self.tunnels.maintain_tunnel(self.host, id, &peer.neighbor.peer.addresses),
        }
        let is_tunneled = peer.outage_started_at.is_some() && self.tunnels.is_open(id);
        if let Some(address) = nominated_address
            && (!is_tunneled || core.get_reachable_address(id).is_some())
        {
            if is_tunneled {
                self.timeout = self.timeout.min(now + VERIFICATION_POLL_INTERVAL);
            }
            PeerPath::Selected(address)
        } else if is_tunneled {
            PeerPath::Selected(encode_tunnel_address(id))
        } else if self.discovery.is_some() {
            PeerPath::Current
        } else {
            PeerPath::Listed
        }
    }
}

#[cfg(test)]
mod tests;
