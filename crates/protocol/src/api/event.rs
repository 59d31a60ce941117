//! The event feed of a session.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Degradations, EditView, HistoryEntry, HostState};
use crate::ids::Incarnation;

/// An idle feed sends a comment this often, so that a reader can detect a replica that hangs.
pub const FEED_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// The `data` of one server-sent event.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum SessionEvent {
    /// The first event, and the first after a reader has fallen behind the retained history.
    /// Read the manifest and the status after it.
    Synchronized {
        manifest_version: u64,
        plan_version: u64,
    },
    ManifestChanged(HistoryEntry),
    /// Plan versions may be skipped.
    PlanChanged {
        version: u64,
        manifest_version: u64,
        #[serde(flatten)]
        degradations: Degradations,
    },
    HostChanged {
        host: String,
        state: HostState,
        incarnation: Option<Incarnation>,
    },
    EditChanged(EditView),
    /// The last event.
    SessionEnded,
}
