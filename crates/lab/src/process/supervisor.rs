//! Runs the fault timeline, samples resource usage and detects unplanned exits.

use std::sync::atomic::Ordering;
use std::time::Duration;

use trackmesh_checker::{Event, Process};
use trackmesh_client::DirectorClient;

use super::deployment::Deployment;
use crate::fault::{ClusterView, Fault, FaultKind, Phase, Victim, VictimSelector};
use crate::playback::{Playback, describe_plan, list_backups, observe_leader, observe_plan};
use crate::workload::{Action, DRAIN_US};

const SAMPLE_INTERVAL_US: i64 = 1_000_000;
const PROGRESS_INTERVAL_US: i64 = 5 * SAMPLE_INTERVAL_US;
/// The longest that a fault waits for the directors to report the plan or the leader.
const OBSERVATION_TIMEOUT: Duration = Duration::from_millis(200);

pub(super) struct Supervisor<'a> {
    playback: &'a Playback,
    deployment: &'a mut Deployment,
    selector: VictimSelector,
    last_known_leader: Option<usize>,
    next_sample_us: i64,
}

impl<'a> Supervisor<'a> {
    pub fn new(playback: &'a Playback, deployment: &'a mut Deployment) -> Self {
        let selector = VictimSelector::default();
        Self { playback, deployment, selector, last_known_leader: None, next_sample_us: 0 }
    }

    pub async fn run_timeline(mut self) -> anyhow::Result<()> {
        self.observe_leader().await;
        let workload = &self.playback.workload;
        for timed_action in &workload.timeline {
            match &timed_action.action {
                Action::StartFault(fault) if !fault.targets_control_host(workload) => {
                    self.sample_until(timed_action.time_us).await;
                    self.start_fault(fault).await?;
                }
                &Action::EndFault(index) => {
                    self.sample_until(timed_action.time_us).await;
                    self.end_fault(index)?;
                }
                &Action::Stall(index, phase) => {
                    self.sample_until(timed_action.time_us).await;
                    self.apply_stall(index, phase)?;
                }
                _ => {}
            }
        }
        self.sample_until(self.playback.workload.end_us + DRAIN_US).await;
        self.observe_leader().await;
        Ok(())
    }

    async fn sample_until(&mut self, time_us: i64) {
        while self.next_sample_us <= time_us {
            self.playback.sleep_until(self.next_sample_us).await;
            self.sample_processes();
            let period_us = self.next_sample_us - SAMPLE_INTERVAL_US + 1..=self.next_sample_us;
            self.deployment.supervise_pool_machines(self.playback, period_us);
            self.deployment.media_network.record_broadcasts(&self.playback.recorder);
            if self.next_sample_us > 0 && self.next_sample_us % PROGRESS_INTERVAL_US == 0 {
                let frame_count = self.playback.delivered_frame_count.load(Ordering::Relaxed);
                self.playback.report_progress(format!("{frame_count} frames delivered"));
            }
            self.next_sample_us += SAMPLE_INTERVAL_US;
        }
        self.playback.sleep_until(time_us).await;
    }

    fn sample_processes(&mut self) {
        let Deployment { hosts, directors, .. } = self.deployment;
        let hosts = hosts.iter_mut().map(|host| &mut host.node).zip((0..).map(Process::Host));
        let replicas = directors.replicas.iter_mut().map(|replica| &mut replica.node);
        let recorder = &self.playback.recorder;
        for (node, process) in hosts.chain(replicas.zip((0..).map(Process::Director))) {
            let may_leave =
                matches!(process, Process::Host(host) if self.selector.is_host_down(host));
            node.record_usage_or_exit(recorder, process, may_leave);
        }
    }

    async fn start_fault(&mut self, fault: &Fault) -> anyhow::Result<()> {
        let mut view = ClusterView::default();
        // A request for each link would spread the start of a cut between two groups over seconds.
        let names_link =
            matches!((&fault.victim, &fault.peer), (Victim::Host(_), Some(Victim::Host(_))));
        if !fault.kind.targets_director() && !names_link {
            view = self.observe_routes(fault).await;
        }
        if fault.kind.targets_director() || fault.kind == FaultKind::Partition {
            self.observe_leader().await;
            view.leader = self.last_known_leader;
        }
        let fault = self.selector.resolve_fault(&self.playback.workload, fault, &view)?;
        fault
            .list_events(&self.playback.workload)
            .for_each(|event| self.playback.recorder.record_event(event));
        self.deployment.apply_fault(self.playback, &fault, Phase::Start)?;
        self.playback.report_progress(format!("fault started: {}", fault.description));
        Ok(())
    }

    fn end_fault(&mut self, index: u32) -> anyhow::Result<()> {
        if let Some(fault) = self.selector.end_fault(index) {
            self.deployment.apply_fault(self.playback, &fault, Phase::End)?;
            self.playback.recorder.record_event(Event::FaultEnded { fault: index });
            self.playback.report_progress(format!("fault ended: {}", fault.description));
        }
        Ok(())
    }

    fn apply_stall(&mut self, index: u32, phase: Phase) -> anyhow::Result<()> {
        let host =
            self.selector.find_victim(index).filter(|host| !self.selector.is_host_stopped(*host));
        let host = host.map(|host| &mut self.deployment.hosts[host as usize]);
        host.map_or(Ok(()), |host| host.node.apply_fault(FaultKind::Pause, phase))
    }

    /// Records the current routes or, during a director outage, the last ones reported.
    async fn observe_routes(&self, fault: &Fault) -> ClusterView {
        let Playback { workload, recorder, plans, .. } = self.playback;
        let client = self.deployment.directors.client.clone().with_timeout(OBSERVATION_TIMEOUT);
        observe_plan(self.playback, &client, fault.session).await;
        let sent_bytes = self.deployment.media_network.count_recent_bytes(recorder.clock.now_us());
        let mut view = ClusterView { sent_bytes, ..ClusterView::default() };
        if let Some(plan) = &*plans[fault.session as usize].lock() {
            let observation = describe_plan(workload, fault.session, plan);
            view.routes = observation.routes.clone();
            view.backups = list_backups(&workload.sessions[fault.session as usize], plan);
            recorder.record_event(Event::PlanObserved(Box::new(observation)));
        }
        view
    }

    async fn observe_leader(&mut self) {
        let directors = &self.deployment.directors;
        let clients = directors.list_urls().into_iter().filter_map(|url| {
            let client = DirectorClient::new([url], directors.token.clone()).ok()?;
            Some(client.with_timeout(OBSERVATION_TIMEOUT))
        });
        let leader = observe_leader(&self.playback.recorder, &Vec::from_iter(clients)).await;
        self.last_known_leader = leader.or(self.last_known_leader);
    }
}
