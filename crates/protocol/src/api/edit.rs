//! Edit commands and their verdicts.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::edit::{Edit, EditOperation, Refusal, Verdict};
use crate::ids::EditId;
use crate::time::SessionTimestamp;

/// An edit command. Without `target_timestamp_us` or `offset_us` it targets the next frame.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EditRequest {
    /// `HOST/TRACK`.
    pub track: String,
    /// A time on the session clock.
    #[serde(default)]
    pub target_timestamp_us: Option<SessionTimestamp>,
    /// Microseconds from the time at which the director receives the request.
    #[serde(default)]
    pub offset_us: Option<i64>,
    pub operation: EditOperation,
}

/// States that no replaced or removed process of a host runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StopConfirmation {
    pub host: String,
    /// The session's `revision` when the statement was made. A process that is replaced or removed
    /// later is not covered, however late the request is saved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VerdictKind {
    Pending,
    Accepted,
    Refused,
    Indeterminate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RefusalReason {
    TooLate,
    PublisherUnavailable,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EditView {
    pub id: EditId,
    pub verdict: VerdictKind,
    /// Only if refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<RefusalReason>,
    /// Only if `reason` is `too_late`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub late_by_us: Option<u64>,
    /// Only if indeterminate: the hosts that may have delivered frames without the edit, or may do
    /// so. It includes the publisher, for its own output, and never changes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exposed_hosts: Vec<String>,
    /// Those of `exposed_hosts` that may still deliver such frames.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unconfirmed_hosts: Vec<String>,
    pub track: String,
    /// Only if true: the track was removed, and the edit applies to no later track of that name.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub track_removed: bool,
    /// Null for a next-frame command until the publisher has chosen the timestamp. The verdict of a
    /// `clear` without a requested timestamp includes the delay of the track's input.
    pub target_timestamp_us: Option<SessionTimestamp>,
    pub operation: EditOperation,
    /// The name of the token that submitted the command.
    pub author: String,
}

impl EditView {
    pub fn new(edit: &Edit, track_name: &str, author: &str, exposed_hosts: &[String]) -> Self {
        let (verdict, reason, late_by_us) = match edit.verdict {
            Verdict::Pending => (VerdictKind::Pending, None, None),
            Verdict::Accepted { .. } => (VerdictKind::Accepted, None, None),
            Verdict::Indeterminate { .. } => (VerdictKind::Indeterminate, None, None),
            Verdict::Refused(Refusal::TooLate { late_by_us }) => {
                (VerdictKind::Refused, Some(RefusalReason::TooLate), Some(late_by_us))
            }
            Verdict::Refused(Refusal::PublisherUnavailable) => {
                (VerdictKind::Refused, Some(RefusalReason::PublisherUnavailable), None)
            }
        };
        Self {
            id: edit.id,
            verdict,
            reason,
            late_by_us,
            exposed_hosts: exposed_hosts.to_vec(),
            unconfirmed_hosts: Vec::new(),
            track: track_name.to_owned(),
            track_removed: false,
            target_timestamp_us: edit.verdict.effective_target().or(edit.target),
            operation: edit.operation,
            author: author.to_owned(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EditList {
    /// In order of increasing ID.
    pub edits: Vec<EditView>,
}
