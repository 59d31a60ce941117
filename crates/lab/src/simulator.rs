//! Runs the real host core, planner and director core on a virtual clock and network.

mod crew;
mod director_link;
mod event_queue;
mod faults;
mod group;
mod host;
mod replica;
mod stage;
mod storage;
mod trace;
mod world;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use trackmesh_checker::{HostIndex, Recording, TrackIndex};

use self::crew::Crew;
use self::group::DirectorGroup;
use self::host::SimulatedHost;
use self::world::{Input, MachineIndex, World};
use crate::fault::{ActiveFault, VictimSelector};
use crate::workload::{Action, DRAIN_US, FrameSource, Track, Workload};

const SAMPLE_INTERVAL_US: i64 = 50_000;
/// The time before the first frame in which hosts join and open their links.
const STARTUP_US: i64 = 1_000_000;
/// The checker's `late_delivery_tolerance_ms`. Only the hosts' clock error needs any here.
pub const LATE_DELIVERY_TOLERANCE_MS: u32 = 20;

/// Plays `workload` on the calling thread. The same workload always gives the same recording.
///
/// Writes each host's trace to `trace_directory`, if given. Fails if a timeout does not advance.
pub fn simulate(workload: &Workload, trace_directory: Option<&Path>) -> Result<Recording> {
    Simulation::new(workload, trace_directory)?.run_until(workload.end_us + DRAIN_US)
}

pub struct Simulation<'a> {
    world: World<'a>,
    /// By machine index.
    hosts: Vec<SimulatedHost>,
    /// By host index: the machine of the host's latest process.
    current_machines: Vec<MachineIndex>,
    group: DirectorGroup,
    crew: Crew<'a>,
    sources: Vec<FrameSource>,
    selector: VictimSelector,
    /// The active faults by index, with machines as their targets.
    machine_faults: BTreeMap<u32, ActiveFault>,
}

impl<'a> Simulation<'a> {
    pub fn new(workload: &'a Workload, trace_directory: Option<&Path>) -> Result<Self> {
        if let Some(Track { name, .. }) = workload.tracks.iter().find(|track| track.clip.is_some())
        {
            bail!("track={name:?} has a test_pattern, which only the process engine plays");
        }
        if !workload.pool_machines.is_empty() {
            bail!("only the process engine runs pool_machines");
        }
        let max_delay_us = workload.hosts.iter().map(|host| host.director_delay_us).max();
        let start_us = -STARTUP_US - 2 * max_delay_us.unwrap_or(0);
        let mut world = World::new(workload, start_us, trace_directory)?;
        let mut group = DirectorGroup::new(&mut world);
        let crew = Crew::set_up_sessions(&mut world, &mut group)?;
        let network = Arc::new(workload.network.clone());
        let hosts = (0..workload.hosts.len() as HostIndex)
            .map(|host| SimulatedHost::new(&mut world, host, &network))
            .collect();
        let mut sources = Vec::new();
        for (track, index) in workload.tracks.iter().zip(0..) {
            let source = FrameSource::new(workload, index);
            if workload.hosts[track.publisher as usize].carries_media {
                world.schedule_at(source.next_capture_time_us(), Input::Capture(index));
            }
            sources.push(source);
        }
        for (index, action) in workload.timeline.iter().enumerate() {
            world.schedule_at(action.time_us, Input::Action(index));
        }
        world.schedule_after(SAMPLE_INTERVAL_US, Input::Sample);
        Ok(Self {
            current_machines: world.machine_hosts.clone(),
            world,
            hosts,
            group,
            crew,
            sources,
            selector: VictimSelector::default(),
            machine_faults: BTreeMap::new(),
        })
    }

    /// Advances to `end_us`, and returns the records made since the previous call.
    pub fn run_until(&mut self, end_us: i64) -> Result<Recording> {
        while let Some(input) = self.world.advance_time(end_us) {
            let time_us = self.world.now_us;
            (self.handle_input(input))
                .with_context(|| format!("the simulation failed at time_us={time_us}"))?;
        }
        self.world.traces.flush_files()?;
        Ok(std::mem::take(&mut self.world.recording))
    }

    /// Returns a label for each cause for which a host has requested a repair.
    pub(crate) fn list_repair_coverage(&self) -> impl Iterator<Item = String> {
        let causes = self.world.traces.repair_causes.iter();
        causes.map(|cause| format!("repair: {cause:?}").to_lowercase())
    }

    fn handle_input(&mut self, input: Input) -> Result<()> {
        let world = &mut self.world;
        match input {
            Input::Host(machine, input) => {
                self.hosts[machine as usize].handle_input(world, input)?
            }
            Input::Group(input) => self.group.handle_input(world, *input)?,
            Input::Crew(input) => self.crew.handle_input(world, *input)?,
            Input::Capture(track) => self.capture_frame(track)?,
            Input::Action(index) => self.run_action(index)?,
            Input::Sample => {
                self.hosts.iter_mut().for_each(|host| host.record_sent_bytes(world));
                world.schedule_after(SAMPLE_INTERVAL_US, Input::Sample);
            }
        }
        Ok(())
    }

    fn capture_frame(&mut self, track: TrackIndex) -> Result<()> {
        let source = &mut self.sources[track as usize];
        if self.world.keyframe_requests.remove(&track) {
            source.request_keyframe();
        }
        let frame = source.capture_frame();
        self.world.schedule_at(source.next_capture_time_us(), Input::Capture(track));
        let publisher = self.world.workload.tracks[track as usize].publisher;
        let added_machines = self.world.workload.hosts.len()..self.hosts.len();
        for machine in std::iter::once(publisher as usize).chain(added_machines) {
            if self.world.machine_hosts[machine] == publisher {
                self.hosts[machine].publish_frame(&mut self.world, frame)?;
            }
        }
        Ok(())
    }

    fn run_action(&mut self, index: usize) -> Result<()> {
        let workload = self.world.workload;
        match &workload.timeline[index].action {
            Action::Change(change) => self.crew.enqueue_change(&mut self.world, change),
            Action::Edit(edit) => {
                let publisher = workload.tracks[edit.track as usize].publisher;
                let machine = self.current_machines[publisher as usize];
                let timestamp = self.hosts[machine as usize].get_session_timestamp(&self.world);
                self.crew.submit_edit(&mut self.world, *edit, timestamp);
            }
            Action::StartFault(fault) => self.start_fault(fault)?,
            Action::Stall(index, phase) => self.apply_stall(*index, *phase)?,
            Action::EndFault(index) => self.end_fault(*index)?,
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
