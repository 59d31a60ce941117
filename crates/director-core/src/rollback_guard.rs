//! Keeps a group that has just started from issuing versions before a host can reveal a rollback.
//!
//! The start of the group skips the lost versions only if its clock is not behind. A host's first
//! report shows that it has resumed, and so that neither the session's state nor the clock is older
//! than its own. See `journal/epochs.md`.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use crate::{Action, DirectorState, Measurements, SessionId};

/// Exceeds the longest delay between two connection attempts of a host.
const RESUME_TIMEOUT: Duration = Duration::from_secs(1);

/// The state of one replica's process.
#[derive(Clone, Copy, Debug, Default)]
pub struct RollbackGuard {
    ready_at: Option<MonotonicTime>,
}

impl RollbackGuard {
    /// Call it when the replica starts to admit hosts. Later calls have no effect.
    pub fn handle_ready(&mut self, now: MonotonicTime) {
        self.ready_at.get_or_insert(now);
    }

    /// Returns the name of the session for which `action` must wait, while
    /// [`find_session_with_hosts`] finds it and [`has_reporting_host`] does not hold. Edits do not
    /// wait, because one may be a `blank`.
    pub fn find_guarded_session<'a>(
        &self,
        now: MonotonicTime,
        action: &'a Action,
    ) -> Option<&'a str> {
        match action {
            _ if self.ready_at.is_some_and(|ready_at| now >= ready_at + RESUME_TIMEOUT) => None,
            Action::ChangeManifest { request, .. } => Some(&request.session),
            Action::Join { session, .. } => Some(session),
            _ => None,
        }
    }
}

/// Returns the ID of the session `name` if it has a host that may resume.
pub fn find_session_with_hosts(state: &DirectorState, name: &str) -> Option<SessionId> {
    let session = state.find_session(name)?;
    let mut members = session.members.values();
    members.any(|member| member.status.is_joined() && member.uplink.is_some()).then_some(session.id)
}

/// The leader's estimate for a host that has not reported has the sequence number 0.
pub fn has_reporting_host(measurements: &Measurements) -> bool {
    measurements.values().any(|measurement| measurement.sequence > 0)
}
