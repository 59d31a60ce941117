//! The virtual clock, its event queue, and the outputs that all simulated nodes share.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use trackmesh_checker::{Event, HostIndex, Recording, SessionIndex, TrackIndex};
use trackmesh_protocol::codec::encode_wire;
use trackmesh_protocol::manifest::Manifest;

use super::crew::CrewInput;
use super::director_link::ControlNetwork;
use super::event_queue::EventQueue;
use super::group::GroupInput;
use super::host::HostInput;
use super::trace::TraceCollector;
use crate::workload::Workload;

/// The resolution of the real drivers' timers.
const TIMER_RESOLUTION_US: i64 = 1000;

/// The first machine of each host has the host's index. Each replacement process adds a machine.
pub(super) type MachineIndex = u32;

#[derive(derive_more::From)]
pub(super) enum Input {
    Host(MachineIndex, HostInput),
    #[from(GroupInput)]
    Group(Box<GroupInput>),
    #[from(CrewInput)]
    Crew(Box<CrewInput>),
    Capture(TrackIndex),
    /// An index in `Workload::timeline`.
    Action(usize),
    Sample,
}

pub(super) struct World<'a> {
    pub workload: &'a Workload,
    /// The time of the node that is running.
    pub now_us: i64,
    pub recording: Recording,
    pub traces: TraceCollector,
    pub keyframe_requests: BTreeSet<TrackIndex>,
    /// By machine index.
    pub machine_hosts: Vec<HostIndex>,
    /// The hosts whose removal was submitted.
    pub removed_hosts: BTreeSet<HostIndex>,
    pub control_network: ControlNetwork,
    /// The site of the latest leader.
    pub leader_site: usize,
    /// The buffers of handled datagrams. The last ones are still in the CPU cache.
    pub free_payloads: Vec<Vec<u8>>,
    /// Each host is a node, and the directors with their client are the last one.
    queue: EventQueue<Input>,
}

impl<'a> World<'a> {
    pub fn new(
        workload: &'a Workload,
        now_us: i64,
        trace_directory: Option<&Path>,
    ) -> Result<Self> {
        let lookahead_us = workload.network.site_delays_us.iter().flatten().copied().min();
        Ok(Self {
            workload,
            now_us,
            recording: Recording { records: workload.list_declarations() },
            traces: TraceCollector::new(workload, trace_directory)?,
            keyframe_requests: BTreeSet::new(),
            machine_hosts: (0..workload.hosts.len() as HostIndex).collect(),
            removed_hosts: BTreeSet::new(),
            control_network: ControlNetwork::default(),
            leader_site: workload.replica_sites[0],
            free_payloads: Vec::new(),
            queue: EventQueue::new(
                workload.hosts.len() + 1,
                lookahead_us.unwrap_or(0),
                prefetch_input,
            ),
        })
    }

    /// A node's inputs with equal times are handled in the order in which they were scheduled.
    pub fn schedule_at(&mut self, time_us: i64, input: impl Into<Input>) {
        let input = input.into();
        let node = match input {
            Input::Host(machine, _) => Some(self.machine_hosts[machine as usize] as usize),
            Input::Capture(track) => Some(self.workload.tracks[track as usize].publisher as usize),
            Input::Group(_) | Input::Crew(_) => Some(self.workload.hosts.len()),
            Input::Action(_) | Input::Sample => None,
        };
        self.queue.push_input(node, time_us.max(self.now_us), input);
    }

    pub fn schedule_after(&mut self, delay_us: i64, input: impl Into<Input>) {
        self.schedule_at(self.now_us + delay_us, input);
    }

    /// Delivers `input` from a replica or the crew at `site` to the leader.
    pub fn send_to_leader(&mut self, site: usize, input: GroupInput) {
        self.schedule_after(self.workload.get_backbone_delay_us(site, self.leader_site), input);
    }

    /// Moves the clock to the next input and returns it, unless it is due after `end_us`.
    pub fn advance_time(&mut self, end_us: i64) -> Option<Input> {
        let (time_us, input) = self.queue.pop_input(end_us + 1)?;
        self.now_us = time_us;
        Some(input)
    }

    pub fn copy_payload(&mut self, payload: &[u8]) -> Vec<u8> {
        let mut buffer = self.free_payloads.pop().unwrap_or_default();
        payload.clone_into(&mut buffer);
        buffer
    }

    pub fn record_event(&mut self, event: Event) {
        self.recording.push(self.now_us, event);
    }

    pub fn record_manifest_digest(&mut self, session: SessionIndex, manifest: &Manifest) {
        let digest = crc32fast::hash(&encode_wire(manifest)).into();
        self.record_event(Event::ManifestDigestObserved {
            session,
            version: manifest.version,
            digest,
        });
    }
}

fn prefetch_input(input: &Input) {
    const CACHE_LINE_BYTES: usize = 64;
    if let Input::Host(_, HostInput::Arrival(datagram)) = input {
        let lines = datagram.payload.chunks(CACHE_LINE_BYTES);
        std::hint::black_box(lines.fold(0, |checksum, line| checksum ^ line[0]));
    }
}

/// Returns the delay until the first timer tick at or after `timeout_us`, on one node's clock.
pub(super) fn compute_timer_delay_us(now_us: i64, timeout_us: i64) -> i64 {
    const MAX_DELAY_US: i64 = 1_000_000;
    let timeout_us = timeout_us.min(now_us + MAX_DELAY_US);
    timeout_us + (-timeout_us).rem_euclid(TIMER_RESOLUTION_US) - now_us
}
