//! The restores of the directors' state. Each begins a new epoch of its session's history.

use crate::event::{Event, FaultScope, SessionIndex};
use crate::interval::Interval;
use crate::run::Run;

pub struct Restore {
    pub session: SessionIndex,
    pub backup_version: u64,
    /// What the directors saved in this interval is lost.
    pub lost_period: Interval,
    /// When the restored directors start. An earlier reply is from the discarded state.
    pub completed_us: i64,
}

/// Returns the restores in order of time.
pub fn collect_restores(run: &Run) -> Vec<Restore> {
    let restores = run.events().filter_map(|(time_us, event)| {
        let Event::SessionRestored { session, backup_version, backup_age_us } = *event else {
            return None;
        };
        let outages = run.find_faults(FaultScope::Director).filter(|fault| fault.contains(time_us));
        Some(Restore {
            session,
            backup_version,
            lost_period: Interval::new(time_us.saturating_sub(backup_age_us), time_us),
            completed_us: outages.last().map_or(time_us, |outage| outage.end_us),
        })
    });
    restores.collect()
}

impl Run<'_> {
    pub fn find_restores(&self, session: SessionIndex) -> impl Iterator<Item = &Restore> {
        self.restores.iter().filter(move |restore| restore.session == session)
    }

    /// Returns the number of restores of `session` that are complete at `time_us`.
    pub fn find_epoch(&self, session: SessionIndex, time_us: i64) -> usize {
        self.find_restores(session).filter(|restore| restore.completed_us <= time_us).count()
    }
}
