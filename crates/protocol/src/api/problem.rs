//! RFC 9457 problem details.

use std::fmt::Display;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `detail` may quote the request, so it is truncated to this length.
const MAX_DETAIL_BYTES: usize = 2048;

/// The body of every error response.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{detail} (HTTP {status}, {code})")]
pub struct Problem {
    /// `urn:trackmesh:problem:CODE`.
    #[serde(rename = "type")]
    pub type_uri: String,
    pub title: String,
    /// The HTTP status code.
    pub status: u16,
    /// Names the parameter and its value.
    pub detail: String,
    /// Identifies the kind of problem, such as `version_conflict`.
    pub code: String,
    /// For `invalid_change`, the index of the invalid operation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operation_index: Option<usize>,
}

impl Problem {
    /// `code` is in snake case.
    pub fn new(status: u16, code: &str, detail: impl Display) -> Self {
        let mut detail = detail.to_string();
        detail.truncate(detail.floor_char_boundary(MAX_DETAIL_BYTES));
        Self {
            type_uri: format!("urn:trackmesh:problem:{code}"),
            title: code.replace('_', " "),
            status,
            detail,
            code: code.to_owned(),
            operation_index: None,
        }
    }
}
