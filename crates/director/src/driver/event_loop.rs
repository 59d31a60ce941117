//! Dispatches applied commands, leadership changes and replica messages.

use tokio::sync::broadcast::error::TryRecvError;
use tokio::sync::{broadcast, mpsc};
use trackmesh_director_core::{Notice, SessionId};
use trackmesh_protocol::codec::{decode, encode_wire};

use super::Driver;
use super::leader_task::LeaderTask;
use super::replica_messages::DriverMessage;
use crate::consensus::{Applied, Leadership, ReplicaMessage};

pub(super) struct EventLoop {
    driver: Driver,
    updates: broadcast::Receiver<Applied<SessionId>>,
    /// Present while this replica is the leader.
    leader: Option<LeaderTask>,
}

impl EventLoop {
    pub fn new(driver: Driver) -> Self {
        Self { updates: driver.inner.consensus.subscribe_updates(), leader: None, driver }
    }

    pub async fn run(mut self, mut messages: mpsc::Receiver<ReplicaMessage>) {
        let mut leadership = self.driver.inner.consensus.watch_leadership();
        leadership.mark_changed();
        loop {
            tokio::select! {
                Ok(()) = leadership.changed() => {
                    let current = *leadership.borrow_and_update();
                    self.handle_leadership(current);
                }
                update = self.updates.recv() => self.handle_update(update.unwrap_or(Applied::Reset)),
                Some(message) = messages.recv() => self.handle_message(message),
                () = wait_for_leader_event(&mut self.leader) => {}
            }
            self.drain_updates();
            if let Some(leader) = &mut self.leader {
                leader.dispatch_outputs();
            }
            tokio::task::coop::consume_budget().await;
        }
    }

    fn handle_leadership(&mut self, leadership: Leadership) {
        self.leader.take_if(|leader| !leadership.is_leader || leader.term != leadership.term);
        if leadership.is_leader {
            self.leader
                .get_or_insert_with(|| LeaderTask::new(self.driver.clone(), leadership.term));
        } else if leadership.leader.is_some() {
            // This replica dropped its hosts' reports while it knew no leader.
            self.driver.inner.hub.publish_notice(Notice::ReportRequested);
        }
    }

    fn drain_updates(&mut self) {
        loop {
            match self.updates.try_recv() {
                Ok(update) => self.handle_update(update),
                Err(TryRecvError::Lagged(_)) => self.handle_update(Applied::Reset),
                Err(TryRecvError::Empty | TryRecvError::Closed) => return,
            }
        }
    }

    fn handle_update(&mut self, update: Applied<SessionId>) {
        self.driver.observe_clock_floor();
        match update {
            Applied::Update(id) => self.handle_session_changed(id),
            Applied::Reset => {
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
        let session = self.driver.inner.hub.publish_session(id);
        if session.is_none() {
            self.driver.inner.rate_limiter.lock().remove_session(id);
        }
        if let Some(leader) = &mut self.leader {
            leader.core.handle_session_changed(
                self.driver.get_monotonic_time(),
                id,
                session.as_ref(),
            );
        }
    }

    fn handle_message(&mut self, message: ReplicaMessage) {
        // A report may refer to a join, route or edit whose update is still queued.
        self.drain_updates();
        let now = self.driver.get_monotonic_time();
        match (decode(&message.body), &mut self.leader) {
            (Ok(DriverMessage::Notices(notices)), _) => {
                notices.into_iter().for_each(|notice| self.driver.inner.hub.publish_notice(notice));
            }
            (Ok(DriverMessage::Reports(reports)), Some(leader)) => {
                reports.into_iter().for_each(|report| leader.core.handle_report(now, report));
            }
            (Ok(DriverMessage::GetMeasurements(session)), Some(leader)) => {
                if let Some(reply) = message.reply {
                    reply.send(encode_wire(&leader.core.get_measurements(now, session))).ok();
                }
            }
            (Ok(_), None) => {}
            (Err(error), _) => {
                tracing::warn!(sender = %message.sender, %error, "ignored a replica message")
            }
        }
    }
}

async fn wait_for_leader_event(leader: &mut Option<LeaderTask>) {
    match leader {
        Some(leader) => leader.wait_for_event().await,
        None => std::future::pending().await,
    }
}
