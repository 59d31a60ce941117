//! Runs one node, applies the faults whose victim it is, and records its resource usage.
//!
//! The supervisors of a session do not communicate. Each selects a fault's victim from the plan
//! or the leader that it reads at the same time as the others.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use trackmesh_checker::{Event, HostIndex, Process};
use trackmesh_client::DirectorClient;

use crate::cluster::Node;
use crate::fault::{
    ActiveFault, ClusterView, Fault, FaultKind, FaultTarget, Phase, Victim, VictimSelector,
};
use crate::playback::{Playback, describe_plan, list_backups, observe_leader};
use crate::workload::{Action, Clock, DRAIN_US, Workload};

/// How long before a fault the plan or the leader is read.
const OBSERVATION_LEAD_US: i64 = 1_500_000;
const PLAN_TIMEOUT: Duration = Duration::from_micros(OBSERVATION_LEAD_US as u64);
/// Expires whenever a replica is down, so it must leave time before the fault.
const LEADER_TIMEOUT: Duration = Duration::from_secs(1);
const USAGE_INTERVAL_US: i64 = 1_000_000;
const TRAFFIC_INTERVAL: Duration = Duration::from_millis(50);

pub struct SupervisedNode {
    pub node: Node,
    pub process: Process,
    pub client: DirectorClient,
    /// A client of each replica alone.
    pub replica_clients: Vec<DirectorClient>,
    /// A replica's data directory, if faults may delete it.
    pub data_directory: Option<PathBuf>,
    /// A file that holds the number of IP bytes that a host has sent.
    pub sent_bytes_file: Option<PathBuf>,
}

struct NodeSupervisor<'a> {
    playback: &'a Playback,
    node: Node,
    process: Process,
    data_directory: Option<PathBuf>,
    client: DirectorClient,
    replica_clients: Vec<DirectorClient>,
    selector: VictimSelector,
    next_sample_us: i64,
}

/// Returns when the workload ends, after killing the node.
pub(super) async fn supervise_node(
    playback: &Playback,
    supervised: SupervisedNode,
) -> anyhow::Result<()> {
    let SupervisedNode { node, process, client, replica_clients, data_directory, sent_bytes_file } =
        supervised;
    let replica_clients =
        replica_clients.into_iter().map(|client| client.with_timeout(LEADER_TIMEOUT));
    let supervisor = NodeSupervisor {
        playback,
        node,
        process,
        data_directory,
        client: client.with_timeout(PLAN_TIMEOUT),
        replica_clients: replica_clients.collect(),
        selector: VictimSelector::default(),
        next_sample_us: 0,
    };
    let (Process::Host(host), Some(path)) = (process, sent_bytes_file) else {
        return supervisor.run_timeline().await;
    };
    tokio::select! {
        result = supervisor.run_timeline() => result,
        result = record_traffic(playback, host, &path) => result,
    }
}

pub(super) fn read_byte_counter(path: &Path) -> anyhow::Result<u64> {
    let text = trackmesh_support::read_text_file(path)?;
    text.trim().parse().with_context(|| format!("sent_bytes_file={path:?} must contain an integer"))
}

/// Returns only with an error.
async fn record_traffic(playback: &Playback, host: HostIndex, path: &Path) -> anyhow::Result<()> {
    let recorder = &playback.recorder;
    playback.sleep_until(0).await;
    let (mut previous_bytes, mut previous_us) = (read_byte_counter(path)?, recorder.clock.now_us());
    loop {
        tokio::time::sleep(TRAFFIC_INTERVAL).await;
        let (total_bytes, time_us) = (read_byte_counter(path)?, recorder.clock.now_us());
        let ip_bytes = (total_bytes.checked_sub(previous_bytes))
            .with_context(|| format!("the counter in sent_bytes_file={path:?} decreased"))?;
        let interval_us = (time_us - previous_us) as u32;
        recorder.record_event_at(time_us, Event::WireSent { host, interval_us, ip_bytes });
        (previous_bytes, previous_us) = (total_bytes, time_us);
    }
}

/// Returns whether signals and restarts reproduce the whole fault.
fn is_process_fault(kind: FaultKind) -> bool {
    use FaultKind::*;
    matches!(kind, Crash | Hang | Pause | Leave | DirectorCrash | DirectorPause)
}

/// Describes the conditions of `workload` that a supervisor applies never, or not by default.
pub fn list_manual_conditions(workload: &Workload) -> Vec<String> {
    let faults = workload.list_faults().filter(|fault| !is_process_fault(fault.kind));
    let faults = faults.map(|Fault { index, kind, .. }| {
        let exception = match kind {
            kind if kind.replaces_data_directory() => " without --disposable-data-directory",
            kind if kind.needs_emulated_replica() => " unless it runs `lab run-node director`",
            _ => "",
        };
        format!("the fault with index={index} kind={kind}{exception}")
    });
    let has_skew = workload.hosts.iter().any(|host| host.clock != Clock::default());
    let has_broadcast = workload.hosts.iter().any(|host| host.broadcast.is_some());
    (faults.chain(has_skew.then(|| "clock offset and drift".to_owned())))
        .chain(has_broadcast.then(|| "the hosts' own broadcasts".to_owned()))
        .collect()
}

impl NodeSupervisor<'_> {
    async fn run_timeline(mut self) -> anyhow::Result<()> {
        self.sample_until(0).await;
        let mut fault_kinds = self.playback.workload.list_fault_kinds();
        if let Some(data_directory) = &self.data_directory
            && fault_kinds.any(|kind| kind == FaultKind::DirectorDiskRollback)
        {
            self.node.back_up_data(data_directory)?;
        }
        self.observe_leader().await;
        for timed_action in &self.playback.workload.timeline {
            match &timed_action.action {
                Action::StartFault(fault) => self.start_fault(fault, timed_action.time_us).await?,
                Action::EndFault(index) => self.end_fault(*index, timed_action.time_us).await?,
                _ => {}
            }
        }
        self.sample_until(self.playback.workload.end_us).await;
        self.observe_leader().await;
        self.sample_until(self.playback.workload.end_us + DRAIN_US).await;
        Ok(())
    }

    async fn sample_until(&mut self, time_us: i64) {
        let (process, recorder) = (self.process, &self.playback.recorder);
        while self.next_sample_us <= time_us {
            self.playback.sleep_until(self.next_sample_us).await;
            let may_leave =
                matches!(process, Process::Host(host) if self.selector.is_host_down(host));
            self.node.record_usage_or_exit(recorder, process, may_leave);
            self.next_sample_us += USAGE_INTERVAL_US;
        }
        self.playback.sleep_until(time_us).await;
    }

    async fn start_fault(&mut self, fault: &Fault, time_us: i64) -> anyhow::Result<()> {
        let Playback { workload, recorder, plans, .. } = self.playback;
        let is_candidate = self.can_apply_fault(fault.kind)
            && match self.process {
                Process::Host(host) => {
                    !fault.kind.targets_director()
                        && workload.hosts[host as usize].session == fault.session
                }
                Process::Director(_) => fault.kind.targets_director(),
            };
        // Victims during an outage are selected from the last plan before it.
        if is_candidate || fault.victim == Victim::AllReplicas {
            self.sample_until(time_us - OBSERVATION_LEAD_US).await;
            self.read_plan().await;
        }
        if !is_candidate {
            return Ok(());
        }
        let sent_bytes = vec![0; workload.hosts.len()];
        let leader = self.observe_leader().await;
        let mut view = ClusterView { leader, sent_bytes, ..ClusterView::default() };
        let observation = plans[fault.session as usize].lock().as_ref().map(|plan| {
            let observation = describe_plan(workload, fault.session, plan);
            view.routes = observation.routes.clone();
            view.backups = list_backups(&workload.sessions[fault.session as usize], plan);
            Event::PlanObserved(Box::new(observation))
        });
        // If no node has the victim's role, the report shows that the fault is missing.
        if let Ok(fault) = self.selector.resolve_fault(workload, fault, &view)
            && self.is_victim(&fault)
        {
            observation.into_iter().for_each(|event| recorder.record_event(event));
            self.sample_until(time_us).await;
            fault.list_events(workload).for_each(|event| recorder.record_event(event));
            self.node.apply_fault(fault.kind, Phase::Start)?;
            self.playback.report_progress(format!("fault started: {}", fault.description));
        }
        Ok(())
    }

    async fn end_fault(&mut self, index: u32, time_us: i64) -> anyhow::Result<()> {
        if let Some(fault) = self.selector.end_fault(index)
            && self.is_victim(&fault)
        {
            self.sample_until(time_us).await;
            self.node.apply_fault(fault.kind, Phase::End)?;
            if let Some(data_directory) = &self.data_directory {
                self.node.end_data_loss(fault.kind, data_directory)?;
            }
            self.playback.recorder.record_event(Event::FaultEnded { fault: index });
            self.playback.report_progress(format!("fault ended: {}", fault.description));
        }
        Ok(())
    }

    fn can_apply_fault(&self, kind: FaultKind) -> bool {
        is_process_fault(kind)
            || kind.replaces_data_directory() && self.data_directory.is_some()
            || kind.needs_emulated_replica() && self.node.has_emulated_machine()
    }

    fn is_victim(&self, fault: &ActiveFault) -> bool {
        match (&fault.target, self.process) {
            (FaultTarget::Host { host, .. }, process) => process == Process::Host(*host),
            (FaultTarget::Replicas(replicas), Process::Director(replica)) => {
                replicas.contains(&(replica as usize))
            }
            (FaultTarget::Replicas(_) | FaultTarget::Partition(_), _) => false,
        }
    }

    /// Keeps the previous plan if no director replies.
    async fn read_plan(&self) {
        let Process::Host(host) = self.process else { return };
        let Playback { workload, plans, .. } = self.playback;
        let session = workload.hosts[host as usize].session as usize;
        match self.client.get_plan(&workload.sessions[session].name).await {
            Ok(plan) => *plans[session].lock() = Some(plan),
            Err(error) => self.playback.report_progress(format!("cannot read the plan: {error}")),
        }
    }

    /// Returns `None` on a host.
    async fn observe_leader(&self) -> Option<usize> {
        let Process::Director(_) = self.process else { return None };
        observe_leader(&self.playback.recorder, &self.replica_clients).await
    }
}
