//! The state of isolated recordings.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RecordingList {
    /// One for each host that has a track or is to record.
    pub recordings: Vec<RecordingView>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RecordingView {
    pub host: String,
    /// The manifest version that started the recording. Null unless the host is to record.
    pub take_number: Option<u64>,
    /// A change of the host's state takes up to 10 s to appear.
    #[serde(flatten)]
    pub status: RecordingStatus,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RecordingStatus {
    pub state: RecordingState,
    /// Where the files of the current or latest take are, on the host's machine.
    pub directory: Option<String>,
    /// Present in the state `failed`.
    pub error: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RecordingState {
    #[default]
    Stopped,
    /// The host is to record, and is not connected, has had no frame, or waits for a keyframe of a track.
    Waiting,
    Recording,
    /// The disk is full, too slow or not writable, or a track's frames cannot be recorded. The host retries.
    Failed,
    /// The crew has stopped the recording, and the host has not confirmed that.
    Stopping,
}
