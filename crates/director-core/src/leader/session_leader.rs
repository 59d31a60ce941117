//! Dispatches the events of one session to liveness, planning and edit settlement.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trackmesh_planner::{HostLoad, compute_host_loads};
use trackmesh_protocol::control::HostReport;
use trackmesh_protocol::ids::{HostId, RouteId};
use trackmesh_protocol::measurement::HostMeasurement;
use trackmesh_protocol::plan::DegradationState;
use trackmesh_protocol::time::MonotonicTime;

use super::edit_settlement::EditSettlement;
use super::host_tracker::{HostTracker, HostTrackers, list_cut_links, list_hidden_outages};
use super::incident_batch::IncidentBatch;
use super::liveness::{count_silent_hosts, find_next_vote_time, find_status_changes};
use super::plan_input::{
    collect_measurements, collect_reports, compute_connect_timeout, estimate_drain_time,
    find_blocking_timeout, find_quality_change, get_clock_lead_us, has_additional_link,
    have_renditions_changed, list_connected_hosts, list_retirable_routes,
};
use super::plan_schedule::{PlanCause, PlanSchedule};
use super::pool::{PoolMachines, SessionPool};
use super::{LeaderOutput, Measurements, Outputs, PlanJob, PlanOutcome};
use crate::{
    Action, ForwardedReport, IncidentReport, MemberChange, MemberStatus, MemberUpdate, Session,
};

/// Reports that arrive within this time share one evaluation.
const EVALUATION_DELAY: Duration = Duration::from_millis(5);
/// While any host reports, hosts are evaluated this often, to notice stale measurements and to
/// repeat a lost proposal.
const EVALUATION_INTERVAL: Duration = Duration::from_secs(1);
/// With fewer hosts, a run is cheap and one estimate often moves routes, so each is planned at once.
/// See `journal/leader-cost.md`.
const MIN_LARGE_HOST_COUNT: usize = 16;

pub(super) struct SessionLeader {
    session: Arc<Session>,
    /// A later state than `session`, whose manifest change is in the log.
    uncommitted: Option<Arc<Session>>,
    /// The manifest version of the latest planner run.
    planned_version: u64,
    /// Those of the committed plan.
    loads: OnceCell<BTreeMap<HostId, HostLoad>>,
    hosts: HostTrackers,
    edits: EditSettlement,
    incidents: IncidentBatch,
    schedule: PlanSchedule,
    pool: SessionPool,
    evaluate_at: MonotonicTime,
    retire_at: MonotonicTime,
}

impl SessionLeader {
    pub fn new(now: MonotonicTime, session: Arc<Session>) -> Self {
        let mut leader = Self {
            uncommitted: None,
            planned_version: 0,
            loads: OnceCell::new(),
            hosts: HostTrackers::new(),
            edits: EditSettlement::new(now, &session),
            incidents: IncidentBatch::new(now),
            schedule: PlanSchedule::default(),
            pool: SessionPool::new(now, &session),
            evaluate_at: MonotonicTime::MAX,
            retire_at: MonotonicTime::MAX,
            session,
        };
        leader.synchronize_members(now);
        for (id, host) in &mut leader.hosts {
            host.is_planned = host.is_up && leader.session.members[id].uplink.is_some();
            host.is_connecting &= !host.is_planned;
        }
        // The previous leader may have failed between a change and its plan.
        leader.schedule.request_run(now, PlanCause::ManifestChanged);
        leader
    }

    pub fn handle_session_changed(&mut self, now: MonotonicTime, session: Arc<Session>) {
        let previous = std::mem::replace(&mut self.session, session);
        let version = self.session.manifest.version;
        self.uncommitted.take_if(|uncommitted| uncommitted.manifest.version <= version);
        if previous.manifest.version != version && version > self.planned_version {
            self.schedule.request_run(now, PlanCause::ManifestChanged);
        }
        if !Arc::ptr_eq(&previous.members, &self.session.members) {
            self.synchronize_members(now);
        }
        if !Arc::ptr_eq(&previous.plan, &self.session.plan) {
            self.loads.take();
        }
        if previous.plan.version != self.session.plan.version {
            self.schedule.handle_commit();
        }
        self.edits.handle_session_changed(now, &self.session);
    }

    pub fn handle_uncommitted_change(&mut self, now: MonotonicTime, session: Arc<Session>) {
        let latest = self.uncommitted.as_ref().unwrap_or(&self.session);
        if session.manifest.version > latest.manifest.version && self.has_same_hosts(&session) {
            self.uncommitted = Some(session);
            self.schedule.request_run(now, PlanCause::ManifestChanged);
        }
    }

    /// The members and their reports are those of the committed state, so they fit only its hosts.
    fn has_same_hosts(&self, other: &Session) -> bool {
        other.epoch_revision == self.session.epoch_revision
            && other.manifest.hosts == self.session.manifest.hosts
    }

    pub fn handle_report(
        &mut self,
        now: MonotonicTime,
        report: ForwardedReport,
        outputs: &mut Outputs,
    ) {
        outputs.extend(self.edits.handle_report(now, &self.session, &self.hosts, &report));
        let ForwardedReport { host, incarnation, report, .. } = report;
        let member = self.session.get_joined_member(host, incarnation);
        if let HostReport::Left(timestamps) = report
            && (member.is_some() || self.session.awaits_exit(host, incarnation))
        {
            let (session, change) = (self.session.id, MemberChange::Left(timestamps));
            let updates = vec![MemberUpdate { host, incarnation, change }];
            return outputs
                .push_back(LeaderOutput::Propose(Action::UpdateMembers { session, updates }));
        }
        let Some(member) = member.filter(|_| self.hosts.contains_key(&host)) else { return };
        match report {
            HostReport::Measurement(measurement) => self.handle_measurement(now, host, measurement),
            HostReport::RoutesAdopted { through } if through < self.session.plan.next_route_id => {
                self.handle_adoption(now, host, through);
            }
            HostReport::AddressesChanged(addresses) if addresses != member.peer.addresses => {
                self.propose_changes([(host, MemberChange::Addresses(addresses))], outputs);
            }
            HostReport::Incidents(updates) => {
                let report = IncidentReport { host, incarnation, updates };
                self.incidents.add_report(now, &self.session, report);
            }
            HostReport::FencesApplied(confirmation)
                if self.session.awaits_confirmation(host, confirmation.revision) =>
            {
                self.propose_changes([(host, MemberChange::FencesApplied(confirmation))], outputs);
            }
            _ => {}
        }
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        let timeout = self.evaluate_at.min(self.retire_at).min(self.incidents.poll_timeout());
        timeout.min(self.edits.poll_timeout()).min(self.schedule.poll_timeout())
    }

    pub fn handle_timeout(&mut self, now: MonotonicTime, outputs: &mut Outputs) {
        if self.evaluate_at <= now {
            self.evaluate_hosts(now, outputs);
        }
        if self.retire_at <= now {
            self.advance_retirement(now);
        }
        self.edits.handle_timeout(now, &self.session, &self.hosts, outputs);
        self.schedule.handle_timeout(now);
        outputs.extend(self.incidents.poll_action(now, &self.session).map(LeaderOutput::Propose));
    }

    /// Returns whether the session has pool relays.
    pub fn evaluate_pool(
        &mut self,
        now: MonotonicTime,
        machines: &mut PoolMachines,
        outputs: &mut Outputs,
    ) -> bool {
        let changes = self.pool.select_changes(now, &self.session, &self.hosts, machines);
        if !changes.is_empty() {
            let action = Action::UpdatePool { session: self.session.id, changes };
            outputs.push_back(LeaderOutput::Propose(action));
        }
        !self.session.pool_relays.is_empty()
    }

    pub fn get_plan_deadline(&self) -> Option<MonotonicTime> {
        self.schedule.get_queue_deadline()
    }

    pub fn get_reports(&self, now: MonotonicTime) -> Measurements {
        collect_reports(now, &self.hosts)
    }

    pub fn get_clock_lead_us(&self, host: HostId) -> i64 {
        get_clock_lead_us(&self.hosts, host)
    }

    pub fn count_silent_hosts(&self, now: MonotonicTime) -> usize {
        count_silent_hosts(now, &self.hosts)
    }

    pub fn get_measurements(&self, now: MonotonicTime) -> Measurements {
        collect_measurements(now, &self.session, &self.hosts)
    }

    pub fn start_plan_job(&mut self, now: MonotonicTime) -> Option<PlanJob> {
        if let Some(timeout) = find_blocking_timeout(now, &self.hosts) {
            self.schedule.block_until(timeout);
            return None;
        }
        self.schedule.start_run(now);
        if !list_hidden_outages(now, &self.hosts).is_empty() {
            self.schedule.request_run(now, PlanCause::LinkLost);
        }
        let measurements = self.get_measurements(now);
        for (id, host) in &mut self.hosts {
            host.is_planned = measurements.contains_key(id);
            host.planned_measurement = measurements.get(id).cloned();
        }
        let retirable = list_retirable_routes(&self.session.plan, &self.hosts).collect();
        let mut session = self.session.clone();
        if let Some(later) = self.uncommitted.as_ref().filter(|later| self.has_same_hosts(later)) {
            Arc::make_mut(&mut session).manifest = later.manifest.clone();
        }
        self.planned_version = session.manifest.version;
        Some(PlanJob { session, measurements, retirable })
    }

    pub fn finish_plan_job(&mut self, now: MonotonicTime, outcome: &PlanOutcome) {
        if outcome.has_fallback_failed {
            self.schedule.record_failure(now);
        } else {
            let has_delta = matches!(outcome.proposal, Some(Action::CommitPlan { .. }));
            self.schedule.finish_run(now, has_delta);
        }
    }

    /// Makes `hosts` match the committed members.
    fn synchronize_members(&mut self, now: MonotonicTime) {
        let mut previous_hosts = std::mem::take(&mut self.hosts);
        for (id, member) in
            self.session.members.iter().filter(|(_, member)| member.status.is_joined())
        {
            let joined = HostTracker::new(now, member);
            let tracker = match previous_hosts.remove(id) {
                None => joined,
                Some(previous) => previous.merge_membership(joined),
            };
            self.hosts.insert(*id, tracker);
        }
        let has_ended_incarnation = !previous_hosts.is_empty();
        if has_ended_incarnation || self.hosts.values().any(|host| !host.is_up && host.is_planned) {
            self.schedule.request_run(now, PlanCause::HostStatusChanged);
        }
        self.request_evaluation(now);
    }

    fn handle_measurement(&mut self, now: MonotonicTime, id: HostId, measurement: HostMeasurement) {
        let link_gained_cause = self.select_release_cause(PlanCause::CostChanged);
        // A session without routes may be a connection test, whose runs only save the estimates.
        let needs_estimates = link_gained_cause == PlanCause::CapacityReleased
            || self.session.plan.streams.is_empty()
            || self.hosts.len() < MIN_LARGE_HOST_COUNT;
        let get_load_bps = || {
            let loads = self.loads.get_or_init(|| compute_host_loads(&self.session.plan));
            loads.get(&id).map_or(0, |load| load.planned_bps + load.reserve_bps)
        };
        let Some(host) = self.hosts.get_mut(&id) else { return };
        if host.measurement.as_ref().is_some_and(|latest| latest.sequence > measurement.sequence) {
            return;
        }
        let previous = host.get_fresh_measurement(now);
        let has_gained_link = previous.is_none_or(|old| has_additional_link(&measurement, old));
        let has_lost_link = previous.is_some_and(|old| has_additional_link(old, &measurement));
        if host.is_up && !host.is_connecting {
            let planned = host.planned_measurement.as_deref();
            let causes = [
                (!host.is_planned).then_some(PlanCause::HostStatusChanged),
                has_gained_link.then_some(link_gained_cause),
                has_lost_link.then_some(PlanCause::LinkLost),
                planned
                    .filter(|planned| {
                        have_renditions_changed(&self.session, id, planned, &measurement)
                    })
                    .map(|_| PlanCause::RenditionsChanged),
                planned.and_then(|planned| {
                    find_quality_change(planned, &measurement, needs_estimates, get_load_bps)
                }),
            ];
            causes.into_iter().flatten().for_each(|cause| self.schedule.request_run(now, cause));
        }
        host.record_measurement(now, measurement);
        if has_gained_link || has_lost_link {
            self.request_evaluation(now);
        }
    }

    fn handle_adoption(&mut self, now: MonotonicTime, id: HostId, through: RouteId) {
        let drain_time = estimate_drain_time(&self.session.plan, &self.hosts, id);
        let Some(host) = self.hosts.get_mut(&id) else { return };
        host.record_adoption(through, now + drain_time);
        self.retire_at = self.retire_at.min(host.poll_retirement_timeout());
    }

    fn request_evaluation(&mut self, now: MonotonicTime) {
        self.evaluate_at = self.evaluate_at.min(now + EVALUATION_DELAY);
        self.schedule.unblock_at(self.evaluate_at);
    }

    fn evaluate_hosts(&mut self, now: MonotonicTime, outputs: &mut Outputs) {
        let has_reports = self.hosts.values().any(|host| host.is_reporting(now));
        self.evaluate_at = if has_reports { now + EVALUATION_INTERVAL } else { MonotonicTime::MAX };
        let vote_time = find_next_vote_time(now, &self.hosts).max(now + EVALUATION_DELAY);
        self.evaluate_at = self.evaluate_at.min(vote_time);
        self.admit_connected_hosts(now);
        self.request_run_for_cuts(now);
        let statuses = find_status_changes(now, &self.session, &self.hosts);
        let changes = self.hosts.iter().filter_map(|(id, host)| {
            let change = match statuses.get(id) {
                Some(true) => MemberChange::Status(MemberStatus::Up),
                Some(false) => MemberChange::Status(MemberStatus::Down),
                None if self.session.members[id].is_publisher_unavailable
                    && now < host.get_contact_expiry() =>
                {
                    MemberChange::PublisherAvailable
                }
                None => return None,
            };
            Some((*id, change))
        });
        self.propose_changes(changes, outputs);
    }

    fn admit_connected_hosts(&mut self, now: MonotonicTime) {
        if !self.hosts.values().any(|host| host.is_connecting) {
            return;
        }
        let timeout = compute_connect_timeout(&self.hosts);
        let connected_ids = list_connected_hosts(now, &self.session, &self.hosts, timeout);
        for (id, host) in self.hosts.iter_mut().filter(|(_, host)| host.is_connecting) {
            if connected_ids.contains(id) {
                host.is_connecting = false;
                self.schedule.request_run(now, PlanCause::HostConnected);
            } else {
                self.evaluate_at = self.evaluate_at.min(host.status_since + timeout);
            }
        }
    }

    /// Requests a run once the planner can see a cut of a link that its latest run could use.
    fn request_run_for_cuts(&mut self, now: MonotonicTime) {
        for ((id, peer), visible_at) in list_cut_links(now, &self.hosts) {
            if now < visible_at {
                self.evaluate_at = self.evaluate_at.min(visible_at);
            } else if self.hosts[&id].has_planned_link(peer)
                && self.hosts[&peer].has_planned_link(id)
            {
                self.schedule.request_run(now, PlanCause::LinkCut);
            }
        }
    }

    fn advance_retirement(&mut self, now: MonotonicTime) {
        let timeouts = self.hosts.values_mut().map(|host| host.advance_retirement(now));
        self.retire_at = timeouts.min().unwrap_or(MonotonicTime::MAX);
        if list_retirable_routes(&self.session.plan, &self.hosts).next().is_some() {
            self.schedule.request_run(now, self.select_release_cause(PlanCause::RouteRetirable));
        }
    }

    /// Released capacity is urgent only if a subscription lacks it, or may lack it after the
    /// run in progress.
    fn select_release_cause(&self, routine_cause: PlanCause) -> PlanCause {
        let mut degradations = self.session.plan.degradations.iter();
        let is_served = degradations.all(|entry| entry.state == DegradationState::Inactive);
        if is_served && !self.schedule.is_in_progress() {
            routine_cause
        } else {
            PlanCause::CapacityReleased
        }
    }

    fn propose_changes(
        &self,
        changes: impl IntoIterator<Item = (HostId, MemberChange)>,
        outputs: &mut Outputs,
    ) {
        let create_update = |(host, change)| MemberUpdate {
            host,
            incarnation: self.hosts[&host].incarnation,
            change,
        };
        let updates: Vec<_> = changes.into_iter().map(create_update).collect();
        if !updates.is_empty() {
            let action = Action::UpdateMembers { session: self.session.id, updates };
            outputs.push_back(LeaderOutput::Propose(action));
        }
    }
}
