//! P1: saved changes are never lost, reads are linearizable, and hosts never revert.

use std::collections::{BTreeMap, BTreeSet};

use super::versions::{Observation, Observations, Source};
use crate::Analysis;
use crate::changes::ChangeResult;
use crate::event::{Event, HostIndex};
use crate::findings::Findings;
use crate::propagation::Propagation;
use crate::report::Rule;
use crate::run::Run;

struct Session<'a> {
    run: &'a Run<'a>,
    observations: &'a [Observation<'a>],
    /// With restores, in the order in which they apply.
    steps: &'a [ChangeResult<'a>],
    /// In order of version.
    saved: Vec<(u64, &'a ChangeResult<'a>)>,
    unresolved: Vec<&'a ChangeResult<'a>>,
    /// For each stop of the group, the saved versions before and after those that it may have skipped.
    gaps: BTreeMap<u64, u64>,
}

pub fn check_manifest(analysis: &Analysis, observations: &Observations, findings: &mut Findings) {
    let stops = analysis.run.events().filter(|(_, event)| matches!(event, Event::GroupStopped));
    let stop_times_us = Vec::from_iter(stops.map(|(time_us, _)| time_us));
    for (index, observations) in observations {
        let steps = analysis.changes.sessions.get(index).map_or(&[][..], Vec::as_slice);
        let results = || steps.iter().filter(|result| !result.is_restore);
        let mut session = Session {
            run: analysis.run,
            observations,
            steps,
            saved: results().filter_map(|result| Some((result.version()?, result))).collect(),
            unresolved: results().filter(|result| result.version().is_none()).collect(),
            gaps: BTreeMap::new(),
        };
        session.saved.sort_by_key(|(version, _)| *version);
        session.gaps =
            stop_times_us.iter().filter_map(|time_us| session.find_gap(*time_us)).collect();
        session.check_unique_versions(findings);
        session.check_version_origins(findings);
        session.check_real_time_order(findings);
        session.check_read_contents(findings);
        session.check_hosts(&analysis.propagation, findings);
    }
    check_digests(analysis.run, findings);
}

/// One version names one manifest, at every host and director.
fn check_digests(run: &Run, findings: &mut Findings) {
    let mut digests = BTreeMap::new();
    for (time_us, event) in run.events() {
        let Event::ManifestDigestObserved { session, version, digest } = *event else { continue };
        let first_digest = *digests.entry((session, version)).or_insert(digest);
        findings.require(Rule::P1, digest == first_digest, time_us, || {
            format!("version={version} of session={session} names two manifests")
        });
    }
}

impl Session<'_> {
    /// One change has one version, however often it is retried, and one version has one change.
    fn check_unique_versions(&self, findings: &mut Findings) {
        let mut previous_version = None;
        for &(version, result) in &self.saved {
            let (change, saved_us) = (result.change.change, result.timing.saved_us);
            let is_idempotent = result.versions.iter().all(|other| *other == version);
            findings.require(Rule::P1, is_idempotent, saved_us, || {
                format!("retries of change={change} returned versions={:?}", result.versions)
            });
            findings.require(Rule::P1, previous_version != Some(version), saved_us, || {
                format!("change={change} and another change were both saved as version={version}")
            });
            previous_version = Some(version);
        }
    }

    /// Returns the most distant pair of adjacent saved versions between which the group may have
    /// stopped at `stop_us`.
    fn find_gap(&self, stop_us: i64) -> Option<(u64, u64)> {
        let is_saved_later = |result: &ChangeResult| result.timing.saved_us >= stop_us;
        let pairs = self.saved.iter().enumerate().filter_map(|(index, (version, result))| {
            let next = self.saved.get(index + 1);
            (result.timing.submitted_us <= stop_us
                && next.is_none_or(|next| is_saved_later(next.1)))
            .then(|| (*version, next.map(|next| next.0)))
        });
        let (version, next) =
            pairs.max_by_key(|(version, next)| next.map(|next| next - version))?;
        Some((version, next.unwrap_or(u64::MAX)))
    }

    /// Counts the versions after `first` and up to `last` that are in a gap.
    fn count_skipped_versions(&self, first: u64, last: u64) -> u64 {
        let gaps = self.gaps.range(first..=last);
        gaps.map(|(before, after)| last.min(after - 1).saturating_sub(*before)).sum()
    }

    /// Returns whether the unresolved change `result` may have a version in a gap before `version`.
    fn may_be_in_gap(&self, result: &ChangeResult, version: u64) -> bool {
        let earliest_us = result.timing.submitted_us - self.run.clock_error_us;
        self.gaps.range(..version).any(|(_, after)| {
            let next = self.saved.iter().find(|(saved_version, _)| saved_version == after);
            next.is_none_or(|(_, next)| earliest_us <= next.timing.saved_us)
        })
    }

    /// Counts the versions up to that of `observation` that no reply named and no gap has, from the
    /// first saved one of its epoch. The version jumps between epochs.
    fn count_unattributed_versions(&self, observation: &Observation) -> u64 {
        let first_index =
            self.saved.partition_point(|(_, result)| result.epoch < observation.epoch);
        let saved = &self.saved[first_index..];
        match saved.partition_point(|(version, _)| *version <= observation.version) {
            0 => 0,
            count => (observation.version - saved[0].0).saturating_sub(
                count as u64 - 1 + self.count_skipped_versions(saved[0].0, observation.version),
            ),
        }
    }

    /// Versions are consecutive: each results from a change submitted before it was observed.
    fn check_version_origins(&self, findings: &mut Findings) {
        for observation in self.observations {
            let latest_us = observation.completed_us + self.run.clock_error_us;
            let was_submitted = |result: &ChangeResult| result.timing.submitted_us <= latest_us;
            let origin = self.saved.binary_search_by_key(&observation.version, |saved| saved.0);
            let unresolved_count =
                self.unresolved.iter().filter(|result| was_submitted(result)).count();
            // Only a change makes the version jump, unless an epoch begins.
            let has_jumped = observation.epoch == 0
                && origin.is_err()
                && self.count_skipped_versions(0, observation.version) > 0;
            let has_origin = origin.ok().is_none_or(|index| was_submitted(self.saved[index].1))
                && self.count_unattributed_versions(observation).max(has_jumped.into())
                    <= unresolved_count as u64;
            findings.require(Rule::P1, has_origin, observation.completed_us, || {
                format!(
                    "{}, but too few changes were submitted to reach it",
                    observation.describe(self.run)
                )
            });
        }
    }

    /// A change or read reflects every version that any client saw before it started.
    fn check_real_time_order(&self, findings: &mut Findings) {
        let mut max_versions = vec![None];
        for observation in self.observations {
            max_versions.push(max_versions[max_versions.len() - 1].max(Some(observation.version)));
        }
        for observation in self.observations.iter().filter(|entry| entry.host().is_none()) {
            let started_us = observation.started_us - self.run.clock_error_us;
            let earlier_count =
                self.observations.partition_point(|earlier| earlier.completed_us < started_us);
            let Some(earlier) = max_versions[earlier_count] else { continue };
            findings.require(
                Rule::P1,
                observation.may_follow(earlier),
                observation.completed_us,
                || {
                    format!(
                        "{} after version={earlier} was observed",
                        observation.describe(self.run)
                    )
                },
            );
        }
    }

    /// A read lists exactly the subscriptions that the changes up to its version produce.
    fn check_read_contents(&self, findings: &mut Findings) {
        let mut observations: Vec<_> = self.observations.iter().collect();
        observations.sort_by_key(|observation| (observation.epoch, observation.version));
        let mut saved = self.steps.iter().filter(|result| result.version().is_some()).peekable();
        let mut expected = BTreeSet::new();
        for observation in observations {
            let Source::Read(read) = observation.source else { continue };
            let position = (observation.epoch, Some(read.version));
            while let Some(result) = saved.next_if(|next| (next.epoch, next.version()) <= position)
            {
                result.change.apply(&mut expected);
            }
            // A jump of the version can hide that of an unresolved change.
            let may_include_unresolved =
                observation.epoch > 0 || self.count_unattributed_versions(observation) > 0;
            let actual = read.subscriptions.iter().copied().collect();
            let mismatches: Vec<_> = expected
                .symmetric_difference(&actual)
                .filter(|subscription| {
                    let mut unresolved = self.unresolved.iter();
                    !unresolved.any(|result| {
                        result.change.affects(subscription)
                            && (may_include_unresolved || self.may_be_in_gap(result, read.version))
                    })
                })
                .collect();
            findings.require(Rule::P1, mismatches.is_empty(), observation.completed_us, || {
                format!(
                    "{} with {} subscriptions that differ from the saved changes, such as {}",
                    observation.describe(self.run),
                    mismatches.len(),
                    self.run.describe_subscription(*mismatches[0])
                )
            });
        }
    }

    /// A host that reports its versions never reverts, and applies every saved change in time.
    fn check_hosts(&self, propagation: &Propagation, findings: &mut Findings) {
        let mut histories = BTreeMap::<_, Vec<&Observation>>::new();
        for observation in self.observations {
            let Some(host) = observation.host() else { continue };
            let history = histories.entry(host).or_default();
            let previous = history.last().map_or(0, |previous| previous.version);
            findings.require(
                Rule::P1,
                observation.may_follow(previous),
                observation.completed_us,
                || format!("{} after version={previous}", observation.describe(self.run)),
            );
            history.push(observation);
        }
        for (host, history) in histories {
            self.check_catch_up(host, &history, propagation, findings);
        }
    }

    fn check_catch_up(
        &self,
        host: HostIndex,
        history: &[&Observation],
        propagation: &Propagation,
        findings: &mut Findings,
    ) {
        let removal_us = self.run.removal_times.get(&host).copied();
        let end_us = self.run.measurement.end_us.min(removal_us.unwrap_or(i64::MAX));
        for &(due_version, result) in &self.saved {
            let deadline_us = propagation.compute_deadline_us(host, result.timing.saved_us);
            if deadline_us > end_us {
                continue;
            }
            // Sessions are set up before their hosts start.
            let deadline_us = deadline_us.max(history[0].completed_us);
            let count = history.partition_point(|applied| applied.completed_us <= deadline_us);
            let version = history[count - 1].version;
            findings.require(Rule::P1, version >= due_version, deadline_us, || {
                let name = &self.run.hosts[&host].name;
                format!("host={name:?} stopped at version={version}, expected {due_version}")
            });
        }
    }
}
