//! Applies the workload's faults to real processes and to the proxies.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;

use super::deployment::Deployment;
use super::list_fault_kinds;
use crate::cluster::DirectorNode;
use crate::cluster::operating_system::Signal;
use crate::fault::{ActiveFault, FaultKind, FaultTarget, Phase};
use crate::playback::Playback;
use crate::workload::{Clock, Workload};

/// Returns false for the faults that need privileges, which the process engine skips.
pub(super) fn is_supported(kind: FaultKind) -> bool {
    use FaultKind::*;
    !matches!(kind, ClockStepMs(_) | DirectorClockStepMs(_) | DirectorDiskFull)
}

/// Returns the parts of `workload` that only the simulator applies.
pub(super) fn list_unsupported_conditions(workload: &Workload) -> Vec<String> {
    let mut conditions: Vec<_> = list_fault_kinds(workload)
        .filter_map(|kind| match kind {
            FaultKind::ClockStepMs(_) | FaultKind::DirectorClockStepMs(_) => Some("clock steps"),
            FaultKind::DirectorDiskFull => Some("a full disk"),
            FaultKind::DirectorPowerLoss => Some("loss of unsynced writes"),
            _ => None,
        })
        .collect();
    if workload.hosts.iter().any(|host| host.clock != Clock::default()) {
        conditions.push("clock offset and drift");
    }
    conditions.sort_unstable();
    conditions.dedup();
    conditions.into_iter().map(str::to_owned).collect()
}

impl Deployment {
    /// Saves the data directories for a later rollback.
    pub(super) fn prepare_faults(&self, workload: &Workload) -> anyhow::Result<()> {
        if list_fault_kinds(workload).any(|kind| kind == FaultKind::DirectorDiskRollback) {
            for replica in &self.directors.replicas {
                replica.node.send_signal(Signal::Stop)?;
                copy_directory(&replica.data_directory, &get_backup_path(replica))?;
                replica.node.send_signal(Signal::Continue)?;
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
        // A control host applies its own faults, from the roster.
        if matches!(fault.target, FaultTarget::Host { host, .. } if host as usize >= self.hosts.len())
        {
            return Ok(());
        }
        match phase {
            Phase::Start => self.media_network.start_fault(fault),
            Phase::End => self.media_network.end_fault(fault.index),
        }
        let result = match &fault.target {
            &FaultTarget::Host { host, .. } => {
                self.apply_host_fault(playback, host as usize, fault.kind, phase)
            }
            FaultTarget::Replicas(replicas) => replicas
                .iter()
                .try_for_each(|&replica| self.apply_replica_fault(replica, fault.kind, phase)),
        };
        result.with_context(|| {
            format!("cannot apply phase={phase:?} of fault={:?}", fault.description)
        })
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
        let link = &self.director_links[host];
        match (kind, phase) {
            (StalledReader, _) => {
                playback.hosts[host].reader_stalled.send_replace(phase == Phase::Start);
            }
            (DirectorDelay(delay), Phase::Start) => {
                link.send_modify(|link| link.delay_to_client += delay.0)
            }
            (DirectorDelay(delay), Phase::End) => {
                link.send_modify(|link| link.delay_to_client -= delay.0)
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
        let replica = &mut self.directors.replicas[index];
        replica.node.apply_fault(kind, phase)?;
        match (kind, phase) {
            (DirectorDiskLoss | DirectorDiskRollback, Phase::End) => {
                replica.node.kill_process();
                fs::remove_dir_all(&replica.data_directory)?;
                if kind == DirectorDiskRollback {
                    copy_directory(&get_backup_path(replica), &replica.data_directory)?;
                }
                replica.node.start_process()?;
            }
            (DirectorPartition, Phase::Start) => {
                self.replica_network.isolate_replica(index, replica.node.pid())
            }
            (DirectorPartition, Phase::End) => self.replica_network.reconnect_replica(index),
            _ => {}
        }
        Ok(())
    }
}

fn get_backup_path(replica: &DirectorNode) -> PathBuf {
    replica.data_directory.with_extension("backup")
}

/// A data directory contains only regular files.
fn copy_directory(source: &Path, destination: &Path) -> std::io::Result<()> {
    fs::create_dir_all(destination)?;
    fs::read_dir(source)?.try_for_each(|entry| {
        let entry = entry?;
        fs::copy(entry.path(), destination.join(entry.file_name())).map(drop)
    })
}
