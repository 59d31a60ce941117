//! The crew's bearer tokens.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrewToken {
    /// Unique, and recorded as the author of changes and edits.
    pub name: String,
    pub role: Role,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Administrator,
    Crew { session: String },
    Viewer { session: String },
}

impl Role {
    /// Returns the only session to which the role gives access; `None` means all sessions.
    pub fn get_session(&self) -> Option<&str> {
        match self {
            Self::Administrator => None,
            Self::Crew { session } | Self::Viewer { session } => Some(session),
        }
    }
}
