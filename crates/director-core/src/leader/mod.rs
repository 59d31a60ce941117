//! The decisions of the leader: host liveness, when to plan, and edit verdicts.
//!
//! All of this state is in memory and is rebuilt from reports after an election. The leader learns
//! the result of a proposal from the committed state, and repeats a proposal that has no effect.

mod edit_settlement;
mod host_tracker;
mod incident_batch;
mod link_graph;
mod liveness;
mod plan_input;
mod plan_job;
mod plan_schedule;
mod pool;
mod session_leader;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use trackmesh_protocol::control::HostReport;
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::measurement::HostMeasurement;
use trackmesh_protocol::time::MonotonicTime;

pub use self::plan_job::{PlanError, PlanJob, PlanOutcome};
pub use self::pool::{MachineReport, PoolMachines};
use self::session_leader::SessionLeader;
use crate::{
    Action, DirectorState, ForwardedReport, MemberChange, MemberUpdate, Notice, Session, SessionId,
};

/// The measurements of the hosts that are up.
pub type Measurements = BTreeMap<HostId, Arc<HostMeasurement>>;
pub type SilentHostCounts = BTreeMap<SessionId, usize>;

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
    /// The sessions that wait for a planner worker, by deadline.
    plan_queue: BTreeSet<(MonotonicTime, SessionId)>,
    pool_machines: PoolMachines,
    /// `MonotonicTime::MAX` while no pool machine reports and none is assigned.
    evaluate_pool_at: MonotonicTime,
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
        let has_pool_relays = state.list_sessions().any(|session| !session.pool_relays.is_empty());
        let mut leader = Self {
            shard,
            sessions: BTreeMap::new(),
            timers: BTreeSet::new(),
            plan_queue: BTreeSet::new(),
            pool_machines: PoolMachines::default(),
            evaluate_pool_at: if has_pool_relays { now } else { MonotonicTime::MAX },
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

    /// Plans for the manifest of `session` before that is committed. The log of this term must
    /// already hold its change, so that a plan commits only after it.
    pub fn handle_uncommitted_change(&mut self, now: MonotonicTime, session: Arc<Session>) {
        self.update_session(session.id, |leader, _| leader.handle_uncommitted_change(now, session));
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

    /// Pass each report to all shards.
    pub fn handle_machine_report(&mut self, now: MonotonicTime, report: MachineReport) {
        self.pool_machines.record_report(now, report);
        self.evaluate_pool_at = self.evaluate_pool_at.min(now + pool::EVALUATION_INTERVAL);
    }

    pub fn handle_timeout(&mut self, now: MonotonicTime) {
        if self.evaluate_pool_at <= now {
            self.evaluate_pool(now);
        }
        while let Some(&(_, id)) = self.timers.first().filter(|(timeout, _)| *timeout <= now) {
            self.update_session(id, |leader, outputs| leader.handle_timeout(now, outputs));
        }
    }

    /// Returns `MonotonicTime::MAX` if nothing is scheduled.
    pub fn poll_timeout(&self) -> MonotonicTime {
        let timeout = self.timers.first().map_or(MonotonicTime::MAX, |(timeout, _)| *timeout);
        timeout.min(self.evaluate_pool_at)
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

    /// Returns the planner's failure, if any, which the caller should report.
    pub fn handle_plan_outcome(
        &mut self,
        now: MonotonicTime,
        outcome: PlanOutcome,
    ) -> Result<(), PlanError> {
        self.update_session(outcome.session, |leader, _| leader.finish_plan_job(now, &outcome));
        self.outputs.extend(outcome.proposal.map(LeaderOutput::Propose));
        outcome.error.map_or(Ok(()), Err)
    }

    /// Returns the planner's view, with estimates for the hosts that are up and do not report.
    pub fn get_measurements(&self, now: MonotonicTime, session: SessionId) -> Measurements {
        self.sessions.get(&session).map(|leader| leader.get_measurements(now)).unwrap_or_default()
    }

    /// Returns only current reports, without the estimates of [`Self::get_measurements`].
    pub fn get_reports(&self, now: MonotonicTime, session: SessionId) -> Measurements {
        self.sessions.get(&session).map(|leader| leader.get_reports(now)).unwrap_or_default()
    }

    /// Returns by how much the clock of `host` is ahead of the session's, or 0 if that is unknown.
    pub fn get_clock_lead_us(&self, session: SessionId, host: HostId) -> i64 {
        self.sessions.get(&session).map_or(0, |leader| leader.get_clock_lead_us(host))
    }

    /// Counts the hosts that have the status `Up` only because no host is left to report on them.
    /// Omits the sessions without any.
    pub fn count_silent_hosts(&self, now: MonotonicTime) -> SilentHostCounts {
        let counts = self.sessions.iter().map(|(id, leader)| (*id, leader.count_silent_hosts(now)));
        counts.filter(|(_, count)| *count > 0).collect()
    }

    fn evaluate_pool(&mut self, now: MonotonicTime) {
        self.pool_machines.remove_expired_reports(now);
        let mut is_active = self.pool_machines.iter_reports().next().is_some();
        for leader in self.sessions.values_mut() {
            is_active |= leader.evaluate_pool(now, &mut self.pool_machines, &mut self.outputs);
        }
        self.evaluate_pool_at =
            if is_active { now + pool::EVALUATION_INTERVAL } else { MonotonicTime::MAX };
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
        if let Some(deadline) = leader.get_plan_deadline() {
            self.plan_queue.remove(&(deadline, id));
        }
    }

    fn schedule_session(&mut self, id: SessionId) {
        let Some(leader) = self.sessions.get(&id) else { return };
        self.timers.insert((leader.poll_timeout(), id));
        self.plan_queue.extend(leader.get_plan_deadline().map(|deadline| (deadline, id)));
    }
}
