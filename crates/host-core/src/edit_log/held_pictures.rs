//! The edits of pictures that local readers hold, as a director reports them.
//!
//! A track's edit log travels over the links of its frames, so the failure that makes a reader hold a
//! picture also keeps the log from it.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::control::HeldPictureEdit;
use trackmesh_protocol::edit::AppliedEdit;
use trackmesh_protocol::ids::{EditId, TrackId};
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(200);
/// Without a query for this long, no reader holds a picture, and nothing would show a `clear`.
const READER_TIMEOUT: Duration = Duration::from_secs(1);
/// An edit that has ended before its first report is listed for this long, so that readers apply it.
const MIN_LISTING_US: u64 = 100_000;

#[derive(Default)]
pub(crate) struct HeldPictureEdits {
    queried_at: Option<MonotonicTime>,
    pub edits: Vec<HeldPictureEdit>,
    /// When each edit of the latest answer was first reported.
    reported_at: BTreeMap<EditId, SessionTimestamp>,
}

impl HeldPictureEdits {
    /// Returns whether a query is due.
    pub fn admit_query(&mut self, now: MonotonicTime) -> bool {
        let is_due = self.queried_at.is_none_or(|time| now - time >= MIN_QUERY_INTERVAL);
        self.queried_at = is_due.then_some(now).or(self.queried_at);
        is_due
    }

    pub fn has_readers(&self, now: MonotonicTime) -> bool {
        self.queried_at.is_some_and(|time| now - time < READER_TIMEOUT)
    }

    pub fn replace_edits(&mut self, edits: Vec<HeldPictureEdit>, timestamp: SessionTimestamp) {
        let ids = edits.iter().map(|held| held.edit.id);
        let times = ids.map(|id| (id, self.reported_at.get(&id).copied().unwrap_or(timestamp)));
        (self.reported_at, self.edits) = (times.collect(), edits);
    }

    /// Lists the edits of `track` that apply at `timestamp`, or were first reported just before it.
    pub fn list_current_edits(
        &self,
        track: TrackId,
        timestamp: SessionTimestamp,
    ) -> impl Iterator<Item = AppliedEdit> {
        let current = self.edits.iter().filter(move |held| {
            let reported_at = self.reported_at[&held.edit.id];
            let is_new = timestamp.0.abs_diff(reported_at.0) < MIN_LISTING_US;
            held.track == track
                && held.edit.target_timestamp_us <= timestamp
                && held.ends_at.is_none_or(|end| timestamp < end || is_new)
        });
        current.map(|held| held.edit)
    }
}
