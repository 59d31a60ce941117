//! A director with its leader, and the hosts `h0` to `h2`, on virtual time.

use std::net::SocketAddr;
use std::time::Duration;

use serde_json::{Value, json};
use trackmesh_director_core::*;
use trackmesh_host_core::{DeliveredFrame, HostConfig, HostCore, HostEvent};
use trackmesh_protocol::control::{DirectorMessage, HostMessage, InstanceId, Rejection};
use trackmesh_protocol::keys::{PrivateKey, Secret};
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

pub const HOST_COUNT: usize = 3;
/// Also the delay of each link.
pub const TICK_MS: u64 = 10;
const SESSION: &str = "show";
const FIRST_PORT: u16 = 1000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Pause,
    /// The host reaches neither the director nor a peer.
    Isolation,
}

pub struct Host {
    pub core: HostCore,
    pub fault: Option<Fault>,
    /// Its own frames and those that it has received, each with the `manifest_version` of its time.
    pub frames: Vec<(DeliveredFrame, u64)>,
    pub manifest_version: u64,
    is_connected: bool,
    gateway: Option<HostConnection>,
}

pub struct Cluster {
    pub now: MonotonicTime,
    /// Added to the director's clock.
    pub clock_step_us: u64,
    pub state: DirectorState,
    pub hosts: Vec<Host>,
    pub host_names: [&'static str; HOST_COUNT],
    /// `None` during an outage.
    leader: Option<Leader>,
    start_count: u32,
    /// The source and destination of each datagram.
    in_flight: Vec<(usize, usize, Vec<u8>)>,
}

fn get_address(index: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], FIRST_PORT + index as u16))
}

fn get_invitation(index: usize) -> Secret {
    Secret(format!("invitation-{index}"))
}

impl Cluster {
    pub fn new() -> Self {
        let mut cluster = Self {
            now: MonotonicTime(0),
            clock_step_us: 0,
            state: DirectorState::default(),
            hosts: Vec::new(),
            host_names: ["h0", "h1", "h2"],
            leader: None,
            start_count: 0,
            in_flight: Vec::new(),
        };
        cluster.start_director();
        cluster.apply_action(Action::CreateSession { session: SESSION.into() }).unwrap();
        for index in 0..HOST_COUNT {
            let host = cluster.host_names[index];
            cluster.change_manifest(json!([{"op": "add_host", "host": host}])).unwrap();
            cluster.invite_host(index);
            let host = cluster.start_host(index);
            cluster.hosts.push(host);
        }
        cluster
    }

    pub fn get_timestamp(&self) -> SessionTimestamp {
        SessionTimestamp(1_800_000_000_000_000 + self.now.0 as u64 + self.clock_step_us)
    }

    pub fn get_session(&self) -> &Session {
        self.state.find_session(SESSION).unwrap()
    }

    pub fn invite_host(&mut self, index: usize) {
        let (session, host) = (SESSION.into(), self.host_names[index].into());
        let (hash, expires_at) = (get_invitation(index).compute_hash(), SessionTimestamp(u64::MAX));
        self.apply_action(Action::CreateInvitation { session, host, hash, expires_at }).unwrap();
    }

    fn start_host(&mut self, index: usize) -> Host {
        self.start_count += 1;
        let config = HostConfig {
            session: SESSION.into(),
            invitation: get_invitation(index),
            private_key: PrivateKey([index as u8 + 1; 32]),
            instance: InstanceId(index as u64),
            addresses: vec![get_address(index)],
            uplink_limit_bps: Some(25_000_000),
            seed: [self.start_count as u8; 32],
            process_history: Default::default(),
            trace: false,
        };
        let core = HostCore::new(config, self.now);
        Host {
            core,
            fault: None,
            frames: Vec::new(),
            manifest_version: 0,
            is_connected: false,
            gateway: None,
        }
    }

    pub fn restart_host(&mut self, index: usize) {
        self.hosts[index] = self.start_host(index);
    }

    pub fn stop_director(&mut self) {
        self.leader = None;
        self.hosts.iter_mut().for_each(Host::close_connection);
    }

    pub fn start_director(&mut self) {
        self.start_count += 1;
        let signer = CheckpointSigner::new(&Secret("key".into()));
        self.apply_action(Action::StartGroup { start_id: self.start_count, signer }).unwrap();
        self.leader = Some(Leader::new(self.now, &self.state));
    }

    pub fn restore_backup(&mut self, backup: &DirectorState) {
        self.stop_director();
        self.state = backup.clone();
        self.state.mark_restored();
        self.start_director();
        self.apply_action(Action::ConfirmRestore).unwrap();
    }

    pub fn create_request(&self) -> CrewRequest {
        CrewRequest { session: SESSION.into(), end_edits: true, ..CrewRequest::default() }
    }

    pub fn change_manifest(&mut self, operations: Value) -> CommandResult {
        let operations = serde_json::from_value(operations).unwrap();
        let request = self.create_request();
        self.apply_action(Action::ChangeManifest { request, operations, expected_version: None })
    }

    pub fn apply_action(&mut self, action: Action) -> CommandResult {
        let (result, _) = self.state.apply_command(&Command::new(self.get_timestamp(), action));
        self.leader.iter_mut().for_each(|leader| leader.synchronize_state(self.now, &self.state));
        result
    }

    pub fn run_tick(&mut self) {
        self.now += Duration::from_millis(TICK_MS);
        for (source, destination, datagram) in std::mem::take(&mut self.in_flight) {
            if self.hosts[source].fault.or(self.hosts[destination].fault).is_none() {
                let core = &mut self.hosts[destination].core;
                // Datagrams for a previous incarnation are refused.
                _ = core.handle_datagram(self.now, get_address(source), &datagram);
            }
        }
        for index in 0..HOST_COUNT {
            if self.hosts[index].fault.is_some() {
                self.hosts[index].close_connection();
            } else if self.leader.is_some() {
                self.exchange_control_messages(index);
            }
            if self.hosts[index].fault != Some(Fault::Pause) {
                self.drive_host(index);
            }
        }
        self.drive_leader();
    }

    fn drive_leader(&mut self) {
        let Some(leader) = &mut self.leader else { return };
        leader.handle_timeout(self.now);
        if let Some(job) = leader.poll_plan_job(self.now) {
            leader.handle_plan_outcome(self.now, job.run()).unwrap();
        }
        while let Some(output) = self.leader.as_mut().and_then(Leader::poll_output) {
            match output {
                LeaderOutput::Propose(action) => _ = self.apply_action(action),
                LeaderOutput::Notify(notice) => {
                    let gateways = self.hosts.iter_mut().filter_map(|host| host.gateway.as_mut());
                    gateways.for_each(|gateway| gateway.handle_notice(&notice));
                }
            }
        }
    }

    fn exchange_control_messages(&mut self, index: usize) {
        let (now, timestamp) = (self.now, self.get_timestamp());
        if !std::mem::replace(&mut self.hosts[index].is_connected, true) {
            self.hosts[index].core.handle_director_connected(now, Duration::ZERO);
        }
        while let Some(message) = self.hosts[index].core.poll_director_message() {
            let HostMessage::Hello(hello) = message else {
                let session = self.state.find_session(SESSION).map(|session| &**session);
                let gateway = self.hosts[index].gateway.as_mut();
                if let Some(report) =
                    gateway.and_then(|it| it.handle_message(session, message, timestamp))
                {
                    self.leader.as_mut().unwrap().handle_report(now, report);
                }
                continue;
            };
            let result = prepare_hello(&self.state, &hello, timestamp).and_then(|action| {
                match action.map(|action| self.apply_action(action)) {
                    Some(Err(CommandError::JoinRejected(rejection))) => Err(rejection),
                    Some(Err(error)) => Err(Rejection::Unavailable(error.to_string())),
                    _ => HostConnection::open(&self.state, &hello, timestamp),
                }
            });
            match result {
                Ok(gateway) => self.hosts[index].gateway = Some(gateway),
                Err(rejection) => (self.hosts[index].core)
                    .handle_director_message(now, DirectorMessage::Rejected(rejection)),
            }
        }
        let session = self.state.find_session(SESSION).map(|session| &**session);
        let Host { core, gateway, .. } = &mut self.hosts[index];
        while let Some(message) = gateway.as_mut().and_then(|it| it.poll_message(session)) {
            core.handle_director_message(now, message);
        }
    }

    fn drive_host(&mut self, index: usize) {
        let (now, host) = (self.now, &mut self.hosts[index]);
        if host.core.poll_timeout() <= now {
            host.core.handle_timeout(now);
        }
        let mut buffer = Vec::new();
        while let Some(transmit) = host.core.poll_transmit(now, &mut buffer) {
            let destination = usize::from(transmit.destination.port() - FIRST_PORT);
            let datagrams = buffer[transmit.range].chunks(transmit.segment_size);
            self.in_flight.extend(datagrams.map(|it| (index, destination, it.to_vec())));
        }
        while let Some(event) = host.core.poll_event() {
            match event {
                HostEvent::Frame(frame)
                | HostEvent::EarlyFrame { frame, .. }
                | HostEvent::FramePublished(frame) => {
                    host.frames.push((frame, host.manifest_version))
                }
                HostEvent::ManifestApplied(manifest) => host.manifest_version = manifest.version,
                HostEvent::DirectorUnresponsive => host.close_connection(),
                _ => {}
            }
        }
    }
}

impl Host {
    fn close_connection(&mut self) {
        if std::mem::take(&mut self.is_connected) {
            self.gateway = None;
            self.core.handle_director_disconnected();
        }
    }
}
