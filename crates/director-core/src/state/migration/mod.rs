//! Replays the log entries of earlier releases as they first applied, and converts their state.
//!
//! Only this module compares rules versions. Other code asks for a [`Quirk`], of which the current
//! rules have none, so each such test marks a path that only old entries take.

mod assumed_processes;
mod legacy_fences;

use std::sync::Arc;

pub(super) use self::assumed_processes::DetachedFencedNames;
pub(super) use self::legacy_fences::LegacyFence;
use super::idempotency::IdempotencyTable;
use super::{DirectorState, Session};
use crate::RulesVersion;

/// A behavior of earlier rules.
#[derive(Clone, Copy)]
pub(crate) enum Quirk {
    /// Names have one spelling and may be invisible, and changes have no limits on cost or size.
    UncheckedRequests,
    /// Neither a refusal nor the end of a session leaves a key behind.
    UnstoredRefusals,
    /// An edit of a publisher that is down is refused.
    EditsNeedUpPublisher,
    /// A scheduled `clear` cannot be brought forward.
    SingleClear,
    /// See `legacy_fences`.
    LegacyFences,
    /// An epoch skips fewer counters, and keeps the pending edits of a rollback.
    NarrowEpochs,
    /// The state stores neither `hosts_on_scene` nor `expanded_names`.
    NoDerivedNames,
    /// A change that no host needs to know has no revision.
    SparseRevisions,
    /// Keys belong to one spelling of a session, and those of invitations to the group.
    UnfoldedKeyOwners,
    UntruncatedRefusals,
    /// The processes of a deleted session are not tracked.
    ForgottenDeletedSessions,
    /// Fences ignore local readers, and a new invitation of a process without an instance.
    IncompleteFences,
    /// The revocation of an expired member has no revision.
    UnannouncedRevocations,
    /// A key is not bound to the options of its change.
    UnboundOptions,
    /// Retained edits return only to a track of exactly their name, beside any `clear`.
    LiteralRetainedEdits,
    /// A rejoin does not bound the frames of the incarnation that it ends.
    IgnoredFinalTimestamps,
    /// The state does not record when a `clear` was settled.
    UntrackedClears,
    /// See `assumed_processes`.
    AssumedProcesses,
    /// A key is forgotten with its result.
    ForgottenKeys,
    /// A removal ends edits without `end_edits`.
    ImplicitEndOfEdits,
    /// A `clear` has no least target, and is not retained for late input.
    UndelayedClears,
    /// No host receives an update for the revocation of an unused credential or a token.
    UnwitnessedRevocations,
    /// No command adds to the incident log.
    NoIncidentLog,
    /// A host of an earlier epoch reports no breaks or monitor subscriptions.
    UnreportedBreaks,
    /// The state has no `OffAirRecord`, and a scene's standby entry ends talkback.
    NoOffAirRecord,
    /// A `clear` is brought forward only before its requested target, which lacks the input delay.
    FinalDelayedClears,
    /// An unconfirmed restore exposes only the hosts that had joined in the restored state.
    UnlistedLostSubscribers,
    /// A monitor outlives the token that invited it.
    UnboundMonitors,
    /// The changes of a token with the name `restore` count as those of a restore.
    AmbiguousEpochAuthor,
    /// The state does not hold the time of the group's latest start.
    UnrecordedGroupStart,
    /// A host's restart ends its shedding, its reports end at its return, only the first occurrence
    /// of an outage has a duration, and an eviction can remove an open recording.
    ImpreciseIncidents,
    /// A member has neither `down_at` nor `track_added_at`.
    UntimedOutages,
}

impl RulesVersion {
    pub(crate) fn has_quirk(self, quirk: Quirk) -> bool {
        use Quirk::*;
        let last_version = match quirk {
            UncheckedRequests | UnstoredRefusals | EditsNeedUpPublisher => Self::V1,
            SingleClear | LegacyFences | NarrowEpochs | NoDerivedNames | SparseRevisions
            | UnfoldedKeyOwners | UntruncatedRefusals => Self::V2,
            LiteralRetainedEdits
            | ForgottenDeletedSessions
            | IncompleteFences
            | UnannouncedRevocations
            | UnboundOptions => Self::V3,
            IgnoredFinalTimestamps | UntrackedClears => Self::V4,
            AssumedProcesses
            | ForgottenKeys
            | ImplicitEndOfEdits
            | NoIncidentLog
            | UndelayedClears
            | UnreportedBreaks
            | UnwitnessedRevocations => Self::V5,
            NoOffAirRecord
            | UnboundMonitors
            | FinalDelayedClears
            | AmbiguousEpochAuthor
            | UnrecordedGroupStart
            | ImpreciseIncidents
            | UntimedOutages
            | UnlistedLostSubscribers => Self::V6,
        };
        self <= last_version
    }

    /// Returns the limit of a track's uncleared edits, if it also refuses `blank` and `mute`.
    pub(super) fn find_legacy_edit_limit(self) -> Option<usize> {
        (self == Self::V1).then_some(512)
    }

    /// Returns how far a frame could lead the clock while publishers sent it at once.
    pub(super) fn find_legacy_frame_lead_us(self) -> Option<u64> {
        (self < Self::V6).then_some(12_000_000)
    }

    /// Returns the assumed least microseconds between two changes, and between two edits.
    pub(super) fn find_legacy_request_intervals(self) -> Option<[u64; 2]> {
        self.has_quirk(Quirk::NarrowEpochs).then_some([1000; 2])
    }
}

impl Session {
    pub(crate) fn has_quirk(&self, quirk: Quirk) -> bool {
        self.rules_version.has_quirk(quirk)
    }
}

impl DirectorState {
    /// Call it before each command. Converts the state once, when the rules change.
    pub(super) fn migrate_state(&mut self, rules_version: RulesVersion) {
        if self.rules_version < RulesVersion::V6 && rules_version >= RulesVersion::V6 {
            self.detached_fenced_names.clear();
            for id in Vec::from_iter(self.sessions.keys().copied()) {
                let session = Arc::make_mut(&mut self.sessions[&id]);
                session.recovery.fenced_names = None;
                // No process of an earlier release can join again, which would have ended these.
                for host in session.manifest.clone().hosts.keys() {
                    session.record_unknown_processes(*host);
                }
            }
        }
        if self.rules_version < RulesVersion::V7 && rules_version >= RulesVersion::V7 {
            for id in Vec::from_iter(self.sessions.keys().copied()) {
                let Session { off_air, manifest, updated_at, .. } =
                    Arc::make_mut(&mut self.sessions[&id]);
                Arc::make_mut(off_air).record_change([&**manifest; 2], *updated_at, |_| None);
            }
        }
        self.rules_version = self.rules_version.max(rules_version);
    }

    /// Rules 2 keep a table for each ended session, and for each request to a missing one.
    pub(super) fn detach_legacy_keys(
        &mut self,
        rules_version: RulesVersion,
        session: &str,
        table: IdempotencyTable,
    ) {
        const MAX_TABLE_COUNT: usize = 1024;
        if rules_version == RulesVersion::V2 {
            self.detached_keys.insert_table(self.clock_floor, session, table, MAX_TABLE_COUNT);
        }
    }
}
