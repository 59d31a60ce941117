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
    /// Only if indeterminate: the hosts that may deliver frames of an earlier process of the
    /// publisher, without the edit.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exposed_hosts: Vec<String>,
    pub track: String,
    /// Null for a next-frame command until the publisher has chosen the timestamp.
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
            track: track_name.to_owned(),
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
