//! What a subscriber has seen of one track's edit decisions.
//!
//! The director uses it to settle a command whose publisher does not answer.

use std::collections::BTreeMap;

use trackmesh_protocol::edit::{Refusal, Verdict};
use trackmesh_protocol::ids::{EditId, Incarnation};
use trackmesh_protocol::limits::MAX_EDITS_PER_TRACK;
use trackmesh_protocol::small_map::SmallMap;
use trackmesh_protocol::time::SessionTimestamp;

use crate::message::EditQuery;
use crate::segment::Segment;

const RETAINED_INCARNATIONS: usize = 4;

#[derive(Default)]
struct Observations {
    accepted: BTreeMap<EditId, SessionTimestamp>,
    newest_timestamp: Option<SessionTimestamp>,
}

#[derive(Default)]
pub(crate) struct EditWitness {
    incarnations: SmallMap<Incarnation, Observations>,
}

impl EditWitness {
    pub fn record_segment(&mut self, segment: &Segment) {
        let accepted = &mut self
            .incarnations
            .get_or_insert_with(segment.incarnation, Observations::default)
            .accepted;
        accepted.extend(segment.edits.iter().map(|edit| (edit.id, edit.target_timestamp_us)));
        while accepted.len() > MAX_EDITS_PER_TRACK {
            accepted.pop_first();
        }
        if self.incarnations.len() > RETAINED_INCARNATIONS {
            self.incarnations.pop_first();
        }
    }

    pub fn record_frame(&mut self, incarnation: Incarnation, timestamp: SessionTimestamp) {
        if let Some(observations) = self.incarnations.get_mut(&incarnation) {
            observations.newest_timestamp = observations.newest_timestamp.max(Some(timestamp));
        }
    }

    /// Returns the publisher's decision if the received media shows it. For a next-frame edit that
    /// no frame listed, returns `Indeterminate` with the first target that contradicts no frame.
    pub fn infer_verdict(&self, edit: &EditQuery) -> Option<Verdict> {
        let observations = self.incarnations.get(&edit.incarnation);
        if let Some(&target) = observations.and_then(|seen| seen.accepted.get(&edit.id)) {
            return Some(Verdict::Accepted { target });
        }
        let newest_timestamp = self.find_newest_timestamp(edit.incarnation);
        let Some(target) = edit.target else {
            let target = SessionTimestamp(newest_timestamp?.0.saturating_add(1));
            return Some(Verdict::Indeterminate { target });
        };
        // Had the publisher accepted, that frame's segment would have listed the edit. Frames of
        // earlier incarnations predate the command.
        refuse_if_late(target, newest_timestamp)
    }

    /// Returns the greatest timestamp seen from `last_incarnation` or an earlier one.
    pub fn find_newest_timestamp(&self, last_incarnation: Incarnation) -> Option<SessionTimestamp> {
        self.incarnations
            .range(..=last_incarnation)
            .filter_map(|(_, seen)| seen.newest_timestamp)
            .max()
    }
}

/// Returns the refusal of an edit whose `target` is at or before a frame that was sent without it.
pub(crate) fn refuse_if_late(
    target: SessionTimestamp,
    newest_timestamp: Option<SessionTimestamp>,
) -> Option<Verdict> {
    let late_by_us = newest_timestamp?.0.checked_sub(target.0)?;
    Some(Verdict::Refused(Refusal::TooLate { late_by_us }))
}
