//! Every manifest version that a client saw, for P1 and P7.

use std::collections::BTreeMap;

use crate::Analysis;
use crate::event::{Event, HostIndex, ManifestRead, SessionIndex};
use crate::run::Run;

/// The observations of each session, in order of `completed_us`.
pub type Observations<'a> = BTreeMap<SessionIndex, Vec<Observation<'a>>>;

#[derive(Clone, Copy)]
pub struct Observation<'a> {
    pub source: Source<'a>,
    pub started_us: i64,
    pub completed_us: i64,
    pub version: u64,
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
            Source::Read(_) | Source::Host(_) => self.version >= version,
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
        let observation = Observation { source, started_us, completed_us, version };
        observations.entry(session).or_default().push(observation);
    };
    for result in analysis.changes.sessions.values().flatten() {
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
    for session in observations.values_mut() {
        session.sort_by_key(|observation| observation.completed_us);
    }
    observations
}
