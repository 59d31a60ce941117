//! Applies the director's snapshots and updates, in order and never backwards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trackmesh_protocol::control::{
    Checkpoint, CheckpointProof, ClockReading, DirectorMessage, EditQuery, FenceConfirmation,
    HostReport, HostSnapshot, Peer, SessionUpdate,
};
use trackmesh_protocol::edit::Edit;
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::limits::MAX_RENDITIONS_PER_TRACK;
use trackmesh_protocol::manifest::{Manifest, Track};
use trackmesh_protocol::route::{Route, estimate_wire_bitrate_bps};
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use super::member::{Member, Outputs};
use super::proxy_client::find_concerned_hosts;
use crate::event::{HostEvent, TraceEvent};

/// Routes that follow their manifest by more than this cause a ping. Its pong shows that the
/// replica is alive while it waits for the planner, and makes TCP retransmit a lost update.
const ROUTE_PING_DELAY: Duration = Duration::from_millis(50);

/// A confirmation lists a timestamp of up to this age with its publisher, and combines older ones.
const RECENT_TIMESTAMP_AGE_US: u64 = 15_000_000;

/// A message contradicts the applied state. The host keeps that state and tries another replica.
pub(super) struct InconsistentMessage;

impl Member {
    pub fn handle_director_message(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        message: DirectorMessage,
    ) -> Result<(), InconsistentMessage> {
        let applied_revision = self.get_revision();
        match message {
            DirectorMessage::Welcome { .. } => self.request_address_report(now),
            DirectorMessage::Snapshot(snapshot) if Some(snapshot.revision) > applied_revision => {
                self.validate_snapshot(&snapshot)?;
                self.apply_snapshot(outputs, now, &snapshot);
                self.record_checkpoint(
                    outputs,
                    snapshot.revision,
                    snapshot.timestamp,
                    snapshot.proof,
                );
            }
            DirectorMessage::Update { revision, timestamp, update, proof }
                if applied_revision.is_some_and(|applied| applied < revision) =>
            {
                self.apply_update(outputs, now, (revision, timestamp), update)?;
                self.record_checkpoint(outputs, revision, timestamp, proof);
            }
            DirectorMessage::Pong { sent_at, timestamp, signature } => {
                self.clock.record_exchange(now, sent_at, timestamp);
                if let Some(Checkpoint { clock_reading, .. }) = &mut self.checkpoint {
                    *clock_reading = ClockReading { timestamp, signature }.max(*clock_reading);
                }
            }
            // The driver chooses the replica.
            DirectorMessage::Replicas(_) => {}
            DirectorMessage::ReportRequested => self.reporter.request_report(now),
            DirectorMessage::EditQueries(queries) => self.answer_queries(outputs, now, &queries),
            DirectorMessage::HeldPictureEdits(edits) => {
                let delivery = &mut self.relay.delivery;
                delivery.edit_logs.set_held_picture_edits(edits, self.clock.get_timestamp(now));
                // Frames may have returned since the query.
                delivery.prune_held_picture_edits();
            }
            DirectorMessage::Proxied(envelope) => self.route_chunk(outputs, now, 0, envelope),
            DirectorMessage::EarlierTimestamp(timestamp) => {
                self.publisher.record_earlier_timestamp(timestamp, Duration::ZERO);
                self.restart_survey.iter_mut().for_each(|survey| survey.is_confirmed = true);
                self.finish_restart_survey(outputs, now);
            }
            DirectorMessage::Renewal(envelope) => {
                self.renewals.by_peer.insert(envelope.host, envelope);
                self.renewals.by_peer.retain(|host, _| self.manifest.hosts.contains_key(host));
            }
            // State that this host has already passed, and messages that `HostCore` handles.
            DirectorMessage::Snapshot(_)
            | DirectorMessage::Update { .. }
            | DirectorMessage::IncidentsSaved { .. }
            | DirectorMessage::Rejected(_) => {}
        }
        Ok(())
    }

    /// The directors' clock has reached `lower_bound`. This host's stands still after a pause.
    pub fn estimate_director_time(
        &self,
        now: MonotonicTime,
        lower_bound: SessionTimestamp,
    ) -> SessionTimestamp {
        let lead_us = self.clock.get_lead_us(now).max(0).cast_unsigned();
        SessionTimestamp(self.clock.get_timestamp(now).0.saturating_sub(lead_us)).max(lower_bound)
    }

    fn answer_queries(&mut self, outputs: &mut Outputs, now: MonotonicTime, queries: &[EditQuery]) {
        let observations = (queries.iter())
            .map(|query| query.create_observation(self.relay.delivery.infer_verdict(&query.edit)));
        outputs.director.send_report(HostReport::EditsObserved(observations.collect()));
        for EditQuery { revision, edit } in queries {
            // The publisher may not answer because it has not received the edit.
            let publisher = self.manifest.tracks.get(&edit.track).map(|track| track.publisher);
            self.announce_revision(outputs, now, *revision, |peer| Some(peer) == publisher);
        }
    }

    fn record_checkpoint(
        &mut self,
        outputs: &mut Outputs,
        revision: u64,
        timestamp: SessionTimestamp,
        proof: CheckpointProof,
    ) {
        self.checkpoint = Some(Checkpoint {
            incarnation: self.incarnation,
            revision,
            manifest_version: self.manifest.version,
            timestamp,
            proof,
            ..self.checkpoint.unwrap_or_default()
        });
        if std::mem::take(&mut self.has_unreported_fence) {
            self.report_fences(outputs);
        }
    }

    pub fn report_fences(&mut self, outputs: &mut Outputs) {
        if let Some(Checkpoint { revision, timestamp, .. }) = self.checkpoint
            && self.relay.delivery.has_fences()
        {
            let cutoff = SessionTimestamp(timestamp.0.saturating_sub(RECENT_TIMESTAMP_AGE_US));
            let (recent_publishers, others): (BTreeMap<_, _>, _) = self
                .relay
                .delivery
                .list_fenced_timestamps()
                .partition(|(_, newest)| *newest >= cutoff);
            let confirmation = FenceConfirmation {
                revision,
                delivered_through: others.into_values().max(),
                recent_publishers,
                sent_through: Some((self.first_incarnation, self.ended_sent_through)),
            };
            outputs.director.send_report(HostReport::FencesApplied(confirmation));
        }
    }

    /// A relay that has not learned of the end of `incarnation` may still forward its frames.
    fn fence_incarnation(&mut self, host: HostId, incarnation: Incarnation) {
        self.has_unreported_fence |= self.relay.delivery.fence_incarnation(host, incarnation);
    }

    fn validate_snapshot(&self, snapshot: &HostSnapshot) -> Result<(), InconsistentMessage> {
        let Manifest { version, hosts, tracks, .. } = &*snapshot.manifest;
        if *version < self.manifest.version
            || !hosts.contains_key(&self.host)
            || tracks.values().any(|track| track.renditions.len() > MAX_RENDITIONS_PER_TRACK)
        {
            return Err(InconsistentMessage);
        }
        self.validate_routes(&snapshot.routes)
    }

    fn validate_routes(&self, routes: &[Arc<Route>]) -> Result<(), InconsistentMessage> {
        let is_valid =
            |route: &Arc<Route>| route.is_well_formed() && route.publisher() == self.host;
        routes.iter().all(is_valid).then_some(()).ok_or(InconsistentMessage)
    }

    fn apply_snapshot(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        snapshot: &HostSnapshot,
    ) {
        if self.checkpoint.is_none() {
            self.joined_at = now;
            let name = &snapshot.manifest.hosts[&self.host].name;
            outputs.events.push_event(HostEvent::Joined {
                name: name.clone(),
                incarnation: self.incarnation,
            });
            outputs
                .events
                .push_trace(|| TraceEvent::Joined { host: self.host, name: name.clone() });
        }
        let learned_at = self.estimate_director_time(now, snapshot.timestamp);
        let earlier = std::mem::replace(&mut self.relay.delivery.off_air, snapshot.off_air.clone());
        // The first snapshot would silence the tracks of others. See `compute_clock_margin`.
        if self.checkpoint.is_some() {
            self.relay.delivery.off_air.merge_copy(&earlier, learned_at);
        }
        if snapshot.manifest != self.manifest {
            self.apply_manifest(outputs, now, snapshot.manifest.clone());
        }
        self.apply_renewed_hiding(now);
        self.retain_peers(outputs, now, |host| snapshot.peers.contains_key(&host));
        self.hidden_peers = snapshot.hidden_peers.keys().copied().collect();
        self.relay.delivery.keyring.record_departures(|_| true);
        for (host, public_key) in &snapshot.hidden_peers {
            self.relay.delivery.keyring.insert_joined_host(*host, *public_key);
        }
        for (host, peer) in &snapshot.peers {
            self.upsert_peer(now, *host, peer);
        }
        for (host, incarnation) in &snapshot.ended_incarnations {
            self.fence_incarnation(*host, *incarnation);
        }
        if self.lacks_edits(snapshot.revision) {
            let ended = snapshot.ended_incarnations.get(&self.host).copied().unwrap_or_default();
            self.replace_edits(outputs, now, ended, &snapshot.edits);
        }
        self.publisher.apply_routes(now, &snapshot.routes, |stream| {
            snapshot.routes.iter().all(|route| route.stream != stream)
        });
        self.report_adopted_routes(outputs);
    }

    fn apply_update(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        (revision, timestamp): (u64, SessionTimestamp),
        update: SessionUpdate,
    ) -> Result<(), InconsistentMessage> {
        match update {
            SessionUpdate::ManifestChanged { version, .. }
                if version.checked_sub(1) != Some(self.manifest.version) =>
            {
                return Err(InconsistentMessage);
            }
            SessionUpdate::ManifestChangedAfterGap { previous_version, .. }
                if previous_version != self.manifest.version =>
            {
                return Err(InconsistentMessage);
            }
            SessionUpdate::ManifestChanged { version, operations }
            | SessionUpdate::ManifestChangedAfterGap { version, operations, .. } => {
                let manifest = (self.manifest.apply_with_min_version(&operations, version).ok())
                    .filter(|manifest| manifest.version == version)
                    .ok_or(InconsistentMessage)?;
                let concerned_hosts = find_concerned_hosts(&self.manifest, &manifest);
                // A change may be saved long after its `timestamp`, if the leader lacked a majority.
                let timestamp = self.estimate_director_time(now, timestamp);
                let find_edit_end =
                    |id| self.publisher.find_ledger(id)?.find_end_of_hiding(timestamp);
                self.relay.delivery.off_air.record_change(
                    [&self.manifest, &manifest],
                    timestamp,
                    find_edit_end,
                );
                self.apply_manifest(outputs, now, Arc::new(manifest));
                self.apply_renewed_hiding(now);
                self.announce_revision(outputs, now, revision, |peer| {
                    concerned_hosts.contains(&peer)
                });
                if concerned_hosts.contains(&self.host) {
                    outputs.director.direct.schedule_ping(now + ROUTE_PING_DELAY);
                    self.record_new_subscriptions(now);
                }
            }
            SessionUpdate::PeerChanged { host, ended_incarnation, .. }
            | SessionUpdate::HiddenPeerChanged { host, ended_incarnation, .. } => {
                self.relay.delivery.keyring.record_departures(|other| other == host);
                match &update {
                    SessionUpdate::PeerChanged { peer: Some(peer), .. } => {
                        self.upsert_peer(now, host, peer)
                    }
                    _ => self.retain_peers(outputs, now, |other| other != host),
                }
                if let SessionUpdate::HiddenPeerChanged { public_key, .. } = update {
                    self.relay.delivery.keyring.insert_joined_host(host, public_key);
                    self.hidden_peers.insert(host);
                } else {
                    self.hidden_peers.remove(&host);
                }
                self.fence_incarnation(host, ended_incarnation);
                if self.has_unreported_fence {
                    self.announce_revision(outputs, now, revision, |_| true);
                }
            }
            SessionUpdate::HiddenTracksRemoved(removals) => {
                let learned_at = self.estimate_director_time(now, timestamp);
                self.relay.delivery.off_air.record_removals(&removals, learned_at);
            }
            SessionUpdate::PoolRelayChanged { host, name } => {
                let mut manifest = Manifest::clone(&self.manifest);
                manifest.set_pool_relay(host, name.as_deref());
                self.apply_manifest(outputs, now, Arc::new(manifest));
            }
            SessionUpdate::RoutesChanged { routes, removed } => {
                self.validate_routes(&routes)?;
                self.publisher.apply_routes(now, &routes, |stream| removed.contains(&stream));
                self.report_adopted_routes(outputs);
            }
            SessionUpdate::EditChanged(edit) => {
                self.apply_edit_updates(outputs, now, &[(revision, edit)])
            }
            SessionUpdate::EditsChanged(edits) => self.apply_edit_updates(outputs, now, &edits),
        }
        Ok(())
    }

    fn apply_manifest(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        manifest: Arc<Manifest>,
    ) {
        for host in self.manifest.clone().hosts.keys() {
            if !manifest.hosts.contains_key(host) {
                self.fence_incarnation(*host, Incarnation(u32::MAX));
                self.return_paths.remove(host);
                self.relay.delivery.keyring.remove_host(*host);
            }
        }
        self.hidden_peers.retain(|host| manifest.hosts.contains_key(host));
        self.publisher.apply_manifest(&manifest);
        self.relay.delivery.apply_manifest(now, &manifest);
        self.relay.spare_capacity_hosts =
            manifest.hosts.keys().copied().filter(|id| manifest.is_monitor(*id)).collect();
        self.retain_peers(outputs, now, |host| manifest.hosts.contains_key(&host));
        let sum_bitrates = |is_counted: &dyn Fn(&Track) -> bool| {
            (manifest.tracks.values().filter(|track| is_counted(track)))
                .map(|track| estimate_wire_bitrate_bps(track.kind, track.bitrate_bps))
                .fold(0, u64::saturating_add)
        };
        let host = self.host;
        self.endpoint
            .set_downlink_demand(sum_bitrates(&|track| track.subscriptions.contains_key(&host)));
        let published_bps = sum_bitrates(&|track| track.publisher == host);
        self.endpoint.set_uplink_demand(published_bps);
        self.reporter.cpu_capacity.published_bps = published_bps;
        let previous = std::mem::replace(&mut self.manifest, manifest.clone());
        for track in manifest.tracks.values().filter(|track| track.publisher == self.host) {
            self.lost_tracks.retain(|name, edits| !edits.belongs_to(name, track));
        }
        // Otherwise only the pool relays have changed.
        if manifest.version != previous.version {
            outputs.events.push_event(HostEvent::ManifestApplied(manifest));
        }
        let has_track = |edit: &mut Edit| self.publisher.has_track(edit.track);
        let edits = Vec::from_iter(self.renewals.deferred_edits.extract_if(.., has_track));
        if !edits.is_empty() {
            self.apply_edits(outputs, now, &edits);
        }
    }

    /// Decides the deferred edits if the survey is complete.
    pub fn finish_restart_survey(&mut self, outputs: &mut Outputs, now: MonotonicTime) {
        let survey = self.restart_survey.take_if(|survey| {
            self.checkpoint.is_some()
                && survey
                    .is_complete(now, self.manifest.hosts.keys().filter(|host| **host != self.host))
        });
        self.apply_edits(
            outputs,
            now,
            survey.iter().flat_map(|survey| survey.deferred_edits.values()),
        );
    }

    /// Returns whether the edits at `revision` are newer than those that this host has applied.
    pub fn lacks_edits(&self, revision: u64) -> bool {
        Some(revision) > self.get_revision().max(self.renewals.applied_revision)
    }

    /// Continues under an incarnation after `ended`, with only `edits`, which are in order of ID.
    pub fn replace_edits(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        ended: Incarnation,
        edits: &[Edit],
    ) {
        if ended >= self.publisher.incarnation {
            self.ended_sent_through = self.find_sent_timestamp();
            let incarnation = Incarnation(ended.0.saturating_add(1));
            self.publisher.renew(incarnation, self.clock.get_timestamp(now), &self.manifest);
            self.restart_survey = None;
        }
        self.restart_survey.iter_mut().for_each(|survey| survey.deferred_edits.clear());
        self.renewals.deferred_edits.clear();
        self.publisher.retain_edits(edits);
        self.apply_edits(outputs, now, edits);
    }

    /// Applies no update twice, because the ledger may have forgotten the `clear` that ends its edit.
    fn apply_edit_updates(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        updates: &[(u64, Edit)],
    ) {
        let applied_count = updates.partition_point(|(revision, _)| !self.lacks_edits(*revision));
        self.apply_edits(outputs, now, updates[applied_count..].iter().map(|(_, edit)| edit));
    }

    fn apply_edits<'a>(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        edits: impl IntoIterator<Item = &'a Edit>,
    ) {
        let session_time = self.clock.get_timestamp(now);
        for edit in edits {
            if !self.restart_survey.as_mut().is_some_and(|survey| survey.defer_edit(now, edit))
                && let Some(verdict) = self.publisher.apply_edit(edit, session_time)
            {
                self.decisions.push_decision(edit.id, verdict);
            }
        }
        self.report_decisions(outputs, now);
    }

    pub fn upsert_peer(&mut self, now: MonotonicTime, host: HostId, peer: &Peer) {
        self.has_topology_change = true;
        self.relay.delivery.keyring.insert_joined_host(host, peer.public_key);
        if host != self.host {
            self.peers.insert(host, peer.clone());
            self.endpoint.upsert_peer(now, host, peer);
        } else {
            self.addresses.committed.clone_from(&peer.addresses);
        }
    }

    fn retain_peers(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        is_retained: impl Fn(HostId) -> bool,
    ) {
        let removed: Vec<HostId> = self
            .peers
            .extract_if(.., |host, _| !is_retained(*host))
            .map(|(host, _)| host)
            .collect();
        for host in &removed {
            self.endpoint.remove_peer(*host);
            self.addresses.by_peer.remove(host);
        }
        if !removed.is_empty() {
            self.handle_link_change(outputs, now);
        }
    }
}
