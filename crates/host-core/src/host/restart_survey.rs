//! Holds back a restarted publisher's frames and edit decisions until it knows which timestamps
//! its earlier incarnations sent. Their clock or encoder may have run ahead of the session clock.
//! Each peer says what it received, and the directors say it for all hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trackmesh_protocol::edit::{Edit, Verdict};
use trackmesh_protocol::ids::{EditId, HostId, Incarnation};
use trackmesh_protocol::time::MonotonicTime;

/// The longest wait of an edit. The directors then name the hosts that may have passed its target.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);
/// Covers the handshake with a peer that is up, and limits the frames that a down peer costs.
const MAX_FRAME_HOLD: Duration = Duration::from_millis(400);

pub(super) struct RestartSurvey {
    incarnation: Incarnation,
    started_at: MonotonicTime,
    /// Whether the directors have answered.
    pub is_confirmed: bool,
    pub responders: BTreeSet<HostId>,
    pub deferred_edits: BTreeMap<EditId, Edit>,
    expires_at: MonotonicTime,
}

impl RestartSurvey {
    /// Returns `None` for a host's first incarnation.
    pub fn new(incarnation: Incarnation, now: MonotonicTime) -> Option<Self> {
        (incarnation.0 > 1).then(|| Self {
            incarnation,
            started_at: now,
            is_confirmed: false,
            responders: BTreeSet::new(),
            deferred_edits: BTreeMap::new(),
            expires_at: MonotonicTime::MAX,
        })
    }

    /// Keeps `edit` and returns true if it needs a decision of this incarnation.
    pub fn defer_edit(&mut self, now: MonotonicTime, edit: &Edit) -> bool {
        let needs_decision =
            edit.verdict == Verdict::Pending && edit.incarnation == self.incarnation;
        if needs_decision {
            self.deferred_edits.insert(edit.id, *edit);
            self.expires_at = self.expires_at.min(now + SURVEY_TIMEOUT);
        } else {
            self.deferred_edits.remove(&edit.id);
        }
        needs_decision
    }

    pub fn holds_frames(&self, now: MonotonicTime) -> bool {
        now - self.started_at < MAX_FRAME_HOLD
    }

    pub fn is_complete<'a>(
        &self,
        now: MonotonicTime,
        mut other_hosts: impl Iterator<Item = &'a HostId>,
    ) -> bool {
        self.is_confirmed
            || now >= self.expires_at
            || other_hosts.all(|host| self.responders.contains(host))
    }
}
