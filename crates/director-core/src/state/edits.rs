//! Validation and commitment of edit commands and verdicts.

use std::collections::BTreeSet;

use trackmesh_protocol::control::{HeldPictureEdit, SessionUpdate};
use trackmesh_protocol::edit::{AppliedEdit, Edit, EditOperation, Refusal, Verdict};
use trackmesh_protocol::ids::{EditId, HostId, Incarnation, TrackId};
use trackmesh_protocol::limits::MAX_EDITS_PER_TRACK;
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_protocol::validation::{InvalidValue, validate_range};

use super::idempotency::Receipt;
use super::{Audience, EditRecord, Member, MemberStatus, Quirk, Session};
use crate::command::{CommandError, EditTarget};

/// A target further ahead than a day indicates a wrong unit or clock.
const MAX_TARGET_OFFSET_US: i64 = 24 * 3600 * 1_000_000;

/// Counts all retained edits, clears included.
const MAX_EDITS_PER_SESSION: usize = 262_144;
/// At twice either limit, only a command whose target is within this time takes further memory.
const MAX_OVERFLOW_LEAD_US: u64 = 10_000_000;
/// A held picture is seconds old, so the edits that follow it are among this many of the newest.
const MAX_SEARCHED_EDITS: usize = 1024;
/// A host repeats its query, so it gets the others once their targets have passed.
const MAX_SCHEDULED_EDITS_PER_HELD_PICTURE: usize = 8;
/// No reader holds a picture for longer after its host has last had an answer.
const ENDED_EDIT_REPORT_US: u64 = 3_000_000;

fn resolve_target(
    target: EditTarget,
    now: SessionTimestamp,
) -> Result<Option<SessionTimestamp>, InvalidValue> {
    match target {
        EditTarget::Timestamp(timestamp) => {
            let latest = now.0.saturating_add_signed(MAX_TARGET_OFFSET_US);
            validate_range("target_timestamp_us", timestamp.0, 0..=latest)?;
            Ok(Some(timestamp))
        }
        EditTarget::Offset(offset_us) => {
            validate_range("offset_us", offset_us, -MAX_TARGET_OFFSET_US..=MAX_TARGET_OFFSET_US)?;
            Ok(Some(SessionTimestamp(now.0.saturating_add_signed(offset_us))))
        }
        EditTarget::NextFrame => Ok(None),
    }
}

impl Session {
    pub(super) fn submit_edit(
        &mut self,
        author: &str,
        track_name: &str,
        (requested, now): (EditTarget, SessionTimestamp),
        operation: EditOperation,
    ) -> Result<Receipt, CommandError> {
        let target = resolve_target(requested, now)?;
        let track = self.manifest.find_track(track_name).ok_or_else(|| {
            InvalidValue::new("track", track_name, "is not a HOST/TRACK of the session")
        })?;
        self.validate_operation(track, (requested, target), &operation)?;
        if let Some(id) = self.apply_limits(track, target, &operation)? {
            return Ok(Receipt::Edit(id));
        }
        let publisher = self.manifest.tracks[&track].publisher;
        let member = self.members.get(&publisher);
        // A publisher that is down keeps its routes, and may be sending.
        let is_available = member.is_some_and(|member| {
            let is_running = member.status == MemberStatus::Up
                || member.status.is_joined()
                    && !member.is_publisher_unavailable
                    && !self.has_quirk(Quirk::EditsNeedUpPublisher);
            is_running
                && target.is_none_or(|target| !self.may_have_passed_target(publisher, target))
        });
        // The crew can repeat a lost edit before a suspended publisher returns.
        let is_deferred = self.is_restore_unconfirmed
            && member.is_none_or(|member| !member.status.is_joined())
            && !matches!(operation, EditOperation::Clear { .. });
        let verdict = if is_available || is_deferred {
            Verdict::Pending
        } else {
            Verdict::Refused(Refusal::PublisherUnavailable)
        };
        let incarnation = member.map(Member::get_publisher_incarnation).unwrap_or_default();
        let id = self.edits.get_next_id();
        let is_real_time_clear = !self.has_quirk(Quirk::UndelayedClears)
            && matches!(operation, EditOperation::Clear { .. })
            && !matches!(requested, EditTarget::Timestamp(_));
        let min_target = is_real_time_clear.then(|| target.unwrap_or(self.updated_at));
        let edit = Edit { id, track, incarnation, target, operation, verdict, min_target };
        let record = EditRecord {
            edit,
            publisher,
            track_name: track_name.to_owned(),
            author: author.to_owned(),
            submitted_at: self.updated_at,
            exposed_hosts: Vec::new(),
        };
        self.edits.upsert(self.rules_version, self.updated_at, record);
        // Commands that the rate limit does not refuse must not lock out all others for long.
        if !self.saved_requests.is_exceeded(self.updated_at) || !operation.is_exempt_from_limits() {
            self.saved_requests.record_request(self.updated_at, 0);
        }
        if is_available {
            self.log_update(Audience::Host(publisher), SessionUpdate::EditChanged(edit));
        } else if is_deferred {
            let target = target.unwrap_or(self.updated_at);
            self.settle_edit(id, Verdict::Indeterminate { target }, &[]);
        } else {
            self.advance_revision();
        }
        Ok(Receipt::Edit(id))
    }

    /// The first verdict is final.
    pub(super) fn settle_edit(
        &mut self,
        id: EditId,
        verdict: Verdict,
        witnesses: &[(HostId, Incarnation)],
    ) {
        let Some(record) = self.edits.get(id) else { return };
        if record.edit.verdict != Verdict::Pending || verdict == Verdict::Pending {
            return;
        }
        let edit = Edit { verdict, ..record.edit };
        let exposed_hosts = match verdict {
            Verdict::Indeterminate { target } => self.list_exposed_hosts(record, target, witnesses),
            _ => Vec::new(),
        };
        let record = EditRecord { edit, exposed_hosts, ..EditRecord::clone(record) };
        let (publisher, has_track) =
            (record.publisher, self.manifest.tracks.contains_key(&edit.track));
        self.edits.upsert(self.rules_version, self.updated_at, record);
        if !self.has_quirk(Quirk::UntrackedClears)
            && matches!(edit.operation, EditOperation::Clear { .. })
            && matches!(verdict, Verdict::Indeterminate { .. })
        {
            self.record_clear_settlement(publisher);
        }
        if !has_track {
            self.edits.prune_removed_tracks(&self.manifest);
        }
        if has_track || !self.has_quirk(Quirk::SparseRevisions) {
            self.log_update(Audience::Host(publisher), SessionUpdate::EditChanged(edit));
        }
    }

    /// Lists the edits whose record or unconfirmed hosts have changed since the earlier state
    /// `previous`, or whose track was removed, in order of ID.
    pub fn list_changed_edits<'a>(
        &'a self,
        previous: &'a Self,
    ) -> impl Iterator<Item = &'a EditRecord> {
        let changed = self.edits.list_changed_records(&previous.edits);
        let mut ids = BTreeSet::from_iter(changed.map(|record| record.edit.id));
        if self.manifest.version != previous.manifest.version {
            let removed =
                previous.manifest.tracks.keys().filter(|id| !self.manifest.tracks.contains_key(id));
            ids.extend(removed.flat_map(|id| previous.edits.list_active(*id)).map(|edit| edit.id));
        }
        if !self.has_same_fences(previous) {
            let confirmed = self.edits.list_records().filter(|record| {
                self.list_unconfirmed_hosts(record) != previous.list_unconfirmed_hosts(record)
            });
            ids.extend(confirmed.map(|record| record.edit.id));
        }
        ids.into_iter().filter_map(|id| Some(&**self.edits.get(id)?))
    }

    /// Lists the edits that hide part of the picture of `track` at `timestamp` from their targets on.
    /// Those that apply at `now` come first, then those that have just ended, and among them blanks.
    ///
    /// A pending edit counts, because a publisher that hangs gives no verdict. Unless `host`
    /// subscribes to `track`, each edit is listed as a blank, which discloses no region.
    pub(crate) fn list_held_picture_edits(
        &self,
        host: HostId,
        track: TrackId,
        timestamp: SessionTimestamp,
        now: SessionTimestamp,
    ) -> Vec<HeldPictureEdit> {
        let Some(descriptor) = self.manifest.tracks.get(&track) else { return Vec::new() };
        let is_subscribed = descriptor.subscriptions.contains_key(&host);
        let newest = self.edits.list_active(track).rev().take(MAX_SEARCHED_EDITS);
        let mut edits = Vec::from_iter(newest.filter_map(
            |&Edit { id, operation, verdict, target, .. }| {
                let target = match verdict {
                    Verdict::Pending => {
                        target.or(Some(SessionTimestamp(timestamp.0.saturating_add(1))))
                    }
                    _ => verdict.effective_target(),
                };
                let target_timestamp_us = target.filter(|it| *it > timestamp)?;
                let clear = self.edits.find_latest_clear(track, id);
                let ends_at = clear.and_then(|clear| clear.verdict.effective_target());
                let listed_operation = if is_subscribed { operation } else { EditOperation::Blank };
                let edit = AppliedEdit { id, target_timestamp_us, operation: listed_operation };
                matches!(
                    operation,
                    EditOperation::Blank | EditOperation::Mask(_) | EditOperation::Crop(_)
                )
                .then_some(HeldPictureEdit { track, edit, ends_at })
            },
        ));
        edits.retain(|held| {
            held.ends_at.is_none_or(|end| {
                end > held.edit.target_timestamp_us
                    && now.0.saturating_sub(end.0) < ENDED_EDIT_REPORT_US
            })
        });
        edits.sort_by_key(|HeldPictureEdit { edit, ends_at, .. }| {
            let has_ended = ends_at.is_some_and(|end| end <= now);
            (edit.target_timestamp_us.max(now), has_ended, !edit.operation.removes_payload())
        });
        let due_count = edits.partition_point(|held| held.edit.target_timestamp_us <= now);
        edits.truncate(due_count + MAX_SCHEDULED_EDITS_PER_HELD_PICTURE);
        edits
    }

    /// Returns whether the command is valid, and of a type that no rate limit refuses.
    pub(crate) fn is_exempt_edit(&self, track_name: &str, operation: &EditOperation) -> bool {
        operation.is_exempt_from_limits()
            && (self.manifest.find_track(&self.spell_track(track_name))).is_some_and(|track| {
                self.validate_operation(track, (EditTarget::NextFrame, None), operation).is_ok()
            })
    }

    fn validate_operation(
        &self,
        id: TrackId,
        (requested, target): (EditTarget, Option<SessionTimestamp>),
        operation: &EditOperation,
    ) -> Result<(), InvalidValue> {
        let EditOperation::Clear { edit_id } = *operation else {
            let track = &self.manifest.tracks[&id];
            return operation.validate_for_track(&track.name, track.kind);
        };
        let min_target = target.unwrap_or_default().max(self.updated_at);
        let delay_us = match requested {
            EditTarget::Timestamp(_) => 0,
            _ => self.manifest.tracks[&id].input.max_delay_ms * 1000,
        };
        let precedes_clear = |clear: &Edit| {
            let delayed_target = SessionTimestamp(min_target.0.saturating_add(delay_us));
            !self.has_quirk(Quirk::SingleClear) && clear.target > Some(min_target)
                || !self.has_quirk(Quirk::FinalDelayedClears)
                    && clear.verdict.effective_target() > Some(delayed_target)
        };
        let reason = match self.edits.find_active(id, edit_id) {
            None => "is not an edit of the track that is pending or in force",
            Some(Edit { operation: EditOperation::Clear { .. }, .. }) => "is itself a clear",
            Some(_) if !self.edits.find_latest_clear(id, edit_id).is_none_or(precedes_clear) => {
                "already has a clear that is pending or in force"
            }
            Some(_) => return Ok(()),
        };
        Err(InvalidValue::new("operation.edit_id", edit_id.0, reason))
    }

    /// Bounds the retained edits. Returns an existing edit if it stands in for the new one.
    fn apply_limits(
        &self,
        track: TrackId,
        target: Option<SessionTimestamp>,
        operation: &EditOperation,
    ) -> Result<Option<EditId>, InvalidValue> {
        let now = self.updated_at;
        let refuse =
            |reason| InvalidValue::new("track", &self.manifest.tracks[&track].name, reason);
        let check_track_limit = |limit| match self.edits.has_uncleared_edits(now, track, limit) {
            true => Err(refuse(format!("has reached the limit of {limit} uncleared edits"))),
            false => Ok(None),
        };
        if let Some(limit) = self.rules_version.find_legacy_edit_limit() {
            let is_clear = matches!(operation, EditOperation::Clear { .. });
            return if is_clear { Ok(None) } else { check_track_limit(limit) };
        }
        let factor = if operation.is_exempt_from_limits() { 2 } else { 1 };
        let session_limit = factor * MAX_EDITS_PER_SESSION;
        let result = if self.edits.count_records() >= session_limit {
            Err(refuse(format!(
                "is in a session that has reached the limit of {session_limit} edits"
            )))
        } else {
            check_track_limit(factor * MAX_EDITS_PER_TRACK)
        };
        if result.is_ok() || !operation.is_exempt_from_limits() {
            return result;
        }
        let target = target.unwrap_or(now);
        let covers_target = |edit: &&Edit| {
            edit.operation.removes_payload()
                && edit.verdict.effective_target().or(edit.target) <= Some(target)
                && self.edits.find_latest_clear(track, edit.id).is_none()
        };
        if operation.removes_payload()
            && let Some(edit) = self.edits.list_active(track).rfind(covers_target)
        {
            return Ok(Some(edit.id));
        }
        if target.0 <= now.0.saturating_add(MAX_OVERFLOW_LEAD_US) { Ok(None) } else { result }
    }
}
