//! Applies the workload's faults to real processes and to the proxies.

use std::time::Duration;

use anyhow::{Context, bail};

use super::deployment::Deployment;
use crate::fault::{ActiveFault, Fault, FaultKind, FaultTarget, Phase, Victim};
use crate::playback::Playback;
use crate::workload::{Action, Clock, Host, Workload};

const PROVOKED_WRITE_PERIOD: Duration = Duration::from_secs(1);
const PROVOKED_WRITE_INTERVAL: Duration = Duration::from_millis(50);

/// Fails if `workload` has an action that only the simulator can apply.
pub(super) fn validate_workload(workload: &Workload) -> anyhow::Result<()> {
    for timed_action in &workload.timeline {
        let description = match &timed_action.action {
            Action::StartFault(Fault { kind, victim, .. }) => match (kind, victim) {
                (
                    FaultKind::ReplaceProcess
                    | FaultKind::StagePause
                    | FaultKind::StageSlowdown(_)
                    | FaultKind::BusyShare(_)
                    | FaultKind::LanTraffic(_),
                    _,
                ) => format!("kind={kind}"),
                (
                    FaultKind::DirectorRestore | FaultKind::DirectorDiskRollback,
                    Victim::AllReplicas,
                ) => {
                    format!("kind={kind} with victim=all_replicas")
                }
                _ => continue,
            },
            Action::Change(change) if !change.removed_hosts.is_empty() => {
                "op=remove_host".to_owned()
            }
            _ => continue,
        };
        bail!("the process engine cannot apply {description}; use --engine sim");
    }
    Ok(())
}

pub(super) fn needs_emulated_replicas(workload: &Workload) -> bool {
    workload.list_fault_kinds().any(FaultKind::needs_emulated_replica)
}

/// A scenario whose clocks all have at most the default error runs the production command.
pub(super) fn needs_emulated_host(workload: &Workload, host: &Host) -> bool {
    let may_step = workload.list_faults().any(|fault| {
        let names_other_host = matches!(&fault.victim, Victim::Host(name) if *name != host.name);
        matches!(fault.kind, FaultKind::ClockStepMs(_))
            && fault.session == host.session
            && !names_other_host
    });
    may_step
        || host.clock != Clock::default()
            && workload.hosts.iter().any(|host| host.clock.is_faulty())
}

/// Returns the parts of `workload` that only the simulator applies.
pub(super) fn list_unsupported_conditions(workload: &Workload) -> Vec<String> {
    let (daemon_hosts, control_hosts) = workload.hosts.split_at(workload.count_daemon_hosts());
    let has_clock_error = |host: &Host| host.clock != Clock::default();
    let mut conditions = Vec::new();
    if daemon_hosts.iter().any(|host| has_clock_error(host) && !needs_emulated_host(workload, host))
    {
        let Clock { offset_ms, drift_ppm } = Clock::DEFAULT_MAX_ERROR;
        conditions.push(format!("clock errors within {offset_ms} ms and {drift_ppm} ppm"));
    }
    if control_hosts.iter().any(has_clock_error) {
        conditions.push("clock offset and drift of control hosts".to_owned());
    }
    if control_hosts.iter().any(|host| host.director_delay_us > 0) {
        conditions.push("director delay of control hosts".to_owned());
    }
    conditions
}

impl Deployment {
    pub(super) fn skew_host_clocks(&mut self, workload: &Workload) -> anyhow::Result<()> {
        let hosts = self.hosts.iter_mut().zip(&workload.hosts);
        hosts.filter(|(_, host)| needs_emulated_host(workload, host)).try_for_each(
            |(host, Host { clock, .. })| {
                host.node.update_machine(|machine| {
                    machine.clock_offset_us = i64::from(clock.offset_ms) * 1000;
                    machine.clock_drift_ppm = clock.drift_ppm;
                })
            },
        )
    }

    /// Makes every replica write, so that a disk fault takes effect at once in an idle group. A
    /// request to create an existing session is refused only after it is committed.
    fn provoke_writes(&self, workload: &Workload) {
        let client = self.directors.client.clone();
        let session = workload.sessions[0].name.clone();
        tokio::spawn(tokio::time::timeout(PROVOKED_WRITE_PERIOD, async move {
            loop {
                let result = client.create_session(&session).await;
                tracing::debug!(?result, "provoked a write");
                tokio::time::sleep(PROVOKED_WRITE_INTERVAL).await;
            }
        }));
    }

    /// Saves the data directories for a later rollback.
    pub(super) fn prepare_faults(&self, workload: &Workload) -> anyhow::Result<()> {
        if workload.list_fault_kinds().any(|kind| kind == FaultKind::DirectorDiskRollback) {
            for replica in &self.directors.replicas {
                replica.node.back_up_data(&replica.data_directory)?;
            }
        }
        Ok(())
    }

    pub(super) fn apply_fault(
        &mut self,
        playback: &Playback,
        fault: &ActiveFault,
        phase: Phase,
    ) -> anyhow::Result<()> {
        match phase {
            Phase::Start => self.media_network.start_fault(fault),
            Phase::End => self.media_network.end_fault(fault.index),
        }
        self.update_director_links(fault, phase);
        let result = match &fault.target {
            FaultTarget::Partition(nodes) => nodes.replicas.iter().try_for_each(|&replica| {
                self.apply_replica_fault(replica, FaultKind::DirectorPartition, phase)
            }),
            &FaultTarget::Host { host, .. } => {
                self.apply_host_fault(playback, host as usize, fault.kind, phase)
            }
            FaultTarget::Replicas(replicas) => replicas
                .iter()
                .try_for_each(|&replica| self.apply_replica_fault(replica, fault.kind, phase)),
        };
        if let (FaultKind::DirectorDiskFull | FaultKind::DirectorPowerLoss, Phase::Start) =
            (fault.kind, phase)
        {
            self.provoke_writes(&playback.workload);
        }
        result.with_context(|| {
            format!("cannot apply phase={phase:?} of fault={:?}", fault.description)
        })
    }

    fn update_director_links(&mut self, fault: &ActiveFault, phase: Phase) {
        match phase {
            Phase::Start => self.active_faults.push(fault.clone()),
            Phase::End => self.active_faults.retain(|other| other.index != fault.index),
        }
        self.site_proxies.apply_partitions(&self.active_faults);
        for (links, host) in self.director_links.iter().zip(0..) {
            for (replica, link) in links.iter().enumerate() {
                let mut faults = self.active_faults.iter();
                let blocked = faults.any(|fault| fault.blocks_director_link(host, replica));
                link.send_modify(|link| link.blocked = blocked);
            }
        }
    }

    fn apply_host_fault(
        &mut self,
        playback: &Playback,
        host: usize,
        kind: FaultKind,
        phase: Phase,
    ) -> anyhow::Result<()> {
        use FaultKind::*;
        self.hosts[host].node.apply_fault(kind, phase)?;
        let links = self.director_links[host].iter();
        match (kind, phase) {
            (StalledReader, _) => {
                playback.hosts[host].reader_stalled.send_replace(phase == Phase::Start);
            }
            (DirectorDelay(delay), Phase::Start) => {
                links.for_each(|link| link.send_modify(|link| link.delay_to_client += delay.0))
            }
            (DirectorDelay(delay), Phase::End) => {
                links.for_each(|link| link.send_modify(|link| link.delay_to_client -= delay.0))
            }
            (AddressChange, Phase::Start) => self.udp_proxy.change_address(host),
            _ => {}
        }
        Ok(())
    }

    fn apply_replica_fault(
        &mut self,
        index: usize,
        kind: FaultKind,
        phase: Phase,
    ) -> anyhow::Result<()> {
        use FaultKind::*;
        // A group that runs elsewhere has its partition applied there.
        let Some(replica) = self.directors.replicas.get_mut(index) else { return Ok(()) };
        replica.node.apply_fault(kind, phase)?;
        match (kind, phase) {
            (DirectorPartition, Phase::Start) => self.replica_network.isolate_replica(index),
            (DirectorPartition, Phase::End) => self.replica_network.reconnect_replica(index),
            (_, Phase::End) => replica.node.end_data_loss(kind, &replica.data_directory)?,
            _ => {}
        }
        self.replica_network.identify_replicas(&self.directors);
        Ok(())
    }
}
