//! The host's end of a control connection: an ordered, reliable stream that reconnects.

use std::collections::VecDeque;

use rand::RngExt;
use trackmesh_checker::HostIndex;
use trackmesh_host_core::HostCore;
use trackmesh_protocol::control::DirectorMessage;
use trackmesh_protocol::time::MonotonicTime;

use super::group::GroupInput;
use super::host::HostInput;
use super::replica::ReplicaInput;
use super::world::{Input, World};
use crate::random::{Random, derive_random};

const CONNECT_TIMEOUT_US: i64 = 1_000_000;
const MIN_RETRY_LIMIT_US: i64 = 50_000;
const MAX_RETRY_LIMIT_US: i64 = 800_000;
/// All replicas are at this site.
const DIRECTOR_SITE: usize = 0;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct ConnectionId {
    pub host: HostIndex,
    pub replica: usize,
    attempt: u32,
}

pub(super) enum LinkInput {
    RetryTimeout,
    ConnectTimeout,
    Accepted,
    Message(DirectorMessage),
    Closed,
    /// The oldest delayed input may be due.
    DelayTimeout,
}

impl ConnectionId {
    pub fn send_to_host(self, world: &mut World, input: LinkInput) {
        let network = &world.workload.network;
        let site = network.access_links[self.host as usize].site;
        self.schedule_input(world, network.site_delays_us[DIRECTOR_SITE][site], input);
    }

    pub fn send_to_replica(self, world: &mut World, input: ReplicaInput) {
        let network = &world.workload.network;
        let site = network.access_links[self.host as usize].site;
        world.schedule_after(
            network.site_delays_us[site][DIRECTOR_SITE],
            GroupInput::Connection(self, input),
        );
    }

    fn schedule_input(self, world: &mut World, delay_us: i64, input: LinkInput) {
        let input = HostInput::Link { connection: self, input: Box::new(input) };
        world.schedule_after(delay_us, Input::Host(self.host, input));
    }
}

pub(super) struct DirectorLink {
    pub connection: ConnectionId,
    pub is_connected: bool,
    /// Added to each message from the director.
    delay_us: i64,
    /// Stream data that waits for `delay_us`, with its arrival time.
    delayed_inputs: VecDeque<(i64, Box<LinkInput>)>,
    retry_limit_us: i64,
    random: Random,
}

impl DirectorLink {
    pub fn new(world: &World, host: HostIndex) -> Self {
        let mut random = derive_random(world.workload.seed, "director link", host);
        let replica = random.random_range(0..world.workload.replica_count);
        Self {
            connection: ConnectionId { host, replica, attempt: 0 },
            is_connected: false,
            delay_us: world.workload.hosts[host as usize].director_delay_us,
            delayed_inputs: VecDeque::new(),
            retry_limit_us: MIN_RETRY_LIMIT_US,
            random,
        }
    }

    /// Closes the connection, and tries the next replica after a random backoff.
    pub fn reconnect(&mut self, world: &mut World) {
        self.connection.send_to_replica(world, ReplicaInput::Close);
        self.is_connected = false;
        self.delayed_inputs.clear();
        self.connection.attempt += 1;
        self.connection.replica = (self.connection.replica + 1) % world.workload.replica_count;
        let delay_us = self.random.random_range(0..self.retry_limit_us);
        self.retry_limit_us = MAX_RETRY_LIMIT_US.min(2 * self.retry_limit_us);
        self.connection.schedule_input(world, delay_us, LinkInput::RetryTimeout);
    }

    /// Queues `input` if it is stream data. Returns the input that the host receives now, if any.
    pub fn delay_input(
        &mut self,
        world: &mut World,
        input: Box<LinkInput>,
    ) -> Option<Box<LinkInput>> {
        match *input {
            LinkInput::Message(_) | LinkInput::Closed if self.is_connected => {
                self.delayed_inputs.push_back((world.now_us, input));
                self.connection.schedule_input(world, self.delay_us, LinkInput::DelayTimeout);
                None
            }
            LinkInput::DelayTimeout => (self.delayed_inputs)
                .pop_front_if(|(arrival_us, _)| *arrival_us + self.delay_us <= world.now_us)
                .map(|(_, input)| input),
            _ => Some(input),
        }
    }

    /// The new delay also applies to queued inputs, so a fault has no effect after its end.
    pub fn add_delay(&mut self, world: &mut World, delay_us: i64) {
        self.delay_us += delay_us;
        for (arrival_us, _) in &self.delayed_inputs {
            let remaining_us = arrival_us + self.delay_us - world.now_us;
            self.connection.schedule_input(world, remaining_us, LinkInput::DelayTimeout);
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
            LinkInput::RetryTimeout => {
                self.connection.send_to_replica(world, ReplicaInput::Open);
                self.connection.schedule_input(
                    world,
                    CONNECT_TIMEOUT_US,
                    LinkInput::ConnectTimeout,
                );
            }
            LinkInput::DelayTimeout => {}
            LinkInput::ConnectTimeout if self.is_connected => {}
            LinkInput::ConnectTimeout | LinkInput::Closed => {
                if self.is_connected {
                    core.handle_director_disconnected();
                }
                self.reconnect(world);
            }
            LinkInput::Accepted => {
                self.is_connected = true;
                core.handle_director_connected(now);
            }
            LinkInput::Message(message) => {
                if matches!(message, DirectorMessage::Pong { .. }) {
                    self.retry_limit_us = MIN_RETRY_LIMIT_US;
                }
                core.handle_director_message(now, message);
            }
        }
    }
}
