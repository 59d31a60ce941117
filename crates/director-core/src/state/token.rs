//! The bearer tokens of the crew and of pool machines.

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
    Crew {
        session: String,
    },
    Viewer {
        session: String,
    },
    /// A pool machine, which has no access to the API of the crew.
    Relay,
}

impl Role {
    /// Returns the session to which the role is restricted.
    pub fn get_session(&self) -> Option<&str> {
        match self {
            Self::Administrator | Self::Relay => None,
            Self::Crew { session } | Self::Viewer { session } => Some(session),
        }
    }
}
