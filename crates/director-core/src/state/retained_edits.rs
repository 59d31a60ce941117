//! Reinstates the edits that the log has lost and that a running publisher still applies.

use std::collections::BTreeMap;

use trackmesh_protocol::control::{
    MAX_RETAINED_EDITS, RetainedEdits, RetainedState, SessionUpdate,
};
use trackmesh_protocol::edit::{Edit, EditOperation, Verdict};
use trackmesh_protocol::ids::{EditId, HostId, Incarnation, TrackId};
use trackmesh_protocol::limits::MAX_EDITS_PER_TRACK;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::name::fold_name;
use trackmesh_protocol::off_air::ONGOING;

use super::epoch::EPOCH_AUTHOR;
use super::{Audience, EditRecord, Quirk, Session};

impl Session {
    /// Reinstates the retained edits of each track that the manifest has.
    pub(super) fn reinstate_edits(&mut self) {
        if self.recovery.retained_edits.is_empty() {
            return;
        }
        let manifest = self.manifest.clone();
        let mut by_host = std::mem::take(&mut self.recovery.retained_edits);
        for (id, track) in &manifest.tracks {
            if let Some(tracks) = by_host.get_mut(&track.publisher)
                && let Some(name) = match !self.has_quirk(Quirk::LiteralRetainedEdits) {
                    true => (tracks.iter().find(|(name, edits)| edits.belongs_to(name, track)))
                        .map(|(name, _)| name.clone()),
                    false => Some(track.local_name().to_owned()),
                }
                && let Some(retained) = tracks.remove(&name)
            {
                self.reinstate_track_edits(*id, &retained);
            }
        }
        self.recovery.retained_edits = (by_host.into_iter())
            .filter(|(host, tracks)| manifest.hosts.contains_key(host) && !tracks.is_empty())
            .collect();
    }

    /// Gives the edits of each track that the manifest lacks to the tracks that `publisher` no longer
    /// had. The lost commands may have renamed one of those, and its encoder then returns to it.
    pub(super) fn copy_edits_of_lost_tracks(
        &mut self,
        publisher: HostId,
        retained: &RetainedState,
    ) {
        if self.has_quirk(Quirk::LiteralRetainedEdits) {
            return;
        }
        let manifest = self.manifest.clone();
        let tracks = manifest.tracks.iter().filter(|(_, track)| track.publisher == publisher);
        let returned = Vec::from_iter(tracks.clone().filter(|(_, track)| {
            let folded_name = fold_name(track.local_name());
            !retained.tracks.iter().any(|(name, edits)| edits.belongs_to(name, track))
                && !retained.unedited_tracks.iter().any(|name| fold_name(name) == folded_name)
        }));
        let lost = (retained.tracks.iter()).filter(|(name, edits)| {
            !tracks.clone().any(|(_, track)| edits.belongs_to(name, track))
        });
        for (_, edits) in lost.take(MAX_RETAINED_EDITS) {
            for (id, _) in returned.iter().filter(|(_, track)| edits.matches_kind(track.kind)) {
                self.reinstate_track_edits(**id, edits);
            }
        }
        // A track that was removed under an edit returns hidden as a whole.
        let unknown =
            RetainedEdits { edits: Vec::new(), omitted: Some((EditId(0), self.updated_at)) };
        for (id, _) in returned.iter().filter(|(_, it)| retained.off_air.was_removed_under_edit(it))
        {
            if self.edits.list_hiding_ends(**id).all(|end| end != ONGOING) {
                self.reinstate_track_edits(**id, &unknown);
            }
        }
    }

    /// Repeats each edit that `publisher` still applies although an `indeterminate` clear from before
    /// its checkpoint has ended it. If the lost commands may have refused that clear, it is discarded.
    pub(super) fn reinstate_cleared_edits(&mut self, publisher: HostId, retained: &RetainedState) {
        let clears = BTreeMap::from_iter(self.edits.list_records().filter_map(|record| {
            let EditOperation::Clear { edit_id } = record.edit.operation else { return None };
            let Verdict::Indeterminate { target } = record.edit.verdict else { return None };
            (self.find_publisher(record.edit.track) == Some(publisher)
                && record.submitted_at <= retained.checkpoint.timestamp
                && self.may_have_lost_verdict(record.edit.id, publisher, &retained.checkpoint)
                && target <= self.updated_at)
                .then_some((edit_id, record.edit))
        }));
        for edit in retained.tracks.values().flat_map(|track| &track.edits).take(MAX_RETAINED_EDITS)
        {
            if let Some(&clear @ Edit { track, .. }) = clears.get(&edit.id)
                && self.find_operation(track, edit.id) == Some(edit.operation)
            {
                if !self.has_quirk(Quirk::LiteralRetainedEdits) {
                    self.edits.discard_edits(vec![clear]);
                    if self.edits.find_active(track, edit.id).is_some()
                        && self.edits.find_latest_clear(track, edit.id).is_none()
                    {
                        continue;
                    }
                }
                self.reinstate_edit(Edit { track, ..*edit });
            }
        }
    }

    fn reinstate_track_edits(&mut self, track: TrackId, retained: &RetainedEdits) {
        for edit in retained.edits.iter().take(MAX_RETAINED_EDITS) {
            if self.find_operation(track, edit.id) != Some(edit.operation) {
                self.reinstate_edit(Edit { track, ..*edit });
            }
        }
        // What the omitted edits hid is unknown, so the whole track is hidden.
        if let Some((id, target)) = retained.omitted
            && self.find_operation(track, id).is_none()
        {
            let operation = match self.manifest.tracks[&track].kind {
                TrackKind::Audio => EditOperation::Mute,
                TrackKind::Video => EditOperation::Blank,
            };
            self.reinstate_edit(Edit {
                id: self.edits.get_next_id(),
                track,
                incarnation: Incarnation::default(),
                target: Some(target),
                operation,
                verdict: Verdict::Indeterminate { target },
                min_target: None,
            });
        }
    }

    fn find_operation(&self, track: TrackId, id: EditId) -> Option<EditOperation> {
        let record = self.edits.get(id)?;
        (record.track_name == self.manifest.tracks[&track].name).then_some(record.edit.operation)
    }

    /// `edit` comes from a host, and is ignored unless it is valid. It keeps its ID if that is free.
    fn reinstate_edit(&mut self, mut edit: Edit) {
        let track = &self.manifest.tracks[&edit.track];
        if matches!(edit.operation, EditOperation::Clear { .. })
            || edit.verdict.effective_target().is_none()
            || edit.operation.validate_for_track(&track.name, track.kind).is_err()
            || self.edits.has_uncleared_edits(self.updated_at, edit.track, 2 * MAX_EDITS_PER_TRACK)
        {
            return;
        }
        let next_id = self.edits.get_next_id();
        if edit.id > next_id || self.edits.get(edit.id).is_some() {
            edit.id = next_id;
        }
        let publisher = track.publisher;
        let mut record = EditRecord {
            edit,
            publisher,
            track_name: track.name.clone(),
            author: EPOCH_AUTHOR.to_owned(),
            submitted_at: self.updated_at,
            exposed_hosts: Vec::new(),
        };
        if let Verdict::Indeterminate { target } = edit.verdict {
            record.exposed_hosts = self.list_exposed_hosts(&record, target, &[]);
        }
        self.edits.upsert(self.rules_version, self.updated_at, record);
        self.log_update(Audience::Host(publisher), SessionUpdate::EditChanged(edit));
    }
}
