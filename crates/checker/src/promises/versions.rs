//! Every manifest version that a client saw, for P1 and P7.

use std::collections::BTreeMap;

use crate::Analysis;
use crate::event::{Event, HostIndex, ManifestRead, SessionIndex};
use crate::interval::INFINITY_US;
use crate::run::Run;

/// The observations of each session, in order of `completed_us`.
pub type Observations<'a> = BTreeMap<SessionIndex, Vec<Observation<'a>>>;

#[derive(Clone, Copy)]
pub struct Observation<'a> {
    pub source: Source<'a>,
    pub started_us: i64,
    pub completed_us: i64,
    pub version: u64,
    pub epoch: usize,
    /// A read that returned a restored backup's version before any client saw a later one.
    is_backup: bool,
}

#[derive(Clone, Copy)]
pub enum Source<'a> {
    Change(u32),
    Read(&'a ManifestRead),
    Host(HostIndex),
}

impl Observation<'_> {
    /// Returns whether this observation is valid after `version` was observed.
    pub fn may_follow(&self, version: u64) -> bool {
        match self.source {
            Source::Change(_) => self.version > version,
            Source::Read(_) | Source::Host(_) => self.version >= version || self.is_backup,
        }
    }

    /// Returns the host that applied the version, or `None` if a director reported it.
    pub fn host(&self) -> Option<HostIndex> {
        match self.source {
            Source::Host(host) => Some(host),
            Source::Change(_) | Source::Read(_) => None,
        }
    }

    pub fn describe(&self, run: &Run) -> String {
        let source = match self.source {
            Source::Change(change) => format!("change={change} was saved as"),
            Source::Read(read) => format!("a read of session={} returned", read.session),
            Source::Host(host) => format!("host={:?} applied", run.hosts[&host].name),
        };
        format!("{source} version={}", self.version)
    }
}

pub fn collect_observations<'a>(analysis: &Analysis<'a>) -> Observations<'a> {
    let mut observations = Observations::new();
    let mut add_observation = |session, source, started_us, completed_us, version| {
        let epoch = analysis.run.find_epoch(session, completed_us);
        let observation =
            Observation { source, started_us, completed_us, version, epoch, is_backup: false };
        observations.entry(session).or_default().push(observation);
    };
    for result in analysis.changes.results() {
        if let Some(version) = result.version() {
            let (source, timing) = (Source::Change(result.change.change), result.timing);
            add_observation(
                result.change.session,
                source,
                timing.submitted_us,
                timing.saved_us,
                version,
            );
        }
    }
    for (time_us, event) in analysis.run.events() {
        match event {
            Event::ManifestRead(read) => {
                let started_us = time_us - i64::from(read.latency_us);
                add_observation(
                    read.session,
                    Source::Read(read),
                    started_us,
                    time_us,
                    read.version,
                );
            }
            Event::ManifestApplied { host, version } => {
                let session = analysis.run.hosts[host].session;
                add_observation(session, Source::Host(*host), time_us, time_us, *version);
            }
            _ => {}
        }
    }
    for (&session, observations) in &mut observations {
        observations.sort_by_key(|observation| observation.completed_us);
        for (restore, epoch) in analysis.run.find_restores(session).zip(1..) {
            mark_backup_reads(observations, epoch, restore.backup_version);
        }
    }
    observations
}

fn mark_backup_reads(observations: &mut [Observation], epoch: usize, backup_version: u64) {
    let mut advanced_us = INFINITY_US;
    for entry in observations.iter_mut().filter(|entry| entry.epoch == epoch) {
        match entry.source {
            Source::Read(_) if entry.version == backup_version => {
                entry.is_backup = entry.started_us <= advanced_us
            }
            Source::Read(_) | Source::Change(_) => {
                advanced_us = advanced_us.min(entry.completed_us)
            }
            Source::Host(_) => {}
        }
    }
}
