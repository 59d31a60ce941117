//! The decisions of the leader: host liveness, when to plan, and edit verdicts.
//!
//! All of this state is in memory and is rebuilt from reports after an election. The leader learns
//! the result of a proposal from the committed state, and repeats a proposal that has no effect.

mod edit_settlement;
mod host_tracker;
mod liveness;
mod plan_input;
mod plan_job;
mod plan_schedule;
mod session_leader;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use trackmesh_planner::PlanViolation;
use trackmesh_protocol::control::HostReport;
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::measurement::HostMeasurement;
use trackmesh_protocol::time::MonotonicTime;

pub use self::plan_job::{PlanJob, PlanOutcome};
use self::plan_schedule::PlanPriority;
use self::session_leader::SessionLeader;
use crate::{
    Action, DirectorState, ForwardedReport, MemberChange, MemberUpdate, Notice, Session, SessionId,
};

/// The measurements of the hosts that are up.
pub type Measurements = BTreeMap<HostId, Arc<HostMeasurement>>;

#[derive(Clone, Debug, PartialEq)]
pub enum LeaderOutput {
    /// Append to the log in the current term, or drop.
    Propose(Action),
    /// Pass to the host connections of all replicas.
    Notify(Notice),
}

type Outputs = VecDeque<LeaderOutput>;

/// The sessions whose ID is `index` modulo `count`. Each shard can have a `Leader` on its own core.
#[derive(Clone, Copy, Debug)]
pub struct SessionShard {
    pub index: usize,
    pub count: usize,
}

impl SessionShard {
    pub fn find_index(id: SessionId, count: usize) -> usize {
        (id.0 % count as u64) as usize
    }

    pub fn contains_session(self, id: SessionId) -> bool {
        Self::find_index(id, self.count) == self.index
    }
}

/// Exists for one term.
///
/// After each call of another method, drain `poll_output`, take a job from `poll_plan_job` for
/// each idle worker, and set the timer from `poll_timeout`.
pub struct Leader {
    shard: SessionShard,
    sessions: BTreeMap<SessionId, SessionLeader>,
    timers: BTreeSet<(MonotonicTime, SessionId)>,
    /// The sessions that wait for a planner worker.
    plan_queue: BTreeSet<((PlanPriority, MonotonicTime), SessionId)>,
    outputs: Outputs,
}

impl Leader {
    /// `state` must contain every command of earlier terms.
    pub fn new(now: MonotonicTime, state: &DirectorState) -> Self {
        Self::with_shard(now, state, SessionShard { index: 0, count: 1 })
    }

    /// Ignores the sessions of other shards. Shard 0 requests the reports of all hosts.
    pub fn with_shard(now: MonotonicTime, state: &DirectorState, shard: SessionShard) -> Self {
        let request = (shard.index == 0).then_some(LeaderOutput::Notify(Notice::ReportRequested));
        let mut leader = Self {
            shard,
            sessions: BTreeMap::new(),
            timers: BTreeSet::new(),
            plan_queue: BTreeSet::new(),
            outputs: Outputs::from_iter(request),
        };
        leader.synchronize_state(now, state);
        leader
    }

    /// Reads all sessions, for a caller that has missed calls of `handle_session_changed`.
    pub fn synchronize_state(&mut self, now: MonotonicTime, state: &DirectorState) {
        let current_ids = state.list_sessions().map(|session| session.id);
        let ids: BTreeSet<_> = current_ids.chain(self.sessions.keys().copied()).collect();
        for id in ids {
            self.handle_session_changed(now, id, state.get_session(id));
        }
    }

    /// `session` is `None` if it has ended. One call may cover several commands.
    pub fn handle_session_changed(
        &mut self,
        now: MonotonicTime,
        id: SessionId,
        session: Option<&Arc<Session>>,
    ) {
        self.unschedule_session(id);
        match (session, self.sessions.get_mut(&id)) {
            (Some(session), Some(leader)) => leader.handle_session_changed(now, session.clone()),
            (Some(session), None) if self.shard.contains_session(id) => {
                _ = self.sessions.insert(id, SessionLeader::new(now, session.clone()))
            }
            _ => _ = self.sessions.remove(&id),
        }
        self.schedule_session(id);
    }

    /// Pass all applied commands first, because a report of an unknown incarnation is ignored.
    pub fn handle_report(&mut self, now: MonotonicTime, report: ForwardedReport) {
        if let ForwardedReport { session, host, incarnation, report: HostReport::Left(timestamps) } =
            report
            && self.shard.contains_session(session)
            && !self.sessions.contains_key(&session)
        {
            // A later session with the same name would otherwise await this exit.
            let updates =
                vec![MemberUpdate { host, incarnation, change: MemberChange::Left(timestamps) }];
            let action = Action::UpdateMembers { session, updates };
            return self.outputs.push_back(LeaderOutput::Propose(action));
        }
        self.update_session(report.session, |leader, outputs| {
            leader.handle_report(now, report, outputs)
        });
    }

    pub fn handle_timeout(&mut self, now: MonotonicTime) {
        while let Some(&(_, id)) = self.timers.first().filter(|(timeout, _)| *timeout <= now) {
            self.update_session(id, |leader, outputs| leader.handle_timeout(now, outputs));
        }
    }

    /// Returns `MonotonicTime::MAX` if nothing is scheduled.
    pub fn poll_timeout(&self) -> MonotonicTime {
        self.timers.first().map_or(MonotonicTime::MAX, |(timeout, _)| *timeout)
    }

    pub fn poll_output(&mut self) -> Option<LeaderOutput> {
        self.outputs.pop_front()
    }

    /// Returns the most urgent job. Its session has no other until `handle_plan_outcome`.
    pub fn poll_plan_job(&mut self, now: MonotonicTime) -> Option<PlanJob> {
        loop {
            let &(_, id) = self.plan_queue.first()?;
            if let Some(job) = self.update_session(id, |leader, _| leader.start_plan_job(now))? {
                return Some(job);
            }
        }
    }

    /// Returns the validator's objection, if any. Such a delta is not proposed.
    pub fn handle_plan_outcome(
        &mut self,
        now: MonotonicTime,
        outcome: PlanOutcome,
    ) -> Result<(), PlanViolation> {
        self.update_session(outcome.session, |leader, _| leader.finish_plan_job(now, &outcome));
        self.outputs.extend(outcome.proposal?.map(LeaderOutput::Propose));
        Ok(())
    }

    /// Returns the planner's view, with estimates for the hosts that are up and do not report.
    pub fn get_measurements(&self, now: MonotonicTime, session: SessionId) -> Measurements {
        self.sessions.get(&session).map(|leader| leader.get_measurements(now)).unwrap_or_default()
    }

    /// Returns only current reports, without the estimates of [`Self::get_measurements`].
    pub fn get_reports(&self, now: MonotonicTime, session: SessionId) -> Measurements {
        self.sessions.get(&session).map(|leader| leader.get_reports(now)).unwrap_or_default()
    }

    /// Counts the hosts that have the status `Up` only because no host is left to report on them.
    pub fn count_silent_hosts(&self, now: MonotonicTime) -> usize {
        self.sessions.values().map(|leader| leader.count_silent_hosts(now)).sum()
    }

    fn update_session<T>(
        &mut self,
        id: SessionId,
        update: impl FnOnce(&mut SessionLeader, &mut Outputs) -> T,
    ) -> Option<T> {
        self.unschedule_session(id);
        let result = update(self.sessions.get_mut(&id)?, &mut self.outputs);
        self.schedule_session(id);
        Some(result)
    }

    fn unschedule_session(&mut self, id: SessionId) {
        let Some(leader) = self.sessions.get(&id) else { return };
        self.timers.remove(&(leader.poll_timeout(), id));
        if let Some(key) = leader.get_plan_queue_key() {
            self.plan_queue.remove(&(key, id));
        }
    }

    fn schedule_session(&mut self, id: SessionId) {
        let Some(leader) = self.sessions.get(&id) else { return };
        self.timers.insert((leader.poll_timeout(), id));
        self.plan_queue.extend(leader.get_plan_queue_key().map(|key| (key, id)));
    }
}
