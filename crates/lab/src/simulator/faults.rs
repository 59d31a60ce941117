//! Applies the workload's faults to the simulated machines, networks and replicas.

use std::sync::Arc;

use anyhow::Result;
use trackmesh_checker::{Event, HostIndex};

use super::Simulation;
use super::director_link::ControlNetwork;
use super::host::SimulatedHost;
use super::world::MachineIndex;
use crate::fault::{Fault, FaultKind, FaultTarget, Phase};
use crate::network::NetworkConfig;

impl Simulation<'_> {
    pub(super) fn start_fault(&mut self, fault: &Fault) -> Result<()> {
        let world = &mut self.world;
        let mut view = self.crew.observe_routes(world, fault.session);
        let hosts = self.current_machines.iter().map(|&machine| &self.hosts[machine as usize]);
        view.sent_bytes = hosts.map(SimulatedHost::count_recent_bytes).collect();
        view.leader = Some(self.group.last_leader);
        let mut fault = self.selector.resolve_fault(world.workload, fault, &view)?;
        fault.list_events(world.workload).for_each(|event| world.record_event(event));

        let get_machine = |host: HostIndex| self.current_machines[host as usize];
        match &mut fault.target {
            FaultTarget::Host { host, peer } => {
                (*host, *peer) = (get_machine(*host), peer.map(get_machine))
            }
            FaultTarget::Partition(nodes) => {
                nodes.hosts = nodes.hosts.iter().copied().map(get_machine).collect()
            }
            FaultTarget::Replicas(_) => {}
        }
        self.hosts.iter_mut().for_each(|host| host.uplink.start_fault(&fault));
        self.hosts.iter_mut().for_each(|host| host.downlink.start_fault(&fault));
        world.control_network.faults.push(fault.clone());
        self.machine_faults.insert(fault.index, fault.clone());
        match (&fault.target, fault.kind) {
            (&FaultTarget::Host { host, .. }, FaultKind::ReplaceProcess) => self.add_machine(host),
            (&FaultTarget::Host { host, .. }, kind) => {
                self.hosts[host as usize].start_fault(world, kind)?
            }
            (FaultTarget::Replicas(replicas), kind) => {
                if matches!(kind, FaultKind::DirectorRestore | FaultKind::DirectorDiskRollback)
                    && replicas.len() == world.workload.replica_count
                {
                    self.group.prepare_restore(world, kind)?;
                    self.crew.handle_restore();
                }
                self.group.start_fault(world, replicas, kind)
            }
            (FaultTarget::Partition(nodes), _) => {
                let replicas = Vec::from_iter(nodes.replicas.iter().copied());
                self.group.start_fault(world, &replicas, FaultKind::DirectorPartition)
            }
        }
        Ok(())
    }

    pub(super) fn end_fault(&mut self, index: u32) -> Result<()> {
        let Some(fault) = self.machine_faults.remove(&index) else { return Ok(()) };
        let world = &mut self.world;
        self.selector.end_fault(index);
        world.record_event(Event::FaultEnded { fault: index });
        self.hosts.iter_mut().for_each(|host| host.uplink.end_fault(index));
        self.hosts.iter_mut().for_each(|host| host.downlink.end_fault(index));
        ControlNetwork::end_fault(world, index);
        match fault.target {
            FaultTarget::Host { host, .. } => {
                if matches!(fault.kind, FaultKind::Crash | FaultKind::Hang | FaultKind::Leave) {
                    let host = world.machine_hosts[host as usize];
                    world.record_event(Event::HostRestarted { host });
                }
                self.hosts[host as usize].end_fault(world, fault.kind)
            }
            FaultTarget::Replicas(replicas) => self.group.end_fault(world, &replicas, fault.kind),
            FaultTarget::Partition(nodes) => self.group.end_fault(
                world,
                &Vec::from_iter(nodes.replicas),
                FaultKind::DirectorPartition,
            ),
        }
    }

    pub(super) fn apply_stall(&mut self, index: u32, phase: Phase) -> Result<()> {
        let fault = &self.machine_faults[&index];
        let FaultTarget::Host { host, .. } = fault.target else {
            unreachable!("only a host stalls");
        };
        let stage =
            matches!(fault.kind, FaultKind::MachineStalls(_)).then_some(FaultKind::StagePause);
        stage.into_iter().chain([FaultKind::Pause]).try_for_each(|kind| match phase {
            Phase::Start => self.hosts[host as usize].start_fault(&mut self.world, kind),
            Phase::End => self.hosts[host as usize].end_fault(&mut self.world, kind),
        })
    }

    /// Starts another process of the host of `old_machine`, on a new machine.
    fn add_machine(&mut self, old_machine: MachineIndex) {
        let host = self.world.machine_hosts[old_machine as usize];
        let mut network = NetworkConfig::clone(&self.hosts[0].uplink.config);
        self.current_machines[host as usize] = network.add_machine(old_machine);
        self.world.machine_hosts.push(host);
        self.world.record_event(Event::HostRestarted { host });
        self.hosts[old_machine as usize].is_superseded = true;
        let network = Arc::new(network);
        self.hosts.iter_mut().for_each(|host| host.uplink.config = network.clone());
        let machine = self.current_machines[host as usize];
        let mut replacement = SimulatedHost::new(&mut self.world, machine, &network);
        self.machine_faults.values().for_each(|fault| replacement.uplink.start_fault(fault));
        self.hosts.push(replacement);
    }
}
