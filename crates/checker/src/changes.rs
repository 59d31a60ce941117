//! The manifest changes of a run, and the subscription lifetimes that follow from them.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use crate::event::*;
use crate::findings::Findings;
use crate::interval::{INFINITY_US, Interval, SECOND_US};
use crate::restore::Restore;
use crate::run::Run;

/// A director outage lasts until the replicas serve again, at most this long after their restart.
/// If they never restart, it lasts until this long after the others have saved a change.
const DIRECTOR_RECOVERY_US: i64 = 5 * SECOND_US;

pub struct ChangeHistory<'a> {
    /// The saved and unresolved changes and the restores of each session, in the order in which
    /// they apply.
    pub sessions: BTreeMap<SessionIndex, Vec<ChangeResult<'a>>>,
    pub rejected_count: u64,
}

/// A change with the replies to all its attempts.
pub struct ChangeResult<'a> {
    pub change: Cow<'a, Change>,
    pub timing: ChangeTiming,
    /// The version in each successful reply. Empty if the change is unresolved.
    pub versions: Vec<u64>,
    /// The number of earlier restores.
    pub epoch: usize,
    /// Whether this is a restore, which sets the subscriptions and the version to its backup's.
    pub is_restore: bool,
    /// Attempts that were not rejected.
    open_attempt_count: u32,
}

#[derive(Clone, Copy)]
pub struct ChangeTiming {
    /// The first attempt.
    pub submitted_us: i64,
    /// The first successful reply, or [`INFINITY_US`].
    pub saved_us: i64,
    pub met_director_fault: bool,
}

/// The changes that added and removed one subscription.
#[derive(Clone, Copy)]
pub struct Lifetime {
    pub added: ChangeTiming,
    /// `None` if the adding change is unresolved.
    pub added_version: Option<u64>,
    pub removed: Option<ChangeTiming>,
}

/// Which effects of an unresolved change a replay applies.
#[derive(Clone, Copy, PartialEq)]
pub enum UnresolvedEffects {
    All,
    AdditionsOnly,
}

impl ChangeResult<'_> {
    pub fn version(&self) -> Option<u64> {
        self.versions.first().copied()
    }
}

impl Change {
    /// Returns the members of `active` that this change removes.
    pub(crate) fn find_removals(&self, active: &BTreeSet<Subscription>) -> BTreeSet<Subscription> {
        let cleared = self.cleared_hosts.iter().flat_map(|&host| {
            active.range(Subscription { host, track: 0 }..=Subscription { host, track: u32::MAX })
        });
        let unsubscribed = self.unsubscribed.iter().filter(|entry| active.contains(entry));
        let mut removals: BTreeSet<_> = cleared.chain(unsubscribed).copied().collect();
        for subscription in &self.subscribed {
            removals.remove(subscription);
        }
        removals
    }

    pub(crate) fn apply(&self, active: &mut BTreeSet<Subscription>) {
        *active = &*active - &self.find_removals(active);
        active.extend(&self.subscribed);
    }

    pub(crate) fn affects(&self, subscription: &Subscription) -> bool {
        self.cleared_hosts.contains(&subscription.host)
            || self.unsubscribed.contains(subscription)
            || self.subscribed.contains(subscription)
    }
}

impl<'a> ChangeHistory<'a> {
    pub fn new(run: &Run<'a>, findings: &mut Findings) -> Self {
        let (mut results, rejected): (Vec<_>, Vec<_>) = collect_results(run, findings)
            .into_values()
            .partition(|result| result.open_attempt_count > 0 || result.version().is_some());
        mark_director_faults(run, &mut results);
        let mut sessions = BTreeMap::<_, Vec<_>>::new();
        for result in results {
            sessions.entry(result.change.session).or_default().push(result);
        }
        sessions.values_mut().for_each(|results| sort_by_application(results));
        for restore in &run.restores {
            insert_restore(run, restore, sessions.entry(restore.session).or_default());
        }
        Self { sessions, rejected_count: rejected.len() as u64 }
    }

    /// Iterates over the changes that clients submitted.
    pub fn results(&self) -> impl Iterator<Item = &ChangeResult<'a>> {
        self.sessions.values().flatten().filter(|result| !result.is_restore)
    }

    pub fn timings(&self) -> impl Iterator<Item = ChangeTiming> {
        self.results().map(|result| result.timing)
    }

    /// Replays all changes and returns each subscription's lifetimes, in order.
    pub fn compute_lifetimes(
        &self,
        unresolved: UnresolvedEffects,
    ) -> BTreeMap<Subscription, Vec<Lifetime>> {
        let mut lifetimes = BTreeMap::<_, Vec<Lifetime>>::new();
        let mut active = BTreeSet::new();
        for result in self.sessions.values().flatten() {
            if result.version().is_some() || unresolved == UnresolvedEffects::All {
                for subscription in result.change.find_removals(&active) {
                    active.remove(&subscription);
                    let current = lifetimes.entry(subscription).or_default().last_mut();
                    current.expect("an active subscription has a lifetime").removed =
                        Some(result.timing);
                }
            }
            for &subscription in &result.change.subscribed {
                if active.insert(subscription) {
                    let lifetime = Lifetime {
                        added: result.timing,
                        added_version: result.version(),
                        removed: None,
                    };
                    lifetimes.entry(subscription).or_default().push(lifetime);
                }
            }
        }
        lifetimes
    }
}

fn collect_results<'a>(run: &Run<'a>, findings: &mut Findings) -> BTreeMap<u32, ChangeResult<'a>> {
    let mut results = BTreeMap::new();
    for (time_us, event) in run.events() {
        let Event::ChangeSubmitted(change) = event else { continue };
        let timing = ChangeTiming {
            submitted_us: time_us,
            saved_us: INFINITY_US,
            met_director_fault: false,
        };
        let result = results.entry(change.change).or_insert(ChangeResult {
            change: Cow::Borrowed(&**change),
            timing,
            versions: vec![],
            epoch: 0,
            is_restore: false,
            open_attempt_count: 0,
        });
        result.epoch = run.find_epoch(change.session, time_us);
        result.open_attempt_count += 1;
    }
    for (time_us, event) in run.events() {
        let Event::ChangeAnswered { change, outcome } = event else { continue };
        let Some(result) = results.get_mut(change) else {
            findings.reject_recording(time_us, || format!("change={change} was never submitted"));
            continue;
        };
        match outcome {
            ChangeOutcome::Saved { version } => {
                result.timing.saved_us = result.timing.saved_us.min(time_us);
                result.epoch = run.find_epoch(result.change.session, result.timing.saved_us);
                result.versions.push(*version);
            }
            ChangeOutcome::Rejected { .. } => {
                result.open_attempt_count = result.open_attempt_count.saturating_sub(1);
            }
            ChangeOutcome::Unknown => {}
        }
    }
    results
}

fn mark_director_faults(run: &Run, results: &mut [ChangeResult]) {
    for fault in run.find_faults(FaultScope::Director) {
        let timings = results.iter().map(|result| result.timing);
        let resumed_us = if fault.end_us == INFINITY_US {
            let later = timings.filter(|timing| timing.submitted_us >= fault.start_us);
            later.map(|timing| timing.saved_us).fold(INFINITY_US, i64::min) + DIRECTOR_RECOVERY_US
        } else {
            let saves = timings.map(|timing| timing.saved_us);
            saves
                .filter(|saved_us| *saved_us >= fault.end_us)
                .fold(fault.end_us + DIRECTOR_RECOVERY_US, i64::min)
        };
        let outage = Interval::new(fault.start_us, resumed_us);
        for ChangeResult { timing, .. } in results.iter_mut() {
            timing.met_director_fault |=
                outage.overlaps(Interval::new(timing.submitted_us, timing.saved_us));
        }
    }
}

/// Sorts saved changes by version, and each unresolved one after those submitted before it.
fn sort_by_application(results: &mut [ChangeResult]) {
    results.sort_by_key(|result| result.timing.submitted_us);
    let mut keys = BTreeMap::new();
    let mut max_version = None;
    for result in results.iter() {
        let version = result.version();
        max_version = max_version.max(version);
        keys.insert(
            result.change.change,
            (result.epoch, version.or(max_version), version.is_none()),
        );
    }
    results.sort_by_key(|result| keys[&result.change.change]);
}

/// Inserts `restore` into the sorted `results` of its session, as the first step of its epoch.
fn insert_restore(run: &Run, restore: &Restore, results: &mut Vec<ChangeResult>) {
    let Restore { session, backup_version, lost_period, completed_us } = *restore;
    let epoch = run.find_epoch(session, completed_us);
    let index = results.partition_point(|result| result.epoch < epoch);
    let mut subscriptions = BTreeSet::new();
    for result in
        results[..index].iter().take_while(|result| result.version() <= Some(backup_version))
    {
        if result.version().is_some() || result.timing.submitted_us < lost_period.start_us {
            result.change.apply(&mut subscriptions);
        }
    }
    let hosts = run.hosts.values().filter(|host| host.session == session);
    let change = Change {
        session,
        cleared_hosts: hosts.map(|host| host.host).collect(),
        subscribed: Vec::from_iter(subscriptions),
        ..Change::default()
    };
    let timing = ChangeTiming {
        submitted_us: lost_period.end_us,
        saved_us: completed_us,
        met_director_fault: true,
    };
    let result = ChangeResult {
        change: Cow::Owned(change),
        timing,
        versions: vec![backup_version],
        epoch,
        is_restore: true,
        open_attempt_count: 0,
    };
    results.insert(index, result);
}
