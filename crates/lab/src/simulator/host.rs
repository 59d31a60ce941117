//! One host machine: its process, clock, socket and frame reader.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use rand::RngExt;
use trackmesh_checker::{Event, HostIndex};
use trackmesh_host_core::{
    DeliveredFrame, FrameAnnotations, HostConfig, HostCore, HostEvent, ReadableFrame, ReaderCursor,
};
use trackmesh_protocol::control::{InstanceId, Rejection};
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::keys::PrivateKey;
use trackmesh_protocol::route::compute_transfer_bytes;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp, to_microseconds};

use super::SAMPLE_INTERVAL_US;
use super::crew::derive_invitation;
use super::director_link::{DirectorLink, LinkInput};
use super::stage::{FinishedJob, SimulatedStages};
use super::world::{Input, MachineIndex, World, compute_timer_delay_us};
use crate::fault::FaultKind;
use crate::network::{Downlink, NetworkConfig, Uplink};
use crate::random::{Random, derive_random};
use crate::workload::{Broadcast, CapturedFrame, Track};

/// Host 0's address. No real socket ever uses these addresses.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
/// A paused host keeps datagrams and frames until it has this many inputs.
const MAX_BACKLOG_LENGTH: usize = 2048;
/// A stalled reader loses the oldest frames beyond this count.
const MAX_UNREAD_FRAMES: usize = 2048;
/// How long a live broadcast has been running when its host's process starts.
const BROADCAST_LEAD_US: i64 = 2_000_000;
const MAX_CONSECUTIVE_TIMEOUTS: usize = 16;
const RECENT_SAMPLE_COUNT: usize = (2_000_000 / SAMPLE_INTERVAL_US) as usize;

pub(super) enum HostInput {
    /// A datagram that has yet to pass the downlink.
    Arrival(Datagram),
    Datagram(Datagram),
    Link(Box<LinkInput>),
    Frame(CapturedFrame, SessionTimestamp),
    StageResult(Box<FinishedJob>),
    Timer,
}

pub(super) struct Datagram {
    source: SocketAddr,
    destination_port: u16,
    pub payload: Vec<u8>,
}

pub(super) struct SimulatedHost {
    pub uplink: Uplink,
    pub downlink: Downlink,
    /// Whether a replacement process has started on another machine.
    pub is_superseded: bool,
    index: HostIndex,
    machine: MachineIndex,
    address: SocketAddr,
    /// `None` while no process runs.
    core: Option<Box<HostCore>>,
    director: DirectorLink,
    stages: SimulatedStages,
    random: Random,
    clock_offset_us: i64,
    timer_us: i64,
    /// The active faults of this machine.
    faults: Vec<FaultKind>,
    /// The total of `FaultKind::LanTraffic`.
    lan_bytes: u64,
    pause_count: u32,
    backlog: Vec<HostInput>,
    /// The latest capture at which the host knew the session time.
    last_capture: Option<(i64, SessionTimestamp)>,
    /// Like real encoders' frames, pictures wait while the host verifies its clock after a pause.
    waiting_frames: VecDeque<(CapturedFrame, SessionTimestamp)>,
    reader_stall_count: u32,
    unread_frames: VecDeque<DeliveredFrame>,
    cursor: ReaderCursor,
    transmit_buffer: Vec<u8>,
    /// The uplink's byte count at each recent sample, oldest first.
    sent_byte_samples: VecDeque<u64>,
}

impl SimulatedHost {
    pub fn new(world: &mut World, machine: MachineIndex, network: &Arc<NetworkConfig>) -> Self {
        let mut host = Self {
            uplink: Uplink::new(network.clone(), machine, world.workload.seed),
            downlink: Downlink::new(network, machine),
            is_superseded: false,
            index: world.machine_hosts[machine as usize],
            machine,
            address: (Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + machine), 1024).into(),
            core: None,
            director: DirectorLink::new(world, machine),
            stages: SimulatedStages::default(),
            random: derive_random(world.workload.seed, "host process", machine),
            clock_offset_us: 0,
            timer_us: i64::MIN,
            faults: Vec::new(),
            lan_bytes: 0,
            pause_count: 0,
            backlog: Vec::new(),
            last_capture: None,
            waiting_frames: VecDeque::new(),
            reader_stall_count: 0,
            unread_frames: VecDeque::new(),
            cursor: ReaderCursor::default(),
            transmit_buffer: Vec::new(),
            sent_byte_samples: vec![0; RECENT_SAMPLE_COUNT].into(),
        };
        if let Some(broadcast) = host.get_broadcast(world) {
            let start_us = broadcast.start_us.unwrap_or(world.now_us - BROADCAST_LEAD_US);
            host.uplink.start_broadcast(start_us, broadcast.bitrate_bps);
        }
        host.start_process(world);
        host
    }

    /// A replacement's machine has no broadcast.
    fn get_broadcast(&self, world: &World) -> Option<Broadcast> {
        world.workload.hosts.get(self.machine as usize)?.broadcast
    }

    fn start_process(&mut self, world: &mut World) {
        let workload = world.workload;
        let settings = &workload.hosts[self.index as usize];
        // The random part gives each process its own timer phase.
        self.clock_offset_us = i64::from(settings.clock.offset_ms) * 1000
            + self.random.random_range(0..1000)
            - world.now_us;
        let config = HostConfig {
            session: workload.get_host_session(self.index).name.clone(),
            invitation: derive_invitation(self.index),
            private_key: PrivateKey(derive_random(workload.seed, "host key", self.index).random()),
            instance: InstanceId(self.machine.into()),
            addresses: vec![self.address],
            uplink_limit_bps: (!settings.measures_uplink).then_some(settings.uplink_limit_bps),
            seed: self.random.random(),
            process_history: Default::default(),
            trace: true,
        };
        self.core = Some(Box::new(HostCore::new(config, self.read_clock(world))));
        self.stages.end_stages();
        self.backlog.clear();
        self.last_capture = None;
        self.waiting_frames.clear();
        self.unread_frames.clear();
        self.cursor = ReaderCursor::default();
        self.director.start_connecting(world);
    }

    fn read_clock(&self, world: &World) -> MonotonicTime {
        let drift_ppm = i64::from(world.workload.hosts[self.index as usize].clock.drift_ppm);
        MonotonicTime(world.now_us + world.now_us * drift_ppm / 1_000_000 + self.clock_offset_us)
    }

    pub fn get_session_timestamp(&self, world: &World) -> Option<SessionTimestamp> {
        self.core.as_ref()?.get_session_timestamp(self.read_clock(world))
    }

    #[cfg(test)]
    pub fn get_status(&self, world: &World) -> Option<trackmesh_host_core::HostStatus> {
        Some(self.core.as_ref()?.get_status(self.read_clock(world)))
    }

    pub fn publish_frame(&mut self, world: &mut World, frame: CapturedFrame) -> Result<()> {
        let timestamp = self.get_session_timestamp(world);
        self.last_capture = timestamp.map(|it| (world.now_us, it)).or(self.last_capture);
        let has_pictures = world.workload.tracks[frame.track as usize].has_pictures;
        let timestamp = timestamp.or_else(|| {
            let (time_us, last) =
                self.last_capture.filter(|_| has_pictures && self.core.is_some())?;
            Some(SessionTimestamp(last.0 + (world.now_us - time_us) as u64))
        });
        self.record_event(world, frame.to_event(timestamp));
        timestamp.map_or(Ok(()), |timestamp| {
            self.handle_input(world, HostInput::Frame(frame, timestamp))
        })
    }

    /// Of a superseded process, only frames are recorded, as its own kinds of event.
    fn record_event(&self, world: &mut World, event: Event) {
        let event = match event {
            event if !self.is_superseded => event,
            Event::FramePublished(frame) => Event::SupersededFramePublished(frame),
            Event::FrameDelivered(frame) => Event::SupersededFrameDelivered(frame),
            Event::HarnessError { .. } => event,
            _ => return,
        };
        world.record_event(event);
    }

    pub fn handle_input(&mut self, world: &mut World, input: HostInput) -> Result<()> {
        match input {
            HostInput::Arrival(datagram) => {
                let time_us = self.downlink.receive_datagram(world.now_us, datagram.payload.len());
                let time_us = time_us.filter(|_| datagram.destination_port == self.address.port());
                let input = HostInput::Datagram(datagram);
                match time_us {
                    Some(time_us) if time_us == world.now_us => self.handle_input(world, input)?,
                    Some(time_us) => world.schedule_at(time_us, Input::Host(self.machine, input)),
                    None => {}
                }
            }
            HostInput::Link(input) => {
                if let Some(input) = self.director.delay_input(world, input) {
                    self.pass_to_process(world, HostInput::Link(input))?;
                }
            }
            HostInput::StageResult(job)
                if self.stages.compute_remaining_us(world.now_us, &job) > 0 =>
            {
                self.schedule_stage_result(world, job)
            }
            HostInput::Timer if world.now_us != self.timer_us => {}
            _ => self.pass_to_process(world, input)?,
        }
        Ok(())
    }

    fn pass_to_process(&mut self, world: &mut World, input: HostInput) -> Result<()> {
        if self.pause_count == 0 {
            self.pass_to_core(world, input);
            return self.run_core(world);
        }
        let is_reliable = matches!(input, HostInput::Link(_) | HostInput::StageResult(_));
        if self.backlog.len() < MAX_BACKLOG_LENGTH || is_reliable {
            self.backlog.push(input);
        }
        Ok(())
    }

    /// The core's refusals of datagrams and frames show in the recording as missed frames.
    fn pass_to_core(&mut self, world: &mut World, input: HostInput) {
        let now = self.read_clock(world);
        let Some(core) = &mut self.core else { return };
        match input {
            HostInput::Datagram(datagram) => {
                _ = core.handle_datagram(now, datagram.source, &datagram.payload);
                world.free_payloads.push(datagram.payload);
            }
            HostInput::Link(input) => self.director.handle_input(world, core, now, *input),
            HostInput::StageResult(job) if self.stages.is_current(&job) => {
                core.handle_stage_result(now, job.input, job.timestamp, job.result)
            }
            HostInput::Frame(frame, timestamp) => {
                let is_verified = core.get_session_timestamp(now).is_some();
                let tracks = &world.workload.tracks;
                if !is_verified && tracks[frame.track as usize].has_pictures {
                    return self.waiting_frames.push_back((frame, timestamp));
                }
                let waiting_count = if is_verified { self.waiting_frames.len() } else { 0 };
                let waiting = self.waiting_frames.drain(..waiting_count);
                for (frame, timestamp) in waiting.chain([(frame, timestamp)]) {
                    publish_encodings(core, now, &tracks[frame.track as usize], frame, timestamp);
                }
            }
            _ => {}
        }
    }

    /// Handles expired timeouts, drains all outputs and sets the timer.
    fn run_core(&mut self, world: &mut World) -> Result<()> {
        let now = self.read_clock(world);
        for _ in 0..MAX_CONSECUTIVE_TIMEOUTS {
            if let Some(core) = self.core.as_mut().filter(|core| core.poll_timeout() <= now) {
                core.handle_timeout(now);
            }
            self.send_outputs(world, now);
            while let Some(event) = self.core.as_mut().and_then(|core| core.poll_event()) {
                self.handle_event(world, event)?;
            }
            let Some(timeout) = self.core.as_ref().map(|core| core.poll_timeout()) else {
                return Ok(());
            };
            if timeout > now {
                let timer_us = world.now_us + compute_timer_delay_us(now.0, timeout.0);
                if self.timer_us <= world.now_us || timer_us < self.timer_us {
                    self.timer_us = timer_us;
                    world.schedule_at(timer_us, Input::Host(self.machine, HostInput::Timer));
                }
                return Ok(());
            }
        }
        bail!("poll_timeout of host={} does not advance past now={}", self.index, now.0)
    }

    fn send_outputs(&mut self, world: &mut World, now: MonotonicTime) {
        let Some(core) = &mut self.core else { return };
        while let Some(transmit) = core.poll_transmit(now, &mut self.transmit_buffer) {
            let IpAddr::V4(ip) = transmit.destination.ip() else {
                unreachable!("simulated hosts have only IPv4 addresses");
            };
            let destination = ip.to_bits() - FIRST_ADDRESS.to_bits();
            let destination_port = transmit.destination.port();
            for payload in self.transmit_buffer[transmit.range].chunks(transmit.segment_size) {
                for time_us in self.uplink.send_datagram(world.now_us, destination, payload.len()) {
                    let datagram = Datagram {
                        source: self.address,
                        destination_port,
                        payload: world.copy_payload(payload),
                    };
                    world.schedule_at(
                        time_us,
                        Input::Host(destination, HostInput::Arrival(datagram)),
                    );
                }
            }
            self.transmit_buffer.clear();
        }
        while let Some(message) = core.poll_director_message() {
            self.director.send_message(world, message);
        }
    }

    fn handle_event(&mut self, world: &mut World, event: HostEvent) -> Result<()> {
        let host = self.index;
        let name = &world.workload.hosts[host as usize].name;
        match event {
            HostEvent::Joined { .. } | HostEvent::EditsChanged(_) => {}
            // The simulated host has no local readers, and its sources are never still.
            HostEvent::FramePublished(_)
            | HostEvent::EarlyFrame { .. }
            | HostEvent::StillPicture { .. } => {}
            HostEvent::StageJob { input, job } => {
                let job = self.stages.submit_job(world.now_us, input, &job);
                self.schedule_stage_result(world, Box::new(job));
            }
            HostEvent::ManifestApplied(manifest) => {
                self.record_event(
                    world,
                    Event::ManifestApplied { host, version: manifest.version },
                );
                world
                    .record_manifest_digest(world.workload.hosts[host as usize].session, &manifest);
            }
            HostEvent::Frame(frame) => {
                if self.unread_frames.len() == MAX_UNREAD_FRAMES {
                    self.unread_frames.pop_front();
                }
                self.unread_frames.push_back(frame);
                self.read_frames(world);
            }
            HostEvent::KeyframeRequested { track, .. } => {
                let tracks = &world.workload.get_host_session(host).tracks;
                world.keyframe_requests.extend(tracks.get(&format!("{name}/{track}")));
            }
            HostEvent::DirectorUnresponsive => self.director.disconnect(world),
            HostEvent::Rejected(Rejection::Fenced(_) | Rejection::Superseded(_))
                if self.is_superseded =>
            {
                self.exit_process(world)
            }
            HostEvent::Rejected(Rejection::Removed | Rejection::Unauthorized(_))
                if world.removed_hosts.contains(&host) =>
            {
                self.exit_process(world)
            }
            HostEvent::Rejected(rejection) => {
                let message = format!("host={name:?} was rejected: {rejection}");
                world.record_event(Event::HarnessError { message });
                self.exit_process(world);
            }
            HostEvent::Left => self.exit_process(world),
            HostEvent::Trace(_) if self.is_superseded => {}
            HostEvent::Trace(event) => world.record_trace(host, event)?,
        }
        Ok(())
    }

    fn schedule_stage_result(&self, world: &mut World, job: Box<FinishedJob>) {
        let delay_us = self.stages.compute_remaining_us(world.now_us, &job);
        world.schedule_after(delay_us, Input::Host(self.machine, HostInput::StageResult(job)));
    }

    fn read_frames(&mut self, world: &mut World) {
        let now = self.read_clock(world);
        while let Some(frame) = self.unread_frames.pop_front_if(|_| self.reader_stall_count == 0) {
            let Some(ReadableFrame { frame, needs_keyframe }) =
                self.cursor.accept_frame(now, frame)
            else {
                continue;
            };
            if let Some(core) = self.core.as_mut().filter(|_| needs_keyframe) {
                core.request_keyframe(now, &frame.metadata.track);
            }
            let event = world.workload.describe_delivery(
                self.index,
                &frame.metadata,
                &frame.payload,
                |_, _| None,
            );
            self.record_event(world, event);
        }
    }

    fn exit_process(&mut self, world: &mut World) {
        self.core = None;
        self.director.close_connections(world);
    }

    pub fn start_fault(&mut self, world: &mut World, kind: FaultKind) -> Result<()> {
        let now = self.read_clock(world);
        self.faults.push(kind);
        self.stages.apply_faults(world.now_us, &self.faults);
        match kind {
            FaultKind::Crash => self.exit_process(world),
            FaultKind::Hang => self.core = None,
            FaultKind::Pause => self.pause_count += 1,
            FaultKind::Leave => self.core.iter_mut().for_each(|core| core.begin_leave(now)),
            FaultKind::StalledReader => self.reader_stall_count += 1,
            FaultKind::DirectorDelay(delay) => {
                self.director.add_delay(world, to_microseconds(delay.0))
            }
            FaultKind::ClockStepMs(step_ms) => self.clock_offset_us += i64::from(step_ms) * 1000,
            FaultKind::AddressChange => self.address.set_port(self.address.port().wrapping_add(1)),
            _ => {}
        }
        self.resume_unless_paused(world)
    }

    pub fn end_fault(&mut self, world: &mut World, kind: FaultKind) -> Result<()> {
        if let Some(index) = self.faults.iter().position(|other| *other == kind) {
            self.faults.swap_remove(index);
        }
        self.stages.apply_faults(world.now_us, &self.faults);
        match kind {
            FaultKind::Crash | FaultKind::Hang | FaultKind::Leave if !self.is_superseded => {
                self.start_process(world)
            }
            FaultKind::ReplaceProcess => self.exit_process(world),
            FaultKind::Pause => self.pause_count -= 1,
            FaultKind::StalledReader => {
                self.reader_stall_count -= 1;
                self.read_frames(world);
            }
            FaultKind::DirectorDelay(delay) => {
                self.director.add_delay(world, -to_microseconds(delay.0))
            }
            _ => {}
        }
        self.resume_unless_paused(world)
    }

    /// Like the real driver, drains the socket before it handles anything else.
    fn resume_unless_paused(&mut self, world: &mut World) -> Result<()> {
        if self.pause_count > 0 {
            return Ok(());
        }
        let (datagrams, others): (Vec<_>, Vec<_>) =
            self.backlog.drain(..).partition(|input| matches!(input, HostInput::Datagram(_)));
        datagrams.into_iter().for_each(|input| self.pass_to_core(world, input));
        self.run_core(world)?;
        others.into_iter().try_for_each(|input| self.pass_to_process(world, input))
    }

    pub fn record_sent_bytes(&mut self, world: &mut World) {
        world.recording.records.extend(self.uplink.take_broadcast_records(world.now_us));
        let total_bytes = self.uplink.counters().sent_ip_bytes;
        let now = self.read_clock(world);
        let (interval, mut busy_share) = (Duration::from_micros(SAMPLE_INTERVAL_US as u64), 0.0);
        for kind in &self.faults {
            match kind {
                FaultKind::BusyShare(share) => busy_share += share,
                FaultKind::LanTraffic(rate) => {
                    self.lan_bytes += compute_transfer_bytes(rate.0, interval) as u64
                }
                _ => {}
            }
        }
        if let Some(core) = self.core.as_mut().filter(|_| self.pause_count == 0) {
            let other_bytes = self.uplink.count_broadcast_bytes() + self.lan_bytes;
            core.record_machine_bytes(now, total_bytes + other_bytes);
            core.record_busy_time(interval.mul_f64(f64::min(busy_share, 1.0)));
        }
        let ip_bytes = total_bytes - self.sent_byte_samples[RECENT_SAMPLE_COUNT - 1]
            + std::mem::take(&mut self.director.unrecorded_ip_bytes);
        self.sent_byte_samples.pop_front();
        self.sent_byte_samples.push_back(total_bytes);
        if ip_bytes > 0 {
            let interval_us = SAMPLE_INTERVAL_US as u32;
            self.record_event(world, Event::WireSent { host: self.index, interval_us, ip_bytes });
        }
    }

    pub fn count_recent_bytes(&self) -> u64 {
        self.uplink.counters().sent_ip_bytes - self.sent_byte_samples[0]
    }
}

fn publish_encodings(
    core: &mut HostCore,
    now: MonotonicTime,
    track: &Track,
    frame: CapturedFrame,
    timestamp: SessionTimestamp,
) {
    let metadata = PublishMetadata { keyframe: frame.keyframe, timestamp_us: Some(timestamp) };
    let annotations = FrameAnnotations { is_opaque: !track.has_pictures, ..Default::default() };
    for (rendition, payload) in frame.encode_payloads(track) {
        let name = &track.local_name;
        _ = core.publish_annotated_frame(now, name, rendition, metadata, &payload, &annotations);
    }
}
