//! The tracks of the streams that no query names. No change of the manifest moves such a stream
//! from its track.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrackOrder {
    pub(super) video: StreamTracks,
    pub(super) audio: StreamTracks,
}

/// The order of the tracks of one kind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StreamTracks {
    /// The track of each stream that has had one, even if it has been removed since.
    assigned: Vec<String>,
    /// The host's tracks at the latest assignment.
    declared: Vec<String>,
}

impl StreamTracks {
    /// Returns the tracks of the first streams. A removed track keeps its stream unless it is the only
    /// one and exactly one track is new, as at a rename.
    /// The first `fixed_count` streams are running, and never move.
    pub fn assign_tracks(
        &mut self,
        declared: Vec<String>,
        stream_count: usize,
        fixed_count: usize,
    ) -> &[String] {
        let mut unassigned = declared.clone();
        unassigned.retain(|track| !self.assigned.contains(track));
        let candidates = self.assigned.iter_mut().skip(fixed_count);
        let mut removed = Vec::from_iter(candidates.filter(|track| !declared.contains(track)));
        let is_new = |index: &usize| !self.declared.contains(&unassigned[*index]);
        let new_indexes = Vec::from_iter((0..unassigned.len()).filter(is_new));
        if let ([track], [index]) = (&mut removed[..], &new_indexes[..]) {
            **track = unassigned.remove(*index);
        }
        let added_count = stream_count.saturating_sub(self.assigned.len());
        self.assigned.extend(unassigned.into_iter().take(added_count));
        if fixed_count == 0 {
            self.declared = declared;
        }
        &self.assigned
    }
}
