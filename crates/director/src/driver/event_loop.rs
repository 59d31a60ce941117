//! Dispatches applied commands, leadership changes and replica messages for one shard of the
//! sessions.

use tokio::sync::broadcast::error::TryRecvError;
use tokio::sync::{broadcast, mpsc};
use trackmesh_director_core::{Notice, SessionId, SessionShard};
use trackmesh_protocol::codec::encode_wire;

use super::Driver;
use super::leader_task::LeaderTask;
use super::replica_messages::{MeasurementSource, ShardMessage};
use crate::consensus::{Applied, Leadership};

pub(super) struct EventLoop {
    driver: Driver,
    shard: SessionShard,
    updates: broadcast::Receiver<Applied<SessionId>>,
    /// Present while this replica is the leader.
    leader: Option<LeaderTask>,
}

impl EventLoop {
    pub fn new(driver: Driver, shard: SessionShard) -> Self {
        Self { updates: driver.inner.consensus.subscribe_updates(), leader: None, driver, shard }
    }

    pub async fn run(mut self, mut messages: mpsc::Receiver<ShardMessage>) {
        self.driver.inner.started.wait().await;
        let mut leadership = self.driver.inner.consensus.watch_leadership();
        leadership.mark_changed();
        loop {
            tokio::select! {
                // The first reports of a term must find the leader.
                biased;
                Ok(()) = leadership.changed() => {
                    let current = *leadership.borrow_and_update();
                    self.handle_leadership(current);
                }
                update = self.updates.recv() => self.handle_update(update.unwrap_or(Applied::Reset)),
                Some(message) = messages.recv() => self.handle_message(message),
                () = wait_for_leader_event(&mut self.leader) => {}
            }
            // A timeout must not treat a host as silent while its report is in this queue.
            for _ in 0..messages.len() {
                let Ok(message) = messages.try_recv() else { break };
                self.handle_message(message);
            }
            self.drain_updates();
            if let Some(leader) = &mut self.leader {
                leader.dispatch_outputs();
            }
            tokio::task::coop::consume_budget().await;
        }
    }

    fn handle_leadership(&mut self, leadership: Leadership) {
        if leadership.is_ready {
            let now = self.driver.get_monotonic_time();
            self.driver.inner.admission.lock().rollback_guard.handle_ready(now);
        }
        self.leader.take_if(|leader| !leadership.is_leader || leader.term != leadership.term);
        if leadership.is_leader {
            self.leader.get_or_insert_with(|| {
                LeaderTask::new(self.driver.clone(), self.shard, leadership.term)
            });
        } else if leadership.leader.is_some() && self.shard.index == 0 {
            // This replica dropped its hosts' reports while it knew no leader.
            self.driver.inner.hub.publish_notice(Notice::ReportRequested);
        }
    }

    /// Leaves the updates that arrive meanwhile, so that they cannot starve reports and planning.
    fn drain_updates(&mut self) {
        for _ in 0..self.updates.len() {
            match self.updates.try_recv() {
                Ok(update) => self.handle_update(update),
                Err(TryRecvError::Lagged(_)) => self.handle_update(Applied::Reset),
                Err(TryRecvError::Empty | TryRecvError::Closed) => return,
            }
        }
    }

    fn handle_update(&mut self, update: Applied<SessionId>) {
        match update {
            Applied::Update(id) => self.handle_session_changed(id),
            Applied::Reset => {
                self.driver.observe_clock_floor();
                for id in self.driver.inner.hub.list_sessions() {
                    self.handle_session_changed(id);
                }
                if let Some(leader) = &mut self.leader {
                    leader.core.synchronize_state(
                        self.driver.get_monotonic_time(),
                        &self.driver.read_state(),
                    );
                }
            }
        }
    }

    fn handle_session_changed(&mut self, id: SessionId) {
        if !self.shard.contains_session(id) {
            return;
        }
        self.driver.observe_clock_floor();
        let session = self.driver.inner.hub.publish_session(id);
        if session.is_none() {
            self.driver.inner.admission.lock().remove_session(id);
        }
        if let Some(leader) = &mut self.leader {
            leader.core.handle_session_changed(
                self.driver.get_monotonic_time(),
                id,
                session.as_ref(),
            );
        }
    }

    fn handle_message(&mut self, message: ShardMessage) {
        // A report may refer to a join, route or edit whose update is still queued.
        self.drain_updates();
        let now = self.driver.get_monotonic_time();
        match (message, &mut self.leader) {
            (ShardMessage::Reports(reports), Some(leader)) => {
                reports.into_iter().for_each(|report| leader.core.handle_report(now, report));
            }
            (ShardMessage::MachineReport(report), Some(leader)) => {
                leader.core.handle_machine_report(now, report)
            }
            (ShardMessage::GetMeasurements { session, source, reply }, Some(leader)) => {
                let measurements = match source {
                    MeasurementSource::Reports => leader.core.get_reports(now, session),
                    MeasurementSource::CropReports => {
                        let reports = leader.core.get_reports(now, session).into_iter();
                        reports.filter(|(_, report)| !report.crop_percents.is_empty()).collect()
                    }
                    MeasurementSource::PlannerInput => leader.core.get_measurements(now, session),
                };
                reply.send(encode_wire(&measurements)).ok();
            }
            (ShardMessage::GetClockLead { session, host, reply }, Some(leader)) => {
                reply.send(encode_wire(&leader.core.get_clock_lead_us(session, host))).ok();
            }
            (ShardMessage::CountSilentHosts(reply), Some(leader)) => {
                reply.send(leader.core.count_silent_hosts(now)).ok();
            }
            (ShardMessage::UncommittedChange { term, session }, Some(leader)) => {
                if term == leader.term {
                    leader.core.handle_uncommitted_change(now, session);
                }
            }
            (_, None) => {}
        }
    }
}

async fn wait_for_leader_event(leader: &mut Option<LeaderTask>) {
    match leader {
        Some(leader) => leader.wait_for_event().await,
        None => std::future::pending().await,
    }
}
