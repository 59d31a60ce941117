//! Messages of a host's local API.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Problem;

/// A text message from the host to an encoder on `/v1/publish/{track}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum PublisherMessage {
    /// A subscriber cannot decode the track until its next keyframe.
    KeyframeRequest,
    /// A frame was not published, or the host is about to close the connection.
    Error { code: String, detail: String },
}

impl From<Problem> for PublisherMessage {
    fn from(Problem { code, detail, .. }: Problem) -> Self {
        Self::Error { code, detail }
    }
}

/// The `data` of one server-sent event on a host's `/v1/events`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum HostFeedEvent {
    ManifestApplied { version: u64 },
}
