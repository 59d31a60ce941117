//! Passes a renewal from the directors to a publisher that was cut off, through any of its peers.
//!
//! Its subscribers have fenced its incarnation, so its tracks would otherwise wait for a director.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::control::DirectorMessage;
use trackmesh_protocol::edit::Edit;
use trackmesh_protocol::ids::{HostId, TrackId};
use trackmesh_protocol::off_air::HidingEnds;
use trackmesh_protocol::proxy::{Envelope, Renewal};
use trackmesh_protocol::time::MonotonicTime;

use super::member::{Member, Outputs};
use crate::message::ProxyMessage;

/// Of the peers that answer one solicitation, only the first is asked.
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Renewals {
    /// The latest renewal of each host of the manifest, which only that host can read.
    pub by_peer: BTreeMap<HostId, Envelope>,
    requested_at: Option<MonotonicTime>,
    /// The revision of the latest renewal that this host has applied.
    pub applied_revision: Option<u64>,
    /// The same for a renewal of which only the routes apply.
    routes_revision: Option<u64>,
    /// The applied renewal's edits of the tracks that this host's manifest does not have yet.
    pub deferred_edits: Vec<Edit>,
    /// The latest `Renewal::off_air`.
    off_air: (u64, BTreeMap<TrackId, HidingEnds>),
}

impl Member {
    pub fn offer_renewal(&mut self, outputs: &mut Outputs, now: MonotonicTime, peer: HostId) {
        if let Some(envelope) = self.renewals.by_peer.get(&peer) {
            let offer = ProxyMessage::RenewalOffer { revision: envelope.sequence };
            self.split_media_path(outputs, now).0.send_proxy_message(peer, &offer);
        }
    }

    pub fn request_renewal(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        peer: HostId,
        revision: u64,
    ) {
        if self.lacks_edits(revision)
            && Some(revision) > self.renewals.routes_revision
            && self.renewals.requested_at.is_none_or(|time| now - time >= REQUEST_INTERVAL)
        {
            self.renewals.requested_at = Some(now);
            let (mut links, ..) = self.split_media_path(outputs, now);
            links.send_proxy_message(peer, &ProxyMessage::RenewalRequest);
        }
    }

    pub fn send_renewal(&mut self, outputs: &mut Outputs, now: MonotonicTime, peer: HostId) {
        if let Some(envelope) = self.renewals.by_peer.get(&peer) {
            let message = ProxyMessage::Renewal(envelope.clone());
            self.split_media_path(outputs, now).0.send_proxy_message(peer, &message);
        }
    }

    /// A renewal's routes can have subscribers whose bus this host's manifest lacks.
    pub fn apply_renewed_hiding(&mut self, now: MonotonicTime) {
        let (version, tracks) = &self.renewals.off_air;
        if *version >= self.manifest.version {
            let learned_at = self.estimate_director_time(now, Default::default());
            let earlier = self.relay.delivery.off_air.clone();
            self.relay.delivery.off_air.tracks.extend(tracks.clone());
            self.relay.delivery.off_air.merge_copy(&earlier, learned_at);
        }
    }

    /// Continues on the current routes, unless the renewal has newer ones. Without a snapshot the
    /// checkpoint stays, so a director sends all else later.
    pub fn apply_renewal(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        envelope: &Envelope,
    ) {
        let renewal = self.proxy_client.keys.renewals.open_envelope::<Renewal>(envelope);
        let Some(renewal) = renewal.filter(|_| self.lacks_edits(envelope.sequence)) else { return };
        // After a rollback, the ledger must stay as it is until the host joins the next epoch.
        if !self.checkpoint.is_some_and(|checkpoint| renewal.follows_checkpoint(&checkpoint)) {
            return;
        }
        if let Some(snapshot) = renewal.snapshot {
            let message = DirectorMessage::Snapshot(snapshot);
            if self.handle_director_message(outputs, now, message).is_err() {
                outputs.events.counters.malformed_messages += 1;
            }
            return;
        }
        for (host, public_key) in renewal.public_keys {
            self.relay.delivery.keyring.insert_joined_host(host, public_key);
        }
        for (host, peer) in &renewal.peers {
            let known = self.peers.get(host).map(|it| it.incarnation);
            if self.manifest.hosts.contains_key(host) && known < Some(peer.incarnation) {
                self.upsert_peer(now, *host, peer);
            }
        }
        if renewal.off_air.0 > self.renewals.off_air.0 {
            self.renewals.off_air = renewal.off_air;
            self.apply_renewed_hiding(now);
        }
        if !renewal.is_renewed {
            if Some(envelope.sequence) > self.renewals.routes_revision {
                self.renewals.routes_revision = Some(envelope.sequence);
                self.publisher.apply_routes(now, &renewal.routes, |_| false);
            }
            return;
        }
        // A track that was removed meanwhile would continue without its edits.
        let mut tracks = self.manifest.tracks.keys().filter(|id| self.publisher.has_track(**id));
        if tracks.any(|id| !renewal.tracks.contains(id)) {
            return;
        }
        self.renewals.applied_revision = Some(envelope.sequence);
        let routes = self.publisher.list_routes();
        let (deferred_edits, edits): (Vec<Edit>, _) = renewal.edits.iter().partition(|edit| {
            !self.publisher.has_track(edit.track) && renewal.tracks.contains(&edit.track)
        });
        self.replace_edits(outputs, now, renewal.ended_incarnation, &edits);
        self.renewals.deferred_edits = deferred_edits;
        self.publisher.apply_routes(now, &routes, |_| false);
        self.publisher.apply_routes(now, &renewal.routes, |_| false);
    }
}
