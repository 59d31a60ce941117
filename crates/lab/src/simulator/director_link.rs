//! The host's end of a control connection: an ordered, reliable stream that reconnects.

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
        let input = HostInput::Link { connection: self, input: Box::new(input), delayed: false };
        world.schedule_after(delay_us, Input::Host(self.host, input));
    }
}

pub(super) struct DirectorLink {
    pub connection: ConnectionId,
    pub is_connected: bool,
    /// Added to each message from the director.
    pub delay_us: i64,
    last_delivery_us: i64,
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
            last_delivery_us: i64::MIN,
            retry_limit_us: MIN_RETRY_LIMIT_US,
            random,
        }
    }

    /// Closes the connection, and tries the next replica after a random backoff.
    pub fn reconnect(&mut self, world: &mut World) {
        self.connection.send_to_replica(world, ReplicaInput::Close);
        self.is_connected = false;
        self.last_delivery_us = i64::MIN;
        self.connection.attempt += 1;
        self.connection.replica = (self.connection.replica + 1) % world.workload.replica_count;
        let delay_us = self.random.random_range(0..self.retry_limit_us);
        self.retry_limit_us = MAX_RETRY_LIMIT_US.min(2 * self.retry_limit_us);
        self.connection.schedule_input(world, delay_us, LinkInput::RetryTimeout);
    }

    /// Schedules `input` for the host, after `delay_us` and earlier data if it is stream data.
    pub fn delay_input(
        &mut self,
        world: &mut World,
        connection: ConnectionId,
        input: Box<LinkInput>,
    ) {
        let mut time_us = world.now_us;
        if connection == self.connection
            && matches!(*input, LinkInput::Message(_) | LinkInput::Closed)
            && self.is_connected
        {
            self.last_delivery_us = self.last_delivery_us.max(time_us + self.delay_us);
            time_us = self.last_delivery_us;
        }
        let input = HostInput::Link { connection, input, delayed: true };
        world.schedule_at(time_us, Input::Host(connection.host, input));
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
