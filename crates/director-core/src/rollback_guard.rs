//! Holds back the requests to a group that has just started until a host can reveal a rollback.
//!
//! The start of the group skips the lost versions only if its clock is not behind. A host's first
//! report shows that it has resumed, and so that neither the session's state nor the clock is older
//! than its own. See `journal/epochs.md`.

use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use crate::{Action, CrewRequest, DirectorState, Measurements, MemberStatus, SessionId};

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

    /// Returns whether an action must still wait for its [`AwaitedReport`].
    pub fn is_active(&self, now: MonotonicTime) -> bool {
        self.ready_at.is_none_or(|ready_at| now < ready_at + RESUME_TIMEOUT)
    }
}

/// The report that releases an action.
pub struct AwaitedReport {
    pub session: SessionId,
    /// `None` stands for any host.
    host: Option<HostId>,
}

impl AwaitedReport {
    /// Returns `None` unless `action` concerns a host that may resume. An edit waits for its
    /// publisher, without which it can neither apply nor, after an epoch, get an exact verdict.
    pub fn new(state: &DirectorState, action: &Action) -> Option<Self> {
        match action {
            Action::ChangeManifest { request: CrewRequest { session, .. }, .. }
            | Action::Join { session, .. } => {
                let session = state.find_session(session)?;
                (session.members.values())
                    .any(|member| member.status.is_joined() && member.uplink.is_some())
                    .then_some(Self { session: session.id, host: None })
            }
            Action::SubmitEdit { request, track, .. } => {
                let session = state.find_session(&request.session)?;
                let track = session.manifest.find_track(&session.spell_track(track))?;
                let host = session.find_publisher(track)?;
                matches!(
                    session.members.get(&host)?.status,
                    MemberStatus::Up | MemberStatus::Expired
                )
                .then_some(Self { session: session.id, host: Some(host) })
            }
            _ => None,
        }
    }

    /// The leader's estimate for a host that has not reported has the sequence number 0.
    pub fn is_received(&self, measurements: &Measurements) -> bool {
        measurements.iter().any(|(host, measurement)| {
            measurement.sequence > 0 && self.host.is_none_or(|awaited| awaited == *host)
        })
    }
}
