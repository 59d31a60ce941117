//! Decides which pool machines serve a session. See `journal/relay-pool.md`.
//!
//! The round trip between a session and a machine is known only once the machine has joined. An
//! unmeasured machine therefore counts as near, and is tried once if a current relay is far.

mod machines;
mod need;

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_planner::compute_budget_bps;
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::keys::SecretHash;
use trackmesh_protocol::limits::MAX_POOL_RELAYS_PER_SESSION;
use trackmesh_protocol::manifest::HostRole;
use trackmesh_protocol::measurement::HostMeasurement;
use trackmesh_protocol::time::MonotonicTime;

pub use self::machines::{MachineReport, PoolMachines};
use self::need::{MIN_RELAY_COUNT, PoolNeed, find_missing_copy_bps, find_pool_need};
use super::host_tracker::HostTrackers;
use crate::{PoolChange, Session};

pub(super) const EVALUATION_INTERVAL: Duration = Duration::from_millis(250);
/// The planner ends a shorter need by itself, as after a join or a failure.
const MIN_NEED_DURATION: Duration = Duration::from_secs(1);
/// A relay is released once it has been neither needed nor used for this long.
const RELEASE_DELAY: Duration = Duration::from_secs(60);
/// A relay that is not up, or reaches no performer, for this long gets a replacement. It covers the restart of a process.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(3);
/// A replaced relay keeps its assignment this long.
const RETURN_TIMEOUT: Duration = Duration::from_secs(30);
/// The time for a relay to join and measure its links, or to leave.
const TRANSITION_TIME: Duration = Duration::from_secs(5);
/// A proposal is repeated after this time.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// A relay is replaced only by one whose round trip is shorter by this much.
const ROUND_TRIP_MARGIN_US: u32 = 30_000;
/// A full machine ranks like an idle one with this much more round trip.
const FULL_MACHINE_COST_US: f64 = 100_000.0;
/// Above this utilization, a machine or a session's share of it counts as full.
const FULL_UTILIZATION: f64 = 0.75;

/// What the leader has observed of one assignment.
struct RelayTracker {
    token_hash: SecretHash,
    is_draining: bool,
    /// When the relay was last up. A new one starts with the time by which it should be.
    up_at: MonotonicTime,
    /// Since when the relay has reached no performer.
    isolated_since: Option<MonotonicTime>,
    used_at: MonotonicTime,
    load_bps: u64,
    is_full: bool,
}

impl RelayTracker {
    fn is_usable(&self, now: MonotonicTime) -> bool {
        !self.is_draining && now < self.up_at + OUTAGE_TIMEOUT
    }
}

pub(super) struct SessionPool {
    relays: BTreeMap<HostId, RelayTracker>,
    /// By token hash, the median round trip to the session's hosts.
    round_trips_us: BTreeMap<SecretHash, u32>,
    target_count: usize,
    need_started_at: Option<MonotonicTime>,
    needed_at: MonotonicTime,
    /// When an assignment or `target_count` last changed.
    changed_at: MonotonicTime,
    proposed_at: MonotonicTime,
}

impl SessionPool {
    /// Keeps the assignments of the previous leader.
    pub fn new(now: MonotonicTime, session: &Session) -> Self {
        let loads_bps = session.pool_relays.keys().map(|id| session.get_pool_load_bps(*id));
        let used_count = loads_bps.filter(|load_bps| *load_bps > 0).count();
        Self {
            relays: BTreeMap::new(),
            round_trips_us: BTreeMap::new(),
            target_count: used_count.max(session.pool_relays.len().min(1) * MIN_RELAY_COUNT),
            need_started_at: None,
            needed_at: now,
            changed_at: now,
            proposed_at: MonotonicTime::MIN,
        }
    }

    /// Returns the changes to propose. Call it every [`EVALUATION_INTERVAL`].
    pub fn select_changes(
        &mut self,
        now: MonotonicTime,
        session: &Session,
        hosts: &HostTrackers,
        machines: &mut PoolMachines,
    ) -> Vec<PoolChange> {
        // No host can join until the confirmation, and media continues on the earlier routes.
        if session.is_restore_unconfirmed {
            *self = Self::new(now, session);
            return Vec::new();
        }
        self.observe_relays(now, session, hosts);
        self.update_target_count(now, find_pool_need(now, session, hosts));
        if now < self.proposed_at + COMMIT_TIMEOUT {
            return Vec::new();
        }
        let mut changes = self.select_removals(now, hosts, machines);
        if changes.is_empty() {
            changes = self.select_assignments(now, machines);
            changes.extend(self.select_surplus_relay(now).map(|host| PoolChange::Drain { host }));
        }
        if !changes.is_empty() {
            self.proposed_at = now;
        }
        changes
    }

    fn observe_relays(&mut self, now: MonotonicTime, session: &Session, hosts: &HostTrackers) {
        let assignments = session.pool_relays.iter().map(|(id, relay)| (id, relay.is_draining));
        if !assignments.eq(self.relays.iter().map(|(id, relay)| (id, relay.is_draining))) {
            (self.changed_at, self.proposed_at) = (now, MonotonicTime::MIN);
        }
        self.relays.retain(|id, _| session.pool_relays.contains_key(id));
        let is_crew_host = |id: &HostId| !session.pool_relays.contains_key(id);
        let has_crew_host = hosts.iter().any(|(id, host)| host.is_up && is_crew_host(id));
        let is_performer = |id: &HostId| {
            session.manifest.hosts.get(id).is_some_and(|host| host.role == HostRole::Performer)
        };
        let performers =
            hosts.iter().filter(|(id, host)| host.is_reporting(now) && is_performer(id));
        let performer_reported_at = performers.map(|(_, host)| host.measured_at).max();
        let missing_copy_bps = LazyCell::new(|| find_missing_copy_bps(session));
        for (id, assignment) in &session.pool_relays {
            let relay = self.relays.entry(*id).or_insert(RelayTracker {
                token_hash: assignment.token_hash,
                is_draining: false,
                up_at: now + (TRANSITION_TIME - OUTAGE_TIMEOUT),
                isolated_since: None,
                used_at: now,
                load_bps: 0,
                is_full: false,
            });
            relay.is_draining = assignment.is_draining;
            relay.load_bps = if has_crew_host { session.get_pool_load_bps(*id) } else { 0 };
            if relay.load_bps > 0 {
                (relay.used_at, self.needed_at) = (now, now);
            }
            let Some(host) = hosts.get(id).filter(|host| host.is_up) else { continue };
            let measurement = host.get_fresh_measurement(now);
            let reaches_performer = measurement.is_none_or(|report| {
                report.links.iter().any(|(peer, link)| link.reachable && is_performer(peer))
            });
            relay.isolated_since =
                (!reaches_performer).then(|| relay.isolated_since.unwrap_or(now));
            // Without a later report of a performer, the outage may be theirs.
            if reaches_performer || performer_reported_at < relay.isolated_since {
                relay.up_at = now;
            }
            if let Some(measurement) = measurement {
                let uplink_bps = measurement.uplink_estimate_bps as f64;
                relay.is_full = relay.load_bps as f64 > FULL_UTILIZATION * uplink_bps
                    || relay.load_bps + *missing_copy_bps > compute_budget_bps(measurement);
                let round_trip_us = find_median_round_trip_us(measurement, is_crew_host);
                self.round_trips_us.extend(round_trip_us.map(|value| (relay.token_hash, value)));
            }
        }
    }

    fn update_target_count(&mut self, now: MonotonicTime, need: Option<PoolNeed>) {
        self.need_started_at = need.map(|_| self.need_started_at.unwrap_or(now));
        let is_needed = self.need_started_at.is_some_and(|time| time + MIN_NEED_DURATION <= now);
        let is_settled =
            self.count_usable_relays(now) == self.target_count && self.has_settled(now);
        let usable = || self.relays.values().filter(|relay| relay.is_usable(now));
        let count = if is_needed {
            self.needed_at = now;
            let is_full = need == Some(PoolNeed::Capacity) && usable().all(|relay| relay.is_full);
            (self.target_count + usize::from(is_settled && is_full))
                .clamp(MIN_RELAY_COUNT, MAX_POOL_RELAYS_PER_SESSION)
        } else if self.needed_at + RELEASE_DELAY <= now {
            0
        } else {
            let has_idle_relay = usable().any(|relay| relay.used_at + RELEASE_DELAY <= now);
            let may_shrink = is_settled && self.target_count > MIN_RELAY_COUNT;
            self.target_count - usize::from(may_shrink && has_idle_relay)
        };
        if std::mem::replace(&mut self.target_count, count) != count {
            self.changed_at = now;
        }
    }

    fn has_settled(&self, now: MonotonicTime) -> bool {
        self.changed_at + TRANSITION_TIME <= now
    }

    fn count_usable_relays(&self, now: MonotonicTime) -> usize {
        self.relays.values().filter(|relay| relay.is_usable(now)).count()
    }

    fn get_round_trip_us(&self, token_hash: SecretHash) -> u32 {
        self.round_trips_us.get(&token_hash).copied().unwrap_or(0)
    }

    fn is_assignable(&self, report: &MachineReport) -> bool {
        report.admits_session()
            && self.relays.values().all(|relay| relay.token_hash != report.token_hash)
    }

    /// Selects the relays that have drained, and the failed ones that are replaced or in the way.
    fn select_removals(
        &mut self,
        now: MonotonicTime,
        hosts: &HostTrackers,
        machines: &PoolMachines,
    ) -> Vec<PoolChange> {
        let is_at_limit = self.relays.len() >= MAX_POOL_RELAYS_PER_SESSION;
        let lacks_relays = self.count_usable_relays(now) < self.target_count;
        // A machine that has failed this session before is not worth a removal without the timeout.
        let mut replacements = machines.iter_reports().filter(|report| {
            self.is_assignable(report) && self.get_round_trip_us(report.token_hash) < u32::MAX
        });
        let mut needs_vacancy = is_at_limit && lacks_relays && replacements.next().is_some();
        let mut changes = Vec::new();
        for (&host, relay) in &self.relays {
            if relay.is_draining && (!hosts.contains_key(&host) || self.has_settled(now)) {
                changes.push(PoolChange::Remove { host });
            } else if (is_at_limit || !lacks_relays) && relay.up_at + RETURN_TIMEOUT <= now
                || relay.up_at + OUTAGE_TIMEOUT <= now && std::mem::take(&mut needs_vacancy)
            {
                // The session's hosts may be unable to reach it, so it becomes the last choice.
                self.round_trips_us.insert(relay.token_hash, u32::MAX);
                changes.push(PoolChange::Remove { host });
            }
        }
        changes
    }

    /// Selects the machines that `target_count` lacks, or else one that may be nearer than a relay.
    fn select_assignments(
        &self,
        now: MonotonicTime,
        machines: &mut PoolMachines,
    ) -> Vec<PoolChange> {
        let usable = self.relays.values().filter(|relay| relay.is_usable(now));
        let mut selected = Vec::from_iter(usable.map(|relay| relay.token_hash));
        let is_trial = selected.len() == self.target_count && self.has_settled(now);
        let max_round_trip_us = selected.iter().map(|hash| self.get_round_trip_us(*hash)).max();
        let count = (self.target_count + usize::from(is_trial))
            .saturating_sub(selected.len())
            .min(MAX_POOL_RELAYS_PER_SESSION.saturating_sub(self.relays.len()));
        let mut changes = Vec::new();
        for _ in 0..count {
            let candidates = machines.iter_reports().filter_map(|report| {
                let (token_hash, utilization) = (report.token_hash, report.compute_utilization());
                let round_trip_us = self.get_round_trip_us(token_hash);
                // Two processes with one IP address probably fail together.
                let shares_machine = (selected.iter().filter_map(|it| machines.get_report(*it)))
                    .any(|other| other.heartbeat.address.ip() == report.heartbeat.address.ip());
                let is_improvement = utilization < FULL_UTILIZATION
                    && !shares_machine
                    && Some(round_trip_us.saturating_add(ROUND_TRIP_MARGIN_US)) < max_round_trip_us;
                let is_available = self.is_assignable(report) && !selected.contains(&token_hash);
                let cost_us = f64::from(round_trip_us) + FULL_MACHINE_COST_US * utilization;
                (is_available && (is_improvement || !is_trial)).then_some((
                    shares_machine,
                    cost_us as u64,
                    token_hash,
                ))
            });
            let Some((.., token_hash)) = candidates.min() else { break };
            machines.record_assignment(token_hash);
            selected.push(token_hash);
            changes.push(PoolChange::Assign { token_hash });
        }
        changes
    }

    /// Selects the farthest relay beyond `target_count`, and the least used among equally far ones.
    fn select_surplus_relay(&self, now: MonotonicTime) -> Option<HostId> {
        if self.count_usable_relays(now) <= self.target_count || !self.has_settled(now) {
            return None;
        }
        let usable = self.relays.iter().filter(|(_, relay)| relay.is_usable(now));
        let relay = usable.max_by_key(|(_, relay)| {
            let distance = self.get_round_trip_us(relay.token_hash) / ROUND_TRIP_MARGIN_US;
            (distance, Reverse(relay.load_bps))
        });
        relay.map(|(host, _)| *host)
    }
}

fn find_median_round_trip_us(
    measurement: &HostMeasurement,
    is_included: impl Fn(&HostId) -> bool,
) -> Option<u32> {
    let links = measurement.links.iter().filter(|(id, link)| link.reachable && is_included(id));
    let mut round_trips_us = Vec::from_iter(links.map(|(_, link)| link.round_trip_us));
    round_trips_us.sort_unstable();
    round_trips_us.get(round_trips_us.len() / 2).copied()
}
