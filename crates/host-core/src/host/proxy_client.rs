//! Decides when this host reaches the directors through a peer, and tells peers when they should.
//!
//! A host opens a proxied connection while its direct one is unresponsive, and when a peer has an
//! update that the direct one withholds. See `journal/control-proxy.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trackmesh_protocol::control::{Hello, HelloIntent, Rejection};
use trackmesh_protocol::ids::{HostId, Incarnation, TrackId};
use trackmesh_protocol::manifest::{HostRole, Manifest, Subscription};
use trackmesh_protocol::proxy::{Envelope, ProxyKeys};
use trackmesh_protocol::time::MonotonicTime;

use super::member::{Member, Outputs};
use crate::control::ProxiedConnection;
use crate::message::ProxyMessage;

/// Replicas apply an update within this time of each other, unless one has failed.
const MAX_UPDATE_SKEW: Duration = Duration::from_millis(100);
/// A host that loses its replica connects to the next one within this time.
const SOLICITATION_DELAY: Duration = Duration::from_millis(250);
/// Also the time that a new proxied connection gets to deliver an announced update.
const SOLICITATION_INTERVAL: Duration = Duration::from_secs(1);
/// Outlasts a replica that answers pings although it has lost its leader.
const PROXY_RETENTION: Duration = Duration::from_secs(3);
/// A publisher pings this often while it lacks the route of a new subscription. No peer announces that
/// update, which a staged subscription gets long after its manifest.
const ROUTE_PING_INTERVAL: Duration = Duration::from_millis(150);
/// A subscription that lacks a route for longer is probably shed.
const ROUTE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The hosts that announce an update to one peer. At least one must use another replica, and after
/// a rolling restart of three replicas, one of them has two thirds of the hosts.
const ANNOUNCER_COUNT: usize = 16;

/// An update that `peer` has applied and this host lacks.
struct Announcement {
    peer: HostId,
    revision: u64,
    /// When this host turns to `peer` for it.
    due_at: MonotonicTime,
    /// Whether it waits for another proxy, and is obsolete once that answers.
    is_fallback: bool,
}

pub(super) struct ProxyClient {
    /// Its intent is replaced for each connection.
    hello: Hello,
    pub keys: ProxyKeys,
    /// Has arrived through a peer. `HostCore` handles it.
    pub rejection: Option<Rejection>,
    next_sequence: u64,
    announcement: Option<Announcement>,
    next_solicitation_at: MonotonicTime,
    /// When the direct connection was last unresponsive or late.
    needed_at: MonotonicTime,
    /// Whether the proxied connection only stands in for a direct one that was not established.
    awaits_reconnection: bool,
    /// The new subscriptions to this host's tracks that are in none of its routes, each with the time
    /// until which a route is expected.
    awaited_routes: Vec<(TrackId, HostId, MonotonicTime)>,
    /// The greatest revision that was announced to each peer.
    announced_revisions: BTreeMap<HostId, u64>,
}

impl ProxyClient {
    pub fn new(now: MonotonicTime, hello: Hello, host: HostId, incarnation: Incarnation) -> Self {
        Self {
            keys: ProxyKeys::derive(hello.key_proof.compute_hash(), host, incarnation),
            hello,
            rejection: None,
            next_sequence: 0,
            announcement: None,
            next_solicitation_at: now + SOLICITATION_DELAY,
            needed_at: now,
            awaits_reconnection: false,
            awaited_routes: Vec::new(),
            announced_revisions: BTreeMap::new(),
        }
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        let deadline = self.announcement.iter().map(|missing| missing.due_at);
        deadline.fold(self.next_solicitation_at, MonotonicTime::min)
    }
}

impl Member {
    /// `peer` reaches a director and has applied `revision`.
    pub fn handle_proxy_offer(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        peer: HostId,
        revision: u64,
    ) {
        let paths = &outputs.director;
        if paths.proxied.is_none() && !paths.direct.is_responsive(now) {
            return self.open_proxied_connection(outputs, now, peer);
        }
        let applied_revision = self.get_revision();
        let announcement = &mut self.proxy_client.announcement;
        announcement.take_if(|earlier| Some(earlier.revision) <= applied_revision);
        if Some(revision) > applied_revision {
            let due_at = now + MAX_UPDATE_SKEW;
            announcement.get_or_insert(Announcement { peer, revision, due_at, is_fallback: false });
        }
    }

    pub fn handle_own_envelope(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        envelope: &Envelope,
    ) {
        if let Some(rejection) = self.proxy_client.keys.rejections.open_envelope(envelope) {
            self.proxy_client.rejection = Some(rejection);
        } else if let Some(proxied) = &mut outputs.director.proxied {
            proxied.handle_envelope(now, &self.proxy_client.keys, envelope);
        }
        while let Some(proxied) = &mut outputs.director.proxied
            && let Some(message) = proxied.poll_message()
        {
            proxied.connection.handle_message(now, &message);
            if self.handle_director_message(outputs, now, message).is_err() {
                outputs.events.counters.malformed_messages += 1;
                outputs.director.proxied = None;
            }
        }
    }

    /// Passes the queued messages of the proxied connection to its link.
    pub fn flush_proxied_connection(&mut self, outputs: &mut Outputs, now: MonotonicTime) {
        while let Some(proxied) = &mut outputs.director.proxied
            && let ProxyClient { keys, next_sequence, .. } = &mut self.proxy_client
            && let Some(envelope) = proxied.poll_envelope(keys, *next_sequence)
        {
            *next_sequence += 1;
            let proxy = proxied.proxy;
            let (mut links, ..) = self.split_media_path(outputs, now);
            links.send_proxy_message(proxy, &ProxyMessage::Request { hop_count: 1, envelope });
        }
    }

    /// Records the subscriptions to this host's tracks that the applied manifest has added.
    pub fn record_new_subscriptions(&mut self, now: MonotonicTime) {
        let Manifest { version, tracks, .. } = &*self.manifest;
        for (id, track) in tracks.iter().filter(|(_, track)| track.publisher == self.host) {
            let added = track.subscriptions.iter().filter(|(_, it)| it.since_version == *version);
            let awaited = added.map(|(host, _)| (*id, *host, now + ROUTE_TIMEOUT));
            self.proxy_client.awaited_routes.extend(awaited);
        }
    }

    fn ping_while_awaiting_routes(&mut self, outputs: &mut Outputs, now: MonotonicTime) {
        let awaited_routes = &mut self.proxy_client.awaited_routes;
        if awaited_routes.is_empty() {
            return;
        }
        let routes = self.publisher.list_routes();
        awaited_routes.retain(|&(track, host, expires_at)| {
            let mut routes = routes.iter().filter(|route| route.stream.track == track);
            now < expires_at && routes.all(|route| route.find_index(host).is_none())
        });
        if !awaited_routes.is_empty() {
            outputs.director.direct.schedule_ping(now + ROUTE_PING_INTERVAL);
        }
    }

    /// Opens, closes or solicits the proxied connection. Call it on every timeout.
    pub fn update_proxied_connection(&mut self, outputs: &mut Outputs, now: MonotonicTime) {
        self.ping_while_awaiting_routes(outputs, now);
        let applied_revision = self.get_revision();
        let (client, paths) = (&mut self.proxy_client, &mut outputs.director);
        let is_answered = paths.proxied.as_ref().is_some_and(|it| it.connection.is_established());
        client.announcement.take_if(|next| next.is_fallback && is_answered);
        let late = (client.announcement.take_if(|next| now >= next.due_at))
            .filter(|announcement| Some(announcement.revision) > applied_revision);
        let is_direct = paths.direct.is_responsive(now);
        if !is_direct || late.is_some() {
            client.needed_at = now;
        }
        client.awaits_reconnection &= !(is_direct && late.is_some());
        paths.proxied.take_if(|proxied| {
            let link = self.endpoint.get_link_status(proxied.proxy);
            proxied.connection.handle_timeout(now)
                || link.is_none_or(|link| link.suspected)
                || now - client.needed_at >= PROXY_RETENTION
                // After a director outage, the first host that connects is the proxy of all its peers.
                || client.awaits_reconnection && is_direct && paths.direct.has_round_trip()
        });
        if is_direct || paths.proxied.is_some() {
            client.next_solicitation_at = now + SOLICITATION_DELAY;
        }
        let opening =
            paths.proxied.as_ref().filter(|it| now - it.opened_at < SOLICITATION_INTERVAL);
        if let Some(announcement) = late {
            let Some(opening) = opening else {
                return self.open_proxied_connection(outputs, now, announcement.peer);
            };
            // A proxy notices the loss of its own replica only after a ping.
            if !is_answered && opening.proxy != announcement.peer {
                let due_at = opening.opened_at + SOLICITATION_INTERVAL;
                client.announcement =
                    Some(Announcement { due_at, is_fallback: true, ..announcement });
            }
        } else if now >= client.next_solicitation_at {
            client.next_solicitation_at = now + SOLICITATION_INTERVAL;
            let peers = Vec::from_iter(self.peers.keys().copied());
            self.send_to_reachable_peers(outputs, now, peers, &ProxyMessage::Solicitation);
        }
    }

    pub fn open_proxied_connection(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        peer: HostId,
    ) {
        let Some(checkpoint) = self.checkpoint else { return };
        let client = &mut self.proxy_client;
        client.awaits_reconnection = !outputs.director.direct.is_established();
        let hello = Hello { intent: HelloIntent::Resume(checkpoint), ..client.hello.clone() };
        outputs.director.proxied =
            Some(ProxiedConnection::open(now, peer, hello, client.next_sequence));
        outputs.events.counters.proxied_connections += 1;
        self.flush_proxied_connection(outputs, now);
    }

    /// Tells the hosts for which `is_concerned` holds that they must soon have `revision`.
    pub fn announce_revision(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        revision: u64,
        is_concerned: impl Fn(HostId) -> bool,
    ) {
        let announced_revisions = &mut self.proxy_client.announced_revisions;
        announced_revisions.retain(|peer, _| self.peers.contains_key(peer));
        // Relay nodes are the only peers of a private host.
        let is_relay_node =
            self.manifest.hosts.get(&self.host).is_some_and(|host| host.role == HostRole::Relay);
        let recipients = (self.peers.range(self.host..))
            .chain(self.peers.range(..self.host))
            .map(|(peer, _)| *peer)
            .take(if is_relay_node { usize::MAX } else { ANNOUNCER_COUNT })
            .filter(|peer| is_concerned(*peer))
            .filter(|peer| announced_revisions.insert(*peer, revision) < Some(revision))
            .collect();
        self.send_to_reachable_peers(outputs, now, recipients, &ProxyMessage::Offer { revision });
    }

    fn send_to_reachable_peers(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        peers: Vec<HostId>,
        message: &ProxyMessage,
    ) {
        let (mut links, ..) = self.split_media_path(outputs, now);
        for peer in peers {
            if links.is_reachable(peer) {
                links.send_proxy_message(peer, message);
            }
        }
    }
}

/// Returns the hosts that must change what they send or deliver because `current` has replaced `previous`.
pub(super) fn find_concerned_hosts(previous: &Manifest, current: &Manifest) -> BTreeSet<HostId> {
    if previous.breaks != current.breaks
        || previous.hosts.keys().any(|host| !current.hosts.contains_key(host))
    {
        return current.hosts.keys().copied().collect();
    }
    let no_subscriptions = BTreeMap::new();
    let added = current.tracks.iter().filter(|(id, _)| !previous.tracks.contains_key(id));
    let mut hosts = BTreeSet::new();
    for (id, track) in previous.tracks.iter().chain(added) {
        let [old, new] = [previous, current].map(|manifest| {
            manifest.tracks.get(id).map_or(&no_subscriptions, |track| &track.subscriptions)
        });
        let get_state = |it: &Subscription| (it.bus, it.standby);
        let is_changed =
            |host: &&HostId| old.get(host).map(get_state) != new.get(host).map(get_state);
        let changed = old.keys().chain(new.keys()).filter(is_changed);
        hosts.extend(changed.flat_map(|host| [*host, track.publisher]));
    }
    hosts
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn a_change_of_the_bus_or_of_standby_concerns_both_ends() {
        let apply_change = |manifest: &Manifest, operations: Value| {
            manifest
                .apply_operations(&serde_json::from_value::<Vec<_>>(operations).unwrap())
                .unwrap()
        };
        let subscription = json!({"op": "subscribe", "host": "b", "track": "a/voice"});
        let operations = json!([
            {"op": "add_host", "host": "a"},
            {"op": "add_host", "host": "b"},
            {"op": "add_track", "track": "a/voice", "kind": "audio", "bitrate_bps": 64000},
            subscription,
        ]);
        let previous = apply_change(&Manifest::default(), operations);
        for (field, value, expected_count) in
            [("bus", json!("monitor"), 2), ("standby", json!(true), 2), ("priority", json!(1), 0)]
        {
            let mut operation = subscription.clone();
            operation[field] = value;
            let current = apply_change(&previous, json!([operation]));
            assert_eq!(find_concerned_hosts(&previous, &current).len(), expected_count, "{field}");
        }
    }
}
