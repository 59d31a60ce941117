//! One run of ICE connectivity checks with one peer.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use is::stun::{StunMessage, StunPacket};
use is::{Candidate, IceAgent, IceAgentEvent, IceCreds, Protocol};
use itertools::Itertools;
use ring::hmac;
use trackmesh_protocol::ids::HostId;
use trackmesh_support::stun::Sha1Hmac;

use super::addresses::is_site_local;
use super::site::select_peer_addresses;

/// A session without a result is replaced after this time.
pub const SESSION_LIFETIME: Duration = Duration::from_secs(10);
/// The time between the checks of successive candidates.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
const INITIAL_RETRY_INTERVAL: Duration = Duration::from_millis(50);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Enough that no candidate pair fails within `SESSION_LIFETIME`.
const MAX_RETRY_COUNT: usize = 12;
/// Bounds the candidates that checks from unlisted addresses create.
const MAX_SOURCE_COUNT: u64 = 16;
/// One LAN can have several public addresses, so a peer that seems to be at another site gets
/// checks at its private addresses after this long without a nomination.
const PRIVATE_CHECK_DELAY: Duration = Duration::from_secs(1);
const STUN_HEADER_BYTES: usize = 20;
const USERNAME_PREFIX: &str = "host";

pub struct IceSession {
    agent: IceAgent,
    /// One for each address family, because one socket serves all of this host's addresses.
    local_candidates: Vec<SocketAddr>,
    /// The private addresses that wait for `PRIVATE_CHECK_DELAY`.
    deferred_addresses: Vec<SocketAddr>,
    started_at: Option<Instant>,
    /// `None` if the agent has input to process.
    timeout: Option<Instant>,
    pub nominated_address: Option<SocketAddr>,
}

/// Returns the host that a connectivity check names as its sender.
pub fn parse_sender(message: &StunMessage) -> Option<HostId> {
    let (_, sender) = message.split_username().filter(|_| message.is_binding_request())?;
    sender.strip_prefix(USERNAME_PREFIX)?.parse().ok().map(HostId)
}

/// Returns `datagram` without the padding that follows the STUN message in a full-size check.
pub fn strip_padding(datagram: &[u8]) -> Option<&[u8]> {
    let &[_, _, high, low, ..] = datagram else { return None };
    datagram.get(..STUN_HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])))
}

fn derive_credentials(key: &hmac::Key, host: HostId) -> IceCreds {
    let ufrag = format!("{USERNAME_PREFIX}{}", host.0);
    let pass = hex::encode(hmac::sign(key, format!("ice password {ufrag}").as_bytes()));
    IceCreds { ufrag, pass }
}

/// The candidate's type sets its priority: a shared LAN or IPv6 before a path through NAT.
fn create_remote_candidate(address: SocketAddr) -> Option<Candidate> {
    if address.is_ipv6() || is_site_local(address) {
        Candidate::host(address, Protocol::Udp).ok()
    } else {
        Candidate::server_reflexive(address, address, Protocol::Udp).ok()
    }
}

impl IceSession {
    pub fn new(
        key: &hmac::Key,
        (host, local_addresses): (HostId, &[SocketAddr]),
        (peer, peer_addresses): (HostId, &[SocketAddr]),
    ) -> Self {
        let mut agent = IceAgent::with_hmac(derive_credentials(key, host), &Sha1Hmac);
        agent.set_remote_credentials(derive_credentials(key, peer));
        agent.set_controlling(host < peer);
        agent.set_timing_advance(CHECK_INTERVAL);
        agent.set_initial_stun_rto(INITIAL_RETRY_INTERVAL);
        agent.set_max_stun_rto(MAX_RETRY_INTERVAL);
        agent.set_max_stun_retransmits(MAX_RETRY_COUNT);
        let local_candidates = (local_addresses.iter())
            .filter_map(|address| Candidate::host(*address, Protocol::Udp).ok())
            .unique_by(|candidate| candidate.addr().is_ipv4())
            .filter_map(|candidate| agent.add_local_candidate(candidate).map(Candidate::addr))
            .collect();
        let selected_addresses = select_peer_addresses(local_addresses, peer_addresses);
        let mut deferred_addresses = peer_addresses.to_vec();
        deferred_addresses.retain(|address| !selected_addresses.contains(address));
        let mut session = Self {
            agent,
            local_candidates,
            deferred_addresses,
            started_at: None,
            timeout: None,
            nominated_address: None,
        };
        session.add_remote_candidates(selected_addresses);
        session
    }

    fn add_remote_candidates(&mut self, addresses: Vec<SocketAddr>) {
        for candidate in addresses.into_iter().filter_map(create_remote_candidate) {
            self.agent.add_remote_candidate(candidate);
        }
        self.timeout = None;
    }

    /// Returns false unless `message` belongs to this session and is authentic.
    pub fn handle_message(
        &mut self,
        now: Instant,
        source: SocketAddr,
        message: StunMessage,
    ) -> bool {
        let mut candidates = self.local_candidates.iter().copied();
        let Some(destination) = candidates.find(|local| local.is_ipv4() == source.is_ipv4()) else {
            return false;
        };
        let packet = StunPacket { proto: Protocol::Udp, source, destination, message };
        let is_accepted = self.agent.stats().discovered_recv_count < MAX_SOURCE_COUNT
            && self.agent.handle_packet(now, packet);
        self.timeout.take_if(|_| is_accepted);
        is_accepted
    }

    /// Appends the messages to send to `outgoing`, and returns the time until the next call.
    pub fn run_checks(
        &mut self,
        now: Instant,
        outgoing: &mut Vec<(SocketAddr, Vec<u8>)>,
    ) -> Duration {
        if let Some(timeout) = self.timeout.filter(|timeout| *timeout > now) {
            return timeout - now;
        }
        let private_check_at = *self.started_at.get_or_insert(now) + PRIVATE_CHECK_DELAY;
        if now >= private_check_at && self.nominated_address.is_none() {
            let addresses = std::mem::take(&mut self.deferred_addresses);
            self.add_remote_candidates(addresses);
        }
        self.agent.handle_timeout(now);
        while let Some(transmit) = self.agent.poll_transmit() {
            outgoing.push((transmit.destination, transmit.contents.to_vec()));
        }
        while let Some(event) = self.agent.poll_event() {
            if let IceAgentEvent::NominatedSend { destination, .. } = event {
                self.nominated_address = Some(destination);
            }
        }
        self.timeout = self.agent.poll_timeout().map(|timeout| match now < private_check_at {
            true => timeout.min(private_check_at),
            false => timeout,
        });
        self.timeout.map_or(CHECK_INTERVAL, |timeout| timeout - now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_private_address_of_a_peer_at_another_site_is_checked_only_if_the_public_one_fails() {
        let [local_addresses, peer_addresses] =
            [["192.168.1.2:7400", "203.0.113.1:7400"], ["192.168.1.50:7400", "198.51.100.1:7400"]]
                .map(|texts| texts.map(|text| text.parse::<SocketAddr>().unwrap()));
        let key = hmac::Key::new(hmac::HMAC_SHA256, b"shared");
        let mut session =
            IceSession::new(&key, (HostId(0), &local_addresses), (HostId(1), &peer_addresses));
        // The session has no socket, so the checks only accumulate in `outgoing`.
        let (start, mut outgoing) = (Instant::now(), Vec::new());
        for index in 0..100 {
            session.run_checks(start + index * CHECK_INTERVAL, &mut outgoing);
        }
        let destinations = outgoing.iter().map(|(address, _)| *address).collect_vec();
        assert!(destinations.contains(&peer_addresses[1]));
        assert!(!destinations.contains(&peer_addresses[0]), "a check goes to the host's own LAN");
        for index in 100..120 {
            session.run_checks(start + index * CHECK_INTERVAL, &mut outgoing);
        }
        assert!(outgoing.iter().any(|(address, _)| *address == peer_addresses[0]));
    }
}
