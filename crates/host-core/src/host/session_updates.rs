//! Applies the director's snapshots and updates, in order and never backwards.

use std::sync::Arc;

use trackmesh_protocol::control::{DirectorMessage, HostReport, HostSnapshot, Peer, SessionUpdate};
use trackmesh_protocol::edit::Edit;
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::limits::MAX_RENDITIONS_PER_TRACK;
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::route::{Route, estimate_wire_bitrate_bps};
use trackmesh_protocol::time::MonotonicTime;

use super::member::{Member, Outputs};
use crate::event::{HostEvent, TraceEvent};

/// A message contradicts the applied state. The host keeps that state and tries another replica.
pub(super) struct InconsistentMessage;

impl Member {
    pub fn handle_director_message(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        message: DirectorMessage,
    ) -> Result<(), InconsistentMessage> {
        self.lag_detector.record_message();
        match message {
            DirectorMessage::Snapshot(snapshot) if Some(snapshot.revision) > self.revision => {
                self.validate_snapshot(&snapshot)?;
                self.apply_snapshot(outputs, now, &snapshot);
            }
            DirectorMessage::Update { revision, update }
                if self.revision.is_some_and(|applied| applied < revision) =>
            {
                self.apply_update(outputs, now, update)?;
                self.revision = Some(revision);
            }
            DirectorMessage::Pong { sent_at, timestamp } => {
                self.clock.record_exchange(now, sent_at, timestamp);
                outputs.director.record_round_trip(now - sent_at);
            }
            DirectorMessage::ReportRequested => self.reporter.request_report(now),
            DirectorMessage::EditQuery(edit) => {
                let verdict = self.relay.delivery.infer_verdict(edit.track, &edit.into());
                outputs.director.send_report(HostReport::EditObserved { edit: edit.id, verdict });
            }
            // State that this host has already passed, and the messages that `HostCore` handles.
            DirectorMessage::Snapshot(_)
            | DirectorMessage::Update { .. }
            | DirectorMessage::Welcome { .. }
            | DirectorMessage::Rejected(_) => {}
        }
        Ok(())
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
        if self.revision.replace(snapshot.revision).is_none() {
            let name = &snapshot.manifest.hosts[&self.host].name;
            outputs.events.push_event(HostEvent::Joined {
                name: name.clone(),
                incarnation: self.incarnation,
            });
            outputs
                .events
                .push_trace(|| TraceEvent::Joined { host: self.host, name: name.clone() });
        }
        if snapshot.manifest.version != self.manifest.version {
            self.apply_manifest(outputs, now, snapshot.manifest.clone());
        }
        self.retain_peers(outputs, now, |host| snapshot.peers.contains_key(&host));
        for (host, peer) in &snapshot.peers {
            self.upsert_peer(now, *host, peer);
        }
        self.publisher.retain_edits(&snapshot.edits);
        for edit in &snapshot.edits {
            self.apply_edit(outputs, now, edit);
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
        update: SessionUpdate,
    ) -> Result<(), InconsistentMessage> {
        match update {
            SessionUpdate::ManifestChanged { version, operations } => {
                let manifest = (self.manifest.apply_operations(&operations).ok())
                    .filter(|manifest| manifest.version == version)
                    .ok_or(InconsistentMessage)?;
                let previous = self.manifest.clone();
                self.apply_manifest(outputs, now, Arc::new(manifest));
                self.announce_subscriptions(outputs, now, &previous);
            }
            SessionUpdate::PeerChanged { host, peer: Some(peer) } => {
                self.upsert_peer(now, host, &peer)
            }
            SessionUpdate::PeerChanged { host, peer: None } => {
                self.retain_peers(outputs, now, |other| other != host)
            }
            SessionUpdate::RoutesChanged { routes, removed } => {
                self.validate_routes(&routes)?;
                self.publisher.apply_routes(now, &routes, |stream| removed.contains(&stream));
                self.report_adopted_routes(outputs);
            }
            SessionUpdate::EditChanged(edit) => self.apply_edit(outputs, now, &edit),
        }
        Ok(())
    }

    fn apply_manifest(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        manifest: Arc<Manifest>,
    ) {
        self.publisher.apply_manifest(&manifest);
        self.relay.delivery.remove_ended_tracks(now, &manifest);
        self.retain_peers(outputs, now, |host| manifest.hosts.contains_key(&host));
        let bitrates_bps = (manifest.tracks.values())
            .filter(|track| track.subscriptions.contains_key(&self.host))
            .map(|track| estimate_wire_bitrate_bps(track.kind, track.bitrate_bps));
        self.endpoint.set_downlink_demand(bitrates_bps.fold(0, u64::saturating_add));
        self.lag_detector.record_version(manifest.version);
        self.manifest = manifest.clone();
        outputs.events.push_event(HostEvent::ManifestApplied(manifest));
    }

    /// Decides the deferred edits if the survey is complete.
    pub fn finish_restart_survey(&mut self, outputs: &mut Outputs, now: MonotonicTime) {
        let survey = self.restart_survey.take_if(|survey| {
            self.revision.is_some() && survey.is_complete(now, self.peers.keys())
        });
        for edit in survey.iter().flat_map(|survey| survey.deferred_edits.values()) {
            self.apply_edit(outputs, now, edit);
        }
    }

    fn apply_edit(&mut self, outputs: &mut Outputs, now: MonotonicTime, edit: &Edit) {
        if self.restart_survey.as_mut().is_some_and(|survey| survey.defer_edit(edit)) {
            return;
        }
        if let Some(verdict) = self.publisher.apply_edit(edit, self.clock.get_timestamp(now)) {
            outputs.director.send_report(HostReport::EditDecided { edit: edit.id, verdict });
        }
    }

    fn upsert_peer(&mut self, now: MonotonicTime, host: HostId, peer: &Peer) {
        self.has_topology_change = true;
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
