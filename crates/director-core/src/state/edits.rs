//! Validation and commitment of edit commands and verdicts.

use trackmesh_protocol::control::SessionUpdate;
use trackmesh_protocol::edit::{Edit, EditOperation, Refusal, Verdict};
use trackmesh_protocol::ids::{EditId, Incarnation, TrackId};
use trackmesh_protocol::limits::MAX_EDITS_PER_TRACK;
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_protocol::validation::{InvalidValue, validate_range};

use super::idempotency::Receipt;
use super::{Audience, EditRecord, MemberStatus, Session};
use crate::RulesVersion;
use crate::command::{CommandError, EditTarget};

/// A target further ahead than a day indicates a wrong unit or clock.
const MAX_TARGET_OFFSET_US: i64 = 24 * 3600 * 1_000_000;

pub(super) fn resolve_target(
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
        target: Option<SessionTimestamp>,
        operation: EditOperation,
    ) -> Result<Receipt, CommandError> {
        let track = self.manifest.find_track(track_name).ok_or_else(|| {
            InvalidValue::new("track", track_name, "is not a HOST/TRACK of the session")
        })?;
        self.validate_operation(track, &operation)?;
        let publisher = self.manifest.tracks[&track].publisher;
        let member = self.members.get(&publisher);
        // A publisher that is down keeps its routes, and may be sending.
        let is_available = member.is_some_and(|member| {
            member.status == MemberStatus::Up
                || member.status.is_joined() && self.rules_version >= RulesVersion::V2
        });
        let verdict = if is_available {
            Verdict::Pending
        } else {
            Verdict::Refused(Refusal::PublisherUnavailable)
        };
        let incarnation = member.map(|member| member.peer.incarnation).unwrap_or_default();
        let id = self.edits.get_next_id();
        let edit = Edit { id, track, incarnation, target, operation, verdict };
        let record = EditRecord {
            edit,
            publisher,
            track_name: track_name.to_owned(),
            author: author.to_owned(),
            submitted_at: self.updated_at,
            exposed_hosts: Vec::new(),
        };
        self.edits.upsert(self.updated_at, record);
        self.saved_requests.record_request(self.updated_at, 0);
        if is_available {
            self.log_update(Audience::Host(publisher), SessionUpdate::EditChanged(edit));
        }
        Ok(Receipt::Edit(id))
    }

    /// The first verdict is final.
    pub(super) fn settle_edit(&mut self, id: EditId, verdict: Verdict) {
        let Some(record) = self.edits.get(id) else { return };
        if record.edit.verdict != Verdict::Pending || verdict == Verdict::Pending {
            return;
        }
        let edit = Edit { verdict, ..record.edit };
        let exposures = match verdict {
            Verdict::Indeterminate { target } => {
                self.list_exposures(record.publisher, Incarnation(u32::MAX), target)
            }
            _ => Vec::new(),
        };
        let names = exposures.iter().map(|exposure| &self.manifest.hosts[&exposure.host].name);
        let record = EditRecord {
            edit,
            exposed_hosts: names.cloned().collect(),
            ..EditRecord::clone(record)
        };
        self.edits.upsert(self.updated_at, record);
        match self.find_publisher(edit.track) {
            Some(host) => self.log_update(Audience::Host(host), SessionUpdate::EditChanged(edit)),
            None => self.edits.prune_removed_tracks(&self.manifest),
        }
    }

    fn validate_operation(
        &self,
        id: TrackId,
        operation: &EditOperation,
    ) -> Result<(), InvalidValue> {
        // A clear is exempt from the limit, which it relieves.
        if let EditOperation::Clear { edit_id } = operation {
            return self.validate_clear(id, *edit_id);
        }
        let track = &self.manifest.tracks[&id];
        operation.validate_for_track(&track.name, track.kind)?;
        if self.count_uncleared_edits(id) >= MAX_EDITS_PER_TRACK {
            let reason = format!("has reached the limit of {MAX_EDITS_PER_TRACK} uncleared edits");
            return Err(InvalidValue::new("track", &track.name, reason));
        }
        Ok(())
    }

    fn validate_clear(&self, track: TrackId, edit_id: EditId) -> Result<(), InvalidValue> {
        let clear = EditOperation::Clear { edit_id };
        let reason = match self.edits.list_active(track).find(|edit| edit.id == edit_id) {
            None => "is not an edit of the track that is pending or in force",
            Some(Edit { operation: EditOperation::Clear { .. }, .. }) => "is itself a clear",
            Some(_) if self.edits.list_active(track).any(|edit| edit.operation == clear) => {
                "already has a clear that is pending or in force"
            }
            Some(_) => return Ok(()),
        };
        Err(InvalidValue::new("operation.edit_id", edit_id.0, reason))
    }

    /// Counts the edits, other than clears, that no clear has ended by now.
    fn count_uncleared_edits(&self, track: TrackId) -> usize {
        let mut uncleared = std::collections::BTreeSet::new();
        for edit in self.edits.list_active(track) {
            let EditOperation::Clear { edit_id } = edit.operation else {
                uncleared.insert(edit.id);
                continue;
            };
            if edit.verdict.effective_target().is_some_and(|target| target <= self.updated_at) {
                uncleared.remove(&edit_id);
            }
        }
        uncleared.len()
    }
}
