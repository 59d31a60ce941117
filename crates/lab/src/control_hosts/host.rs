//! Drives the `HostCore` and the director connection of one control host.

use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use trackmesh_checker::Event;
use trackmesh_host::KnownReplicas;
use trackmesh_host::director_link::{DirectorLink, LinkEvent};
use trackmesh_host_core::{HostConfig, HostCore, HostEvent};
use trackmesh_protocol::control::{
    DirectorMessage, HostMessage, HostReport, InstanceId, Peer, SessionUpdate,
};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::keys::PrivateKey;
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::route::Route;
use trackmesh_protocol::time::MonotonicTime;

use super::Environment;
use super::link_model::LinkModel;
use super::roster::{RosterHost, RosterSession};

/// Link changes within this time share one report, as in the daemon.
const REPORT_DELAY_US: i64 = 40_000;
const MAX_SLEEP_US: i64 = 3_600_000_000;

/// Runs each incarnation of the host `name` until the next outage.
pub(super) async fn run_host(environment: Arc<Environment>, session_index: usize, name: String) {
    let session = &environment.roster.sessions[session_index];
    let host = &session.hosts[&name];
    if let Err(error) = run_incarnations(&environment, session, host).await {
        let index = host.index;
        environment.recorder.record_error(format!("host={name:?} with index={index}: {error:#}"));
    }
}

async fn run_incarnations(
    environment: &Environment,
    session: &RosterSession,
    host: &RosterHost,
) -> Result<()> {
    if let Some(start_us) = session.start_us {
        environment.sleep_until(start_us).await;
    }
    let start_driver = || Driver::start(environment, session, host).map(Box::new);
    for outage in &host.outages {
        let mut driver = start_driver()?;
        tokio::select! {
            result = driver.run_event_loop() => return result,
            () = environment.sleep_until(outage.start_us) => {}
        }
        environment.recorder.record_event(Event::FaultStarted(Box::new(outage.fault.clone())));
        let _hung_driver = outage.keeps_connection_open.then_some(driver);
        match outage.end_us {
            Some(end_us) => environment.sleep_until(end_us).await,
            None => std::future::pending().await,
        }
        environment.recorder.record_event(Event::FaultEnded { fault: outage.fault.fault });
    }
    let mut driver = start_driver()?;
    driver.run_event_loop().await
}

/// The core's monotonic clock is the harness clock.
struct Driver<'a> {
    environment: &'a Environment,
    session: &'a RosterSession,
    host: &'a RosterHost,
    core: HostCore,
    director: DirectorLink,
    manifest: Arc<Manifest>,
    links: LinkModel<'a>,
    measured_at_us: i64,
    /// The first link change after `measured_at_us`.
    link_change_us: Option<i64>,
    /// The newest manifest version from which a received route was planned.
    planned_version: u64,
}

impl<'a> Driver<'a> {
    fn start(
        environment: &'a Environment,
        session: &'a RosterSession,
        host: &'a RosterHost,
    ) -> Result<Self> {
        let mut invitation: Invitation = host.invitation.0.parse()?;
        let roster = &environment.roster;
        let site_urls = roster.site_director_urls.get(host.site);
        invitation.override_director_urls(site_urls.unwrap_or(&roster.director_urls));
        let director = DirectorLink::start(KnownReplicas::open(&invitation, None)?);
        let config = HostConfig {
            session: invitation.session,
            invitation: invitation.secret,
            // The invitation binds to the first key, so a restarted process needs the same one.
            private_key: PrivateKey(host.invitation.compute_hash().0),
            instance: InstanceId(0),
            addresses: Vec::new(),
            uplink_limit_bps: Some(host.uplink_limit_bps),
            seed: rand::random(),
            process_history: Default::default(),
            trace: false,
        };
        let now_us = environment.recorder.clock.now_us();
        Ok(Self {
            environment,
            session,
            host,
            core: HostCore::new(config, MonotonicTime(now_us)),
            director,
            manifest: Arc::default(),
            links: LinkModel::new(&environment.roster, host),
            measured_at_us: now_us,
            link_change_us: None,
            planned_version: 0,
        })
    }

    /// Returns only with an error.
    async fn run_event_loop(&mut self) -> Result<()> {
        let clock = self.environment.recorder.clock;
        let mut start_time = pin!(self.environment.wait_for_start_time());
        loop {
            let report_at_us = self.link_change_us.map_or(i64::MAX, |time| time + REPORT_DELAY_US);
            let timeout_us = self.core.poll_timeout().0.min(report_at_us);
            tokio::select! {
                biased;
                event = self.director.receive_event() => self.handle_link_event(event)?,
                () = clock.sleep_until(timeout_us.min(clock.now_us() + MAX_SLEEP_US)) => {}
                start_us = &mut start_time, if self.links.start_us.is_none() => {
                    self.links.start_us = Some(start_us);
                    self.schedule_link_report();
                }
            }
            let now = MonotonicTime(clock.now_us());
            if now.0 >= report_at_us {
                self.link_change_us = None;
                self.core.request_report(now);
            }
            if now >= self.core.poll_timeout() {
                self.core.handle_timeout(now);
            }
            self.flush_outputs(now.0)?;
        }
    }

    fn schedule_link_report(&mut self) {
        self.link_change_us = self.links.find_next_change_us(self.measured_at_us);
    }

    fn handle_link_event(&mut self, event: LinkEvent) -> Result<()> {
        let now = MonotonicTime(self.environment.recorder.clock.now_us());
        match event {
            LinkEvent::Connected(duration) => self.core.handle_director_connected(now, duration),
            LinkEvent::Progress => self.core.handle_director_progress(now),
            LinkEvent::Disconnected => self.core.handle_director_disconnected(),
            LinkEvent::Message(mut message) => {
                self.intercept_message(now.0, &mut message)?;
                self.core.handle_director_message(now, message);
            }
        }
        Ok(())
    }

    /// Records routes, and moves peers from `message` to the link model, so that the core starts
    /// no handshake.
    fn intercept_message(&mut self, now_us: i64, message: &mut DirectorMessage) -> Result<()> {
        match message {
            DirectorMessage::Snapshot(snapshot) => {
                self.links.retain_peers(|id| snapshot.peers.contains_key(&id));
                for (id, peer) in std::mem::take(&mut snapshot.peers) {
                    self.upsert_peer(now_us, &snapshot.manifest, id, &peer)?;
                }
                self.record_routes(&snapshot.routes);
            }
            DirectorMessage::Update { update, .. } => match update {
                SessionUpdate::PeerChanged { host, peer, .. } => match peer.take() {
                    Some(peer) => self.upsert_peer(now_us, &self.manifest.clone(), *host, &peer)?,
                    None => self.links.retain_peers(|id| id != *host),
                },
                SessionUpdate::RoutesChanged { routes, .. } => self.record_routes(routes),
                _ => {}
            },
            _ => {}
        }
        Ok(())
    }

    fn upsert_peer(
        &mut self,
        now_us: i64,
        manifest: &Manifest,
        id: HostId,
        peer: &Peer,
    ) -> Result<()> {
        let host = manifest.hosts.get(&id).and_then(|host| self.session.hosts.get(&host.name));
        let host = host.with_context(|| format!("peer={id} is not in the roster"))?;
        self.links.upsert_peer(now_us, id, peer.incarnation, host);
        self.schedule_link_report();
        Ok(())
    }

    fn record_routes(&mut self, routes: &[Arc<Route>]) {
        let manifest_version = routes.iter().map(|route| route.manifest_version).max().unwrap_or(0);
        if manifest_version > self.planned_version {
            self.planned_version = manifest_version;
            let event = Event::RoutesReceived { host: self.host.index, manifest_version };
            self.environment.recorder.record_event(event);
        }
    }

    fn flush_outputs(&mut self, now_us: i64) -> Result<()> {
        while let Some(mut message) = self.core.poll_director_message() {
            if let HostMessage::Report(HostReport::Measurement(measurement)) = &mut message {
                measurement.links = self.links.measure_links(now_us);
                self.measured_at_us = now_us;
                self.schedule_link_report();
            }
            self.director.send_message(message);
        }
        while let Some(event) = self.core.poll_event() {
            match event {
                HostEvent::ManifestApplied(manifest) => {
                    let (host, version) = (self.host.index, manifest.version);
                    self.environment
                        .recorder
                        .record_event(Event::ManifestApplied { host, version });
                    self.links.retain_peers(|id| manifest.hosts.contains_key(&id));
                    self.manifest = manifest;
                }
                HostEvent::DirectorUnresponsive => self.director.disconnect(),
                HostEvent::Rejected(rejection) => bail!(rejection),
                _ => {}
            }
        }
        Ok(())
    }
}
