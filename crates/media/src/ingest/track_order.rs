//! The tracks of the streams that no query names. No change of the manifest moves such a stream
//! from its track.

use serde::{Deserialize, Serialize};
use trackmesh_protocol::manifest::{Track, TrackKind};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrackOrder {
    pub(super) video: StreamTracks,
    pub(super) audio: StreamTracks,
}

impl TrackOrder {
    /// Takes the host's `tracks` of each manifest. One that has existed beside all assigned tracks,
    /// or that `has_source`, succeeds none of them.
    pub fn record_tracks(&mut self, tracks: &[&Track], has_source: impl Fn(&Track) -> bool) {
        for (kind, order) in
            [(TrackKind::Video, &mut self.video), (TrackKind::Audio, &mut self.audio)]
        {
            let tracks = tracks.iter().filter(|track| track.kind == kind);
            let exists = |name: &String| tracks.clone().any(|track| track.local_name() == name);
            let is_complete = order.assigned.iter().all(exists);
            order.declared.retain(exists);
            for track in tracks.clone().filter(|track| is_complete || has_source(track)) {
                let name = track.local_name().to_owned();
                if !order.assigned.is_empty() && !order.declared.contains(&name) {
                    order.declared.push(name);
                }
            }
        }
    }
}

/// The order of the tracks of one kind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StreamTracks {
    /// The track of each stream that has had one, even if it has been removed since.
    assigned: Vec<String>,
    /// The host's tracks that are not new.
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
