//! What a subscriber has seen of one track's edit decisions.
//!
//! The director uses it to settle a command whose publisher does not answer.

use trackmesh_protocol::edit::{Edit, Refusal, Verdict};
use trackmesh_protocol::ids::Incarnation;
use trackmesh_protocol::small_map::SmallMap;
use trackmesh_protocol::time::SessionTimestamp;

pub(crate) const RETAINED_INCARNATIONS: usize = 4;

#[derive(Default)]
pub(crate) struct EditWitness {
    newest_timestamps: SmallMap<Incarnation, Option<SessionTimestamp>>,
}

impl EditWitness {
    pub fn record_incarnation(&mut self, incarnation: Incarnation) {
        self.newest_timestamps.get_or_insert_with(incarnation, || None);
        if self.newest_timestamps.len() > RETAINED_INCARNATIONS {
            self.newest_timestamps.pop_first();
        }
    }

    /// This host must have the version of the edit log that the frame names.
    pub fn record_frame(&mut self, incarnation: Incarnation, timestamp: SessionTimestamp) {
        if let Some(newest) = self.newest_timestamps.get_mut(&incarnation) {
            *newest = (*newest).max(Some(timestamp));
        }
    }

    /// Returns the publisher's decision on an edit that its log lacks, if a frame shows it. For a
    /// next-frame edit, returns `Indeterminate` with the first target that contradicts no frame.
    /// `PublisherUnavailable` means that only an earlier incarnation has passed the target.
    pub fn infer_verdict(&self, edit: &Edit) -> Option<Verdict> {
        let newest_timestamp = self.find_newest_timestamp(edit.incarnation);
        let Some(target) = edit.target else {
            let target = SessionTimestamp(newest_timestamp?.0.saturating_add(1));
            return Some(Verdict::Indeterminate { target });
        };
        // Had the publisher accepted, that frame's version of the log would have had the edit.
        let own_timestamp = self.newest_timestamps.get(&edit.incarnation).copied().flatten();
        refuse_if_late(target, own_timestamp).or_else(|| {
            (newest_timestamp >= Some(target))
                .then_some(Verdict::Refused(Refusal::PublisherUnavailable))
        })
    }

    /// Returns the greatest timestamp seen from `last_incarnation` or an earlier one.
    pub fn find_newest_timestamp(&self, last_incarnation: Incarnation) -> Option<SessionTimestamp> {
        self.newest_timestamps.range(..=last_incarnation).filter_map(|(_, newest)| *newest).max()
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
