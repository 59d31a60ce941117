//! Finds the verdict of each pending edit. See `journal/edit-settlement.md`.
//!
//! A verdict comes from the publisher or from a subscriber that received a frame which shows it,
//! never from a timeout. `Indeterminate` requires that the publisher's incarnation has ended, and
//! that the subscribers answered after they learned so; or that a host which cannot be reached may
//! still receive an earlier incarnation.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use trackmesh_protocol::control::HostReport;
use trackmesh_protocol::edit::{Edit, Refusal, Verdict};
use trackmesh_protocol::ids::{EditId, HostId, Incarnation};
use trackmesh_protocol::limits::DELIVERY_DEADLINE;
use trackmesh_protocol::manifest::HostRole;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use super::host_tracker::{HostTracker, HostTrackers};
use super::{LeaderOutput, Outputs};
use crate::{
    Action, EditRecord, EditStore, ForwardedReport, Member, MemberChange, MemberUpdate, Notice,
    RateLimit, Session,
};

/// The time that the publisher has to answer, and the first interval between queries.
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(300);
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(5);
/// Limits the queries about edits whose publisher may still answer. Each costs every host's uplink.
const EARLY_QUERIES_PER_SECOND: u32 = 20;
/// A publisher that stays down for this long with a pending edit loses the incarnation under which
/// it publishes, unless it still reports and so can answer. It keeps its links and subscriptions.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(2);
/// Reports of a verdict that was proposed within this time are duplicates.
const PROPOSAL_TIMEOUT: Duration = Duration::from_millis(500);
/// A host that is up and has not answered within this time is named in the verdict instead.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// A host's session clock steps forward if it is further behind.
const MAX_CLOCK_LAG_US: i64 = 5_000_000;
/// Bounds the error of the clock lead that a host reports.
const CLOCK_ERROR_US: i64 = 200_000;
/// Bounds how far one host's answer can postpone an indeterminate next-frame edit.
const MAX_TARGET_LEAD_US: u64 = 60_000_000;

#[derive(Debug, Default)]
pub(super) struct EditSettlement {
    pending: BTreeMap<EditId, PendingEdit>,
    /// One entry for each of `pending`, by its `due_at`.
    timers: BTreeSet<(MonotonicTime, EditId)>,
    early_query_limit: RateLimit<EARLY_QUERIES_PER_SECOND, EARLY_QUERIES_PER_SECOND>,
    /// The state that `pending` reflects.
    edits: EditStore,
    members: Arc<BTreeMap<HostId, Member>>,
}

#[derive(Debug)]
struct PendingEdit {
    /// When the edit became pending or orphaned. The query interval grows with the time since.
    waiting_since: MonotonicTime,
    query_at: MonotonicTime,
    /// `query_at`, or earlier after a host has answered.
    due_at: MonotonicTime,
    proposed_at: MonotonicTime,
    /// A revision by which the edit's incarnation had ended.
    orphaned_revision: Option<u64>,
    /// The hosts that saw no deciding frame and had fenced the edit's incarnation.
    responders: BTreeMap<HostId, Incarnation>,
    /// For a next-frame edit, the first timestamp after all frames that subscribers have reported.
    min_target: SessionTimestamp,
    /// From one of `ambiguous_witnesses`. Holds if no host saw an acceptance.
    deferred_refusal: Option<Verdict>,
    /// See `list_ambiguous_witnesses`. Later fences would also cover the edit's own incarnation.
    ambiguous_witnesses: Vec<HostId>,
}

impl EditSettlement {
    pub fn new(now: MonotonicTime, session: &Session) -> Self {
        let mut settlement = Self::default();
        settlement.handle_session_changed(now, session);
        settlement
    }

    /// Reads all pending edits only if a member has changed.
    pub fn handle_session_changed(&mut self, now: MonotonicTime, session: &Session) {
        let mut ids = BTreeSet::from_iter(session.edits.list_pending_changes(&self.edits));
        if !Arc::ptr_eq(&self.members, &session.members) {
            ids.extend(self.pending.keys());
        }
        (self.edits, self.members) = (session.edits.clone(), session.members.clone());
        for id in ids {
            let record = session.edits.get(id);
            match record.filter(|record| record.edit.verdict == Verdict::Pending) {
                Some(record) => self.update_pending_edit(now, session, record),
                None => {
                    if let Some(pending) = self.pending.remove(&id) {
                        self.timers.remove(&(pending.due_at, id));
                    }
                }
            }
        }
    }

    fn update_pending_edit(&mut self, now: MonotonicTime, session: &Session, record: &EditRecord) {
        let pending = self.pending.entry(record.edit.id).or_insert_with(|| PendingEdit {
            waiting_since: now,
            query_at: now + MIN_QUERY_INTERVAL,
            due_at: MonotonicTime::MAX,
            proposed_at: MonotonicTime::MIN,
            orphaned_revision: None,
            responders: BTreeMap::new(),
            min_target: SessionTimestamp::default(),
            deferred_refusal: None,
            ambiguous_witnesses: list_ambiguous_witnesses(session, record),
        });
        let publisher = session.members.get(&record.publisher);
        let is_orphaned = publisher
            .is_none_or(|member| record.edit.incarnation <= member.get_ended_incarnation());
        if is_orphaned && pending.orphaned_revision.is_none() {
            pending.orphaned_revision = Some(session.revision);
            pending.waiting_since = now;
            // Relays may still be forwarding the last frames, unless the publisher has long been down.
            let is_renewed = publisher.is_some_and(|member| member.is_publisher_unavailable);
            pending.query_at = if is_renewed { now } else { now + DELIVERY_DEADLINE };
        }
        let due_at = pending.due_at.min(pending.query_at);
        self.set_timer(record.edit.id, due_at);
    }

    fn set_timer(&mut self, id: EditId, due_at: MonotonicTime) {
        if let Some(pending) = self.pending.get_mut(&id) {
            self.timers.remove(&(std::mem::replace(&mut pending.due_at, due_at), id));
            self.timers.insert((due_at, id));
        }
    }

    /// Accepts reports of ended incarnations too, because what they saw remains true.
    pub fn handle_report(
        &mut self,
        now: MonotonicTime,
        session: &Session,
        hosts: &HostTrackers,
        report: &ForwardedReport,
    ) -> Vec<LeaderOutput> {
        let mut handle_verdict = |query_revision, verdict| {
            self.handle_verdict(now, session, hosts, report, query_revision, verdict)
        };
        match &report.report {
            HostReport::EditsDecided(decisions) => {
                decisions.iter().filter_map(|decision| handle_verdict(None, *decision)).collect()
            }
            HostReport::EditsObserved(observations) => (observations.iter())
                .filter_map(|seen| {
                    handle_verdict(Some(seen.query_revision), (seen.edit, seen.verdict))
                })
                .collect(),
            _ => Vec::new(),
        }
    }

    /// `query_revision` is `None` for a publisher's decision.
    fn handle_verdict(
        &mut self,
        now: MonotonicTime,
        session: &Session,
        hosts: &HostTrackers,
        &ForwardedReport { host, incarnation, .. }: &ForwardedReport,
        query_revision: Option<u64>,
        (id, verdict): (EditId, Verdict),
    ) -> Option<LeaderOutput> {
        let (pending, record) = (self.pending.get_mut(&id)?, session.edits.get(id)?);
        if query_revision.is_none() && host != record.publisher {
            return None;
        }
        let verdict = match verdict {
            Verdict::Refused(Refusal::PublisherUnavailable)
                if pending.ambiguous_witnesses.contains(&host) =>
            {
                pending.deferred_refusal = Some(verdict);
                Verdict::Pending
            }
            verdict => verdict,
        };
        if is_possible_decision(&record.edit, verdict) {
            let verdict = pending.qualify_decision(now, session, hosts, record, verdict)?;
            return pending.propose_verdict(now, session, id, verdict);
        }
        match verdict {
            Verdict::Indeterminate { target } => {
                pending.min_target = pending.min_target.max(target)
            }
            Verdict::Pending => {}
            _ => return None,
        }
        // An answer counts if the host had fenced the edit's incarnation by then.
        if query_revision? >= pending.orphaned_revision?
            && pending.responders.insert(host, incarnation).is_none()
        {
            self.set_timer(id, now);
        }
        None
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        self.timers.first().map_or(MonotonicTime::MAX, |(due_at, _)| *due_at)
    }

    pub fn handle_timeout(
        &mut self,
        now: MonotonicTime,
        session: &Session,
        hosts: &HostTrackers,
        outputs: &mut Outputs,
    ) {
        let mut expired_publishers = BTreeMap::new();
        while let Some(&(due_at, id)) = self.timers.first()
            && due_at <= now
        {
            let pending = self.pending.get_mut(&id).expect("each timer has a pending edit");
            let record = self.edits.get(id).expect("each pending edit has a record");
            let mut expires_at = MonotonicTime::MAX;
            if pending.orphaned_revision.is_none()
                && let Some(publisher) = hosts.get(&record.publisher)
                && !publisher.is_up
            {
                let time =
                    (publisher.status_since + EXPIRY_TIMEOUT).max(publisher.get_contact_expiry());
                if now < time {
                    expires_at = time;
                } else {
                    expired_publishers
                        .insert(record.publisher, (publisher.incarnation, record.edit.incarnation));
                }
            }
            let output = pending.advance_settlement(now, session, hosts, record);
            outputs.extend(output.filter(|_| {
                pending.orphaned_revision.is_some()
                    || self.early_query_limit.try_consume_units(now, 1)
            }));
            let due_at = pending.query_at.min(expires_at);
            self.set_timer(id, due_at);
        }
        for (host, (incarnation, ended)) in expired_publishers {
            let change = MemberChange::RenewPublisher { ended };
            let updates = vec![MemberUpdate { host, incarnation, change }];
            outputs.push_back(LeaderOutput::Propose(Action::UpdateMembers {
                session: session.id,
                updates,
            }));
        }
    }
}

impl PendingEdit {
    fn advance_settlement(
        &mut self,
        now: MonotonicTime,
        session: &Session,
        hosts: &HostTrackers,
        record: &EditRecord,
    ) -> Option<LeaderOutput> {
        let is_query_due = self.query_at <= now;
        if is_query_due {
            let interval = (now - self.waiting_since) / 10;
            self.query_at = now + interval.clamp(MIN_QUERY_INTERVAL, MAX_QUERY_INTERVAL);
        }
        let edit = record.edit;
        let min_target = self.min_target.max(compute_earliest_target(hosts, record));
        let hosts = self.list_outstanding_hosts(now, session, hosts, record);
        if hosts.is_empty() && self.orphaned_revision.is_some() {
            let have_all_answered = session.manifest.hosts.iter().all(|(id, host)| {
                *id == record.publisher
                    || host.role != HostRole::Performer
                    // A later process does not know what the previous one delivered.
                    || self.responders.contains_key(id)
                        && session.members.get(id).is_some_and(|member| member.joined_at <= record.submitted_at)
            });
            if let Some(refusal) = self.deferred_refusal.filter(|_| have_all_answered) {
                return self.propose_verdict(now, session, edit.id, refusal);
            }
            // A next-frame edit starts after the frames of the ended incarnation, which may lead.
            let max_target =
                SessionTimestamp(session.updated_at.0.saturating_add(MAX_TARGET_LEAD_US));
            let target = edit.target.unwrap_or(min_target.min(max_target));
            return self.propose_verdict(now, session, edit.id, Verdict::Indeterminate { target });
        }
        (is_query_due && !hosts.is_empty()).then_some(LeaderOutput::Notify(Notice::EditQuery {
            session: session.id,
            revision: session.revision,
            edit,
            hosts,
        }))
    }

    /// Lists the hosts that may have received a deciding frame and have not answered.
    ///
    /// Any performer may have been a subscriber. One that is up can answer through a peer.
    fn list_outstanding_hosts(
        &self,
        now: MonotonicTime,
        session: &Session,
        hosts: &HostTrackers,
        record: &EditRecord,
    ) -> Vec<HostId> {
        let candidates = hosts.iter().filter(|(id, host)| {
            **id != record.publisher
                && session.manifest.hosts[id].role == HostRole::Performer
                && self.awaits_answer(now, host)
        });
        candidates.map(|(id, _)| *id).filter(|id| !self.responders.contains_key(id)).collect()
    }

    /// A report from before a host went down does not show that it still reaches a director.
    fn awaits_answer(&self, now: MonotonicTime, host: &HostTracker) -> bool {
        now < self.waiting_since + ANSWER_TIMEOUT
            && (host.is_up || host.is_reporting(now) && host.measured_at > host.status_since)
    }

    /// Returns the verdict for the publisher's `decision`, or `None` while a host that can be reached
    /// has not confirmed the end of the publisher's earlier incarnations. Decisions are repeated.
    fn qualify_decision(
        &self,
        now: MonotonicTime,
        session: &Session,
        hosts: &HostTrackers,
        record: &EditRecord,
        decision: Verdict,
    ) -> Option<Verdict> {
        let Verdict::Accepted { target } = decision else { return Some(decision) };
        let exposures = session.list_exposures(record.publisher, record.edit.incarnation, target);
        if exposures.iter().all(|exposure| exposure.is_decider) {
            return Some(decision);
        }
        let mut awaited =
            exposures.iter().filter_map(|exposure| hosts.get(&exposure.awaited_host?));
        awaited
            .all(|host| !self.awaits_answer(now, host))
            .then_some(Verdict::Indeterminate { target })
    }

    fn propose_verdict(
        &mut self,
        now: MonotonicTime,
        session: &Session,
        edit: EditId,
        verdict: Verdict,
    ) -> Option<LeaderOutput> {
        (self.proposed_at + PROPOSAL_TIMEOUT <= now).then(|| {
            self.proposed_at = now;
            // Otherwise a responder has delivered a frame at the target without the edit.
            let is_witnessed = self.deferred_refusal.is_none()
                && verdict.effective_target() >= Some(self.min_target);
            let witnesses = self.responders.clone().into_iter().filter(|_| is_witnessed).collect();
            LeaderOutput::Propose(Action::SettleEdit {
                session: session.id,
                edit,
                verdict,
                witnesses,
            })
        })
    }
}

/// Lists the hosts that may refuse the edit for a frame of an earlier incarnation that still ran.
/// Such a frame does not show what the edit's own incarnation decided.
fn list_ambiguous_witnesses(session: &Session, record: &EditRecord) -> Vec<HostId> {
    let Edit { incarnation, target, .. } = record.edit;
    let joined_at =
        session.get_joined_member(record.publisher, incarnation).map(|member| member.joined_at);
    // An incarnation accepts no target that precedes its join.
    let Some(target) = target.filter(|target| Some(*target) >= joined_at) else {
        return Vec::new();
    };
    let exposures = session.list_exposures(record.publisher, incarnation, target);
    let receivers = exposures.iter().filter(|exposure| !exposure.is_publisher);
    receivers.filter_map(|exposure| session.manifest.find_host(&exposure.name)).collect()
}

/// Returns the earliest target that the publisher may have chosen for a next-frame edit. It may have
/// applied the edit before it was cut off, so a later target would make that an early application.
fn compute_earliest_target(hosts: &HostTrackers, record: &EditRecord) -> SessionTimestamp {
    let publisher =
        hosts.get(&record.publisher).filter(|host| host.incarnation <= record.edit.incarnation);
    let measurement = publisher.and_then(|host| host.measurement.as_ref());
    let lead_us = measurement.map_or(-MAX_CLOCK_LAG_US, |measurement| measurement.clock_lead_us);
    let offset_us =
        lead_us.clamp(-MAX_CLOCK_LAG_US, 0) - CLOCK_ERROR_US - DELIVERY_DEADLINE.as_micros() as i64;
    let target = SessionTimestamp(record.submitted_at.0.saturating_add_signed(offset_us));
    record.edit.min_target.unwrap_or(target)
}

/// Returns whether a publisher can decide `edit` with `verdict`.
fn is_possible_decision(edit: &Edit, verdict: Verdict) -> bool {
    match verdict {
        Verdict::Accepted { target } if edit.min_target.is_some() => {
            Some(target) >= edit.min_target
        }
        Verdict::Accepted { target } => edit.target.is_none_or(|requested| requested == target),
        Verdict::Refused(_) => true,
        Verdict::Pending | Verdict::Indeterminate { .. } => false,
    }
}
