//! A run of frames that share one route and one edit state.
//!
//! Every fragment names its segment, and the segment travels on the same links as the media. A
//! host forwards and delivers by the segment alone, whatever its own manifest version.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trackmesh_protocol::edit::{AppliedEdit, EditOperation};
use trackmesh_protocol::ids::{EditId, Incarnation};
use trackmesh_protocol::route::Route;
use trackmesh_protocol::time::SessionTimestamp;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    pub route: Arc<Route>,
    pub incarnation: Incarnation,
    /// Counts the stream's segments within `incarnation`.
    pub number: u32,
    pub first_frame: u64,
    /// Frames carry their timestamp as a difference from this one.
    pub base_timestamp: SessionTimestamp,
    /// The edits in force, scheduled ones and each `clear` included, in order of ID.
    pub edits: Vec<AppliedEdit>,
}

/// Returns the edits that apply to a frame captured at `timestamp`.
pub(crate) fn select_edits(edits: &[AppliedEdit], timestamp: SessionTimestamp) -> Vec<AppliedEdit> {
    if edits.is_empty() {
        return Vec::new();
    }
    let ended = find_ended_edits(edits, timestamp);
    let applies =
        |edit: &&AppliedEdit| edit.target_timestamp_us <= timestamp && !ended.contains(&edit.id);
    edits.iter().filter(applies).copied().collect()
}

/// Returns each `clear` that has taken effect at `timestamp`, and the edit that it ended.
pub(crate) fn find_ended_edits(edits: &[AppliedEdit], timestamp: SessionTimestamp) -> Vec<EditId> {
    let select_pair = |edit: &AppliedEdit| match edit.operation {
        EditOperation::Clear { edit_id } if edit.target_timestamp_us <= timestamp => {
            Some([edit.id, edit_id])
        }
        _ => None,
    };
    edits.iter().filter_map(select_pair).flatten().collect()
}
