//! The link to one peer: its addresses, keys and current connection, and when to handshake.

use std::net::SocketAddr;
use std::time::Duration;

use trackmesh_protocol::control::Peer;
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use crate::connection::Connection;
use crate::endpoint::Context;
use crate::key_store::KeyStore;
use crate::packet::{COUNTER_BITS, LinkId};
use crate::{DatagramError, PeerPath, TransportEvent, decode_tunnel_address};

/// Doubles after every four attempts.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(150);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A suspected peer may have lost its keys or its address, so handshakes start after this delay.
const SUSPECTED_HANDSHAKE_DELAY: Duration = Duration::from_millis(500);
/// The host with the greater ID waits twice as long, so normally only one end rekeys.
const REKEY_INTERVAL: Duration = Duration::from_secs(120);
/// If a responsive peer answers none of this many initiations, which take about 2 min, the keys are
/// discarded. A count, unlike an age, does not close every link after a clock step or a long pause.
const MAX_REKEY_ATTEMPTS: u32 = 128;
/// Beyond this count the peer could not expand truncated packet numbers.
const MAX_UNACKNOWLEDGED_PACKETS: i64 = 1 << (COUNTER_BITS - 2);

pub struct Link {
    host: HostId,
    addresses: Vec<SocketAddr>,
    pub path: PeerPath,
    /// When the selected address of `path` last answered a handshake.
    pub path_verified_at: Option<MonotonicTime>,
    pub keys: KeyStore,
    pub connection: Option<Connection>,
    fast_heartbeats: bool,
    reported_suspected: bool,
    /// The next initiation while the link is not established or is suspected.
    retry_at: MonotonicTime,
    rekey_at: MonotonicTime,
    attempt_count: u32,
    rekey_attempt_count: u32,
}

impl Link {
    pub fn new(
        now: MonotonicTime,
        host: HostId,
        link_index: usize,
        peer: &Peer,
        context: &mut Context,
    ) -> Self {
        Self {
            host,
            addresses: peer.addresses.clone(),
            path: PeerPath::Listed,
            path_verified_at: None,
            keys: KeyStore::new(host, link_index, peer, context),
            connection: None,
            fast_heartbeats: false,
            reported_suspected: false,
            retry_at: now,
            rekey_at: MonotonicTime::MAX,
            attempt_count: 0,
            rekey_attempt_count: 0,
        }
    }

    pub fn update_peer(
        &mut self,
        now: MonotonicTime,
        link_index: usize,
        peer: &Peer,
        context: &mut Context,
    ) {
        if peer.public_key != self.keys.public_key {
            self.keys = KeyStore::new(self.host, link_index, peer, context);
            self.close_connection(now, context);
        } else if peer.incarnation > self.keys.min_incarnation {
            self.keys.fence_before(peer.incarnation);
            self.close_connection(now, context);
        } else if peer.incarnation < self.keys.min_incarnation {
            return;
        } else if peer.addresses != self.addresses {
            self.schedule_handshake(now);
        }
        self.addresses.clone_from(&peer.addresses);
    }

    pub fn set_path(&mut self, now: MonotonicTime, path: PeerPath) {
        if path != self.path && matches!(path, PeerPath::Selected(_)) {
            self.schedule_handshake(now);
        }
        self.path_verified_at.take_if(|_| path != self.path);
        self.path = path;
    }

    pub fn set_fast_heartbeats(&mut self, enabled: bool) {
        self.fast_heartbeats = enabled;
        if let Some(connection) = &mut self.connection {
            connection.liveness.set_fast_heartbeats(enabled, connection.clock.get_min_round_trip());
        }
    }

    pub fn handle_response(
        &mut self,
        now: MonotonicTime,
        source: SocketAddr,
        link_id: LinkId,
        body: &[u8],
        context: &mut Context,
    ) -> Result<(), DatagramError> {
        self.keys.accept_response(now, link_id, body)?;
        if self.path == PeerPath::Selected(source) {
            self.path_verified_at = Some(now);
        }
        self.complete_handshake(now, source, link_id, context);
        self.update_address(now, source, context);
        Ok(())
    }

    pub fn handle_data(
        &mut self,
        now: MonotonicTime,
        source: SocketAddr,
        link_id: LinkId,
        truncated_number: u32,
        body: &[u8],
        context: &mut Context,
    ) -> Result<(), DatagramError> {
        let key = (self.keys.find_receive_key(now, link_id))
            .ok_or(DatagramError::UnknownLink { link_id: link_id.0 })?;
        let number = match &self.connection {
            Some(connection) if connection.identity == key.peer_hello.identity => {
                connection.expand_received_number(truncated_number)
            }
            _ => truncated_number.into(),
        };
        let plaintext = (key.decrypt_packet(number, body, &mut context.receive_block))
            .ok_or(DatagramError::AuthenticationFailed { host: self.host })?;
        if !key.confirmed {
            self.complete_handshake(now, source, link_id, context);
        }
        let connection = self.connection.as_mut().expect("a confirmed key has a connection");
        if connection.handle_plaintext(now, number, &plaintext, context)? {
            self.keys.set_receive_key(link_id);
            self.update_address(now, source, context);
        }
        self.report_suspicion(now, context);
        Ok(())
    }

    pub fn handle_timeout(&mut self, now: MonotonicTime, context: &mut Context) {
        self.keys.remove_expired(now);
        if let Some(connection) = &mut self.connection {
            connection.handle_timeout(now);
            self.rekey_attempt_count +=
                u32::from(now >= self.rekey_at && !connection.liveness.is_suspected());
            let sent = &connection.sent;
            if sent.next_number - sent.acknowledged_number > MAX_UNACKNOWLEDGED_PACKETS
                || self.rekey_attempt_count > MAX_REKEY_ATTEMPTS
            {
                self.keys.reset_identity(context);
                self.close_connection(now, context);
            }
            self.report_suspicion(now, context);
        }
        if now >= self.retry_at.min(self.rekey_at) {
            self.send_initiation(now, context);
        }
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        let timeout = self.retry_at.min(self.rekey_at);
        (self.connection.as_ref())
            .map_or(timeout, |connection| timeout.min(connection.liveness.poll_timeout()))
    }

    /// Returns the UDP address of the connection, if the director does not list it.
    pub fn find_learned_address(&self) -> Option<SocketAddr> {
        Some(self.connection.as_ref()?.address).filter(|address| {
            !self.addresses.contains(address) && decode_tunnel_address(*address).is_none()
        })
    }

    fn list_handshake_destinations(&self) -> Vec<SocketAddr> {
        match self.path {
            PeerPath::Listed => [self.find_learned_address().as_slice(), &self.addresses].concat(),
            PeerPath::Current => {
                self.connection.iter().map(|connection| connection.address).collect()
            }
            PeerPath::Selected(address) => vec![address],
        }
    }

    fn send_initiation(&mut self, now: MonotonicTime, context: &mut Context) {
        let backoff_factor = 2_u32.saturating_pow(self.attempt_count / 4);
        self.retry_at = now + MAX_RETRY_INTERVAL.min(MIN_RETRY_INTERVAL * backoff_factor);
        self.rekey_at = self.rekey_at.max(self.retry_at);
        self.attempt_count = self.attempt_count.saturating_add(1);
        let destinations = self.list_handshake_destinations();
        if destinations.is_empty() {
            return;
        }
        let datagram = self.keys.create_initiation(now, context);
        for address in destinations {
            context.enqueue_handshake(address, datagram.clone());
        }
    }

    fn complete_handshake(
        &mut self,
        now: MonotonicTime,
        source: SocketAddr,
        link_id: LinkId,
        context: &mut Context,
    ) {
        let (identity, mut clock) = self.keys.confirm_key(now, link_id);
        context.counters.completed_handshakes += 1;
        match &mut self.connection {
            Some(connection) if connection.identity == identity => {
                connection.requests_feedback = true
            }
            previous => {
                if let Some(previous) = previous {
                    context.record_closed_connection(self.host, previous);
                }
                if let Some(&round_trip) = context.closed_round_trips.get(&self.host) {
                    clock.inherit_round_trip(now, round_trip);
                }
                self.connection = Some(Connection::new(now, self.host, identity, source, clock));
                self.set_fast_heartbeats(self.fast_heartbeats);
                let (peer, incarnation) = (self.host, identity.incarnation);
                context.events.push_back(TransportEvent::LinkEstablished { peer, incarnation });
            }
        }
        self.rekey_attempt_count = 0;
        self.rekey_at = now + REKEY_INTERVAL * if context.config.host < self.host { 1 } else { 2 };
        self.report_suspicion(now, context);
        self.reset_retry_timer(now);
    }

    fn close_connection(&mut self, now: MonotonicTime, context: &mut Context) {
        if let Some(connection) = self.connection.take() {
            context.record_closed_connection(self.host, &connection);
            self.report_suspicion(now, context);
        }
        self.schedule_handshake(now);
    }

    fn update_address(&mut self, now: MonotonicTime, source: SocketAddr, context: &mut Context) {
        if let Some(connection) = &mut self.connection
            && connection.try_change_address(now, source)
        {
            context.counters.address_changes += 1;
        }
    }

    /// Emits an event if the suspicion has changed. A closed connection counts as suspected.
    fn report_suspicion(&mut self, now: MonotonicTime, context: &mut Context) {
        let suspected =
            (self.connection.as_ref()).is_none_or(|connection| connection.liveness.is_suspected());
        if suspected == self.reported_suspected {
            return;
        }
        self.reported_suspected = suspected;
        context.counters.suspicions += u64::from(suspected);
        let create_event =
            if suspected { TransportEvent::PeerSuspected } else { TransportEvent::PeerRecovered };
        context.events.push_back(create_event(self.host));
        self.reset_retry_timer(now);
    }

    fn reset_retry_timer(&mut self, now: MonotonicTime) {
        let delay = if self.reported_suspected { SUSPECTED_HANDSHAKE_DELAY } else { Duration::MAX };
        self.schedule_handshake(now + delay);
    }

    fn schedule_handshake(&mut self, time: MonotonicTime) {
        self.retry_at = time;
        self.attempt_count = 0;
    }
}
