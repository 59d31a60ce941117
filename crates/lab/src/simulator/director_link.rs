//! The host's end of a control connection: an ordered, reliable stream that reconnects.

use std::collections::VecDeque;

use rand::RngExt;
use trackmesh_checker::HostIndex;
use trackmesh_host_core::{HostCore, ReconnectPolicy};
use trackmesh_protocol::codec::encode_wire;
use trackmesh_protocol::control::{DirectorMessage, HostMessage};
use trackmesh_protocol::time::{MonotonicTime, to_microseconds};

use super::group::GroupInput;
use super::host::HostInput;
use super::replica::ReplicaInput;
use super::world::{Input, MachineIndex, World};
use crate::fault::ActiveFault;
use crate::network::tcp;
use crate::random::{Random, derive_random};

/// A process takes up to this long from its start to its first attempt.
const MAX_STARTUP_US: i64 = 50_000;
/// Of a masked frame with a 16-bit length.
const WEBSOCKET_HEADER_BYTES: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ConnectionId {
    pub host: HostIndex,
    pub replica: usize,
    machine: MachineIndex,
    attempt: u32,
    started_at: MonotonicTime,
}

pub(super) enum LinkInput {
    Connection(ConnectionId, ConnectionInput),
    /// The next attempt may be due.
    RetryTimeout,
    /// The oldest delayed input may be due.
    DelayTimeout,
}

pub(super) enum ConnectionInput {
    ConnectTimeout,
    Accepted,
    Message(DirectorMessage),
    Closed,
}

impl ConnectionId {
    pub fn send_to_host(self, world: &mut World, input: ConnectionInput) {
        let network = &world.workload.network;
        let site = network.access_links[self.host as usize].site;
        let delay_us = network.site_delays_us[world.workload.replica_sites[self.replica]][site];
        let input = HostInput::Link(Box::new(LinkInput::Connection(self, input)));
        self.send_input(world, delay_us, Input::Host(self.machine, input));
    }

    fn send_to_replica(self, world: &mut World, input: ReplicaInput) {
        let network = &world.workload.network;
        let site = network.access_links[self.host as usize].site;
        let delay_us = network.site_delays_us[site][world.workload.replica_sites[self.replica]];
        self.send_input(world, delay_us, GroupInput::Connection(self, input).into());
    }

    fn send_input(self, world: &mut World, delay_us: i64, input: Input) {
        let network = &mut world.control_network;
        if network.faults.iter().any(|fault| fault.blocks_director_link(self.machine, self.replica))
        {
            network.held_inputs.push((self, delay_us, input));
        } else {
            world.schedule_after(delay_us, input);
        }
    }
}

/// Holds the data of blocked connections, which TCP retransmits once they are unblocked.
#[derive(Default)]
pub(super) struct ControlNetwork {
    /// Their targets are machines.
    pub faults: Vec<ActiveFault>,
    /// In the order of sending, each with its delay in microseconds.
    held_inputs: Vec<(ConnectionId, i64, Input)>,
}

impl ControlNetwork {
    pub fn end_fault(world: &mut World, index: u32) {
        world.control_network.faults.retain(|fault| fault.index != index);
        for (id, delay_us, input) in std::mem::take(&mut world.control_network.held_inputs) {
            id.send_input(world, delay_us, input);
        }
    }
}

fn schedule_input(world: &mut World, machine: MachineIndex, delay_us: i64, input: LinkInput) {
    world.schedule_after(delay_us, Input::Host(machine, HostInput::Link(Box::new(input))));
}

/// The policy runs on the simulation's clock.
fn create_policy(world: &World, random: &mut Random) -> ReconnectPolicy {
    let start_time = MonotonicTime(world.now_us + random.random_range(0..MAX_STARTUP_US));
    ReconnectPolicy::new(world.workload.replica_count, random.random(), start_time)
}

pub(super) struct DirectorLink {
    host: HostIndex,
    machine: MachineIndex,
    policy: ReconnectPolicy,
    connection: Option<ConnectionId>,
    pending_attempts: Vec<ConnectionId>,
    attempt_count: u32,
    /// Added to each message from the director.
    delay_us: i64,
    /// Stream data that waits for `delay_us`, with its arrival time.
    delayed_inputs: VecDeque<(i64, Box<LinkInput>)>,
    /// Messages that arrive together, as after a cut, share segments and acknowledgements.
    last_arrival_us: i64,
    last_arrival_bytes: usize,
    random: Random,
    /// IP bytes of messages and acknowledgements since the last sample.
    pub unrecorded_ip_bytes: u64,
}

impl DirectorLink {
    pub fn new(world: &World, machine: MachineIndex) -> Self {
        let host = world.machine_hosts[machine as usize];
        let mut random = derive_random(world.workload.seed, "director link", machine);
        Self {
            host,
            machine,
            policy: create_policy(world, &mut random),
            connection: None,
            pending_attempts: Vec::new(),
            attempt_count: 0,
            delay_us: world.workload.hosts[host as usize].director_delay_us,
            delayed_inputs: VecDeque::new(),
            last_arrival_us: i64::MIN,
            last_arrival_bytes: 0,
            random,
            unrecorded_ip_bytes: 0,
        }
    }

    /// Starts connecting for a new process.
    pub fn start_connecting(&mut self, world: &mut World) {
        self.close_connections(world);
        self.policy = create_policy(world, &mut self.random);
        self.set_retry_timer(world);
    }

    /// Closes the connection and the pending attempts.
    pub fn close_connections(&mut self, world: &mut World) {
        for connection in self.pending_attempts.drain(..).chain(self.connection.take()) {
            connection.send_to_replica(world, ReplicaInput::Close);
        }
        self.delayed_inputs.clear();
    }

    /// Closes the connection, if any, and connects to the next replica.
    pub fn disconnect(&mut self, world: &mut World) {
        if self.connection.is_some() {
            self.close_connections(world);
            self.handle_failure(world);
        }
    }

    pub fn send_message(&mut self, world: &mut World, message: HostMessage) {
        if let Some(connection) = self.connection {
            let frame_bytes = encode_wire(&message).len() + WEBSOCKET_HEADER_BYTES;
            self.unrecorded_ip_bytes += tcp::compute_segment_bytes(frame_bytes);
            connection.send_to_replica(world, ReplicaInput::Message(message));
        }
    }

    /// Queues `input` if a replica sent it. Returns the input that the host receives now, if any.
    pub fn delay_input(
        &mut self,
        world: &mut World,
        input: Box<LinkInput>,
    ) -> Option<Box<LinkInput>> {
        let received = match *input {
            LinkInput::Connection(_, ConnectionInput::ConnectTimeout) => Some(input),
            LinkInput::Connection(..) => {
                self.delayed_inputs.push_back((world.now_us, input));
                schedule_input(world, self.machine, self.delay_us, LinkInput::DelayTimeout);
                None
            }
            LinkInput::DelayTimeout => (self.delayed_inputs)
                .pop_front_if(|(arrival_us, _)| *arrival_us + self.delay_us <= world.now_us)
                .map(|(_, input)| input),
            LinkInput::RetryTimeout => Some(input),
        }?;
        if let LinkInput::Connection(_, ConnectionInput::Message(message)) = &*received {
            if std::mem::replace(&mut self.last_arrival_us, world.now_us) != world.now_us {
                self.last_arrival_bytes = 0;
            }
            let acknowledged = tcp::compute_acknowledgement_bytes(self.last_arrival_bytes);
            self.last_arrival_bytes += encode_wire(message).len();
            self.unrecorded_ip_bytes +=
                tcp::compute_acknowledgement_bytes(self.last_arrival_bytes) - acknowledged;
        }
        Some(received)
    }

    /// The new delay also applies to queued inputs, so a fault has no effect after its end.
    pub fn add_delay(&mut self, world: &mut World, delay_us: i64) {
        self.delay_us += delay_us;
        for (arrival_us, _) in &self.delayed_inputs {
            let remaining_us = arrival_us + self.delay_us - world.now_us;
            schedule_input(world, self.machine, remaining_us, LinkInput::DelayTimeout);
        }
    }

    pub fn handle_input(
        &mut self,
        world: &mut World,
        core: &mut HostCore,
        now: MonotonicTime,
        input: LinkInput,
    ) {
        match input {
            LinkInput::RetryTimeout => self.start_due_attempt(world),
            LinkInput::Connection(id, input) if self.pending_attempts.contains(&id) => {
                self.finish_attempt(world, id, matches!(input, ConnectionInput::Accepted));
                if self.connection.is_some() {
                    core.handle_director_connected(
                        now,
                        MonotonicTime(world.now_us) - id.started_at,
                    );
                }
            }
            LinkInput::Connection(id, input) if Some(id) == self.connection => match input {
                ConnectionInput::Message(message) => {
                    if let DirectorMessage::Rejected(rejection) = &message {
                        self.policy.handle_rejection(rejection);
                    }
                    core.handle_director_message(now, message);
                }
                ConnectionInput::Closed => {
                    core.handle_director_disconnected();
                    self.disconnect(world);
                }
                ConnectionInput::ConnectTimeout | ConnectionInput::Accepted => {}
            },
            LinkInput::Connection(..) | LinkInput::DelayTimeout => {}
        }
    }

    fn start_due_attempt(&mut self, world: &mut World) {
        let started_at = MonotonicTime(world.now_us);
        let Some(replica) = self.policy.poll_attempt(started_at) else { return };
        self.attempt_count += 1;
        let id = ConnectionId {
            host: self.host,
            replica,
            machine: self.machine,
            attempt: self.attempt_count,
            started_at,
        };
        self.pending_attempts.push(id);
        id.send_to_replica(world, ReplicaInput::Open);
        let input = LinkInput::Connection(id, ConnectionInput::ConnectTimeout);
        schedule_input(
            world,
            self.machine,
            to_microseconds(ReconnectPolicy::CONNECT_TIMEOUT),
            input,
        );
        self.set_retry_timer(world);
    }

    fn finish_attempt(&mut self, world: &mut World, id: ConnectionId, is_accepted: bool) {
        self.pending_attempts.retain(|other| *other != id);
        if is_accepted {
            self.close_connections(world);
            self.connection = Some(id);
            self.policy.handle_connected(MonotonicTime(world.now_us));
        } else {
            id.send_to_replica(world, ReplicaInput::Close);
            self.handle_failure(world);
        }
    }

    fn handle_failure(&mut self, world: &mut World) {
        self.policy.handle_failure(MonotonicTime(world.now_us));
        self.set_retry_timer(world);
    }

    fn set_retry_timer(&self, world: &mut World) {
        let delay_us = self.policy.poll_timeout().0 - world.now_us;
        schedule_input(world, self.machine, delay_us, LinkInput::RetryTimeout);
    }
}
