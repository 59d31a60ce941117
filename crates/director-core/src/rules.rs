//! The version of the rules by which a log entry is applied.
//!
//! Replicas validate a command when they apply it, and replay their log at every start. So a
//! release that accepts, refuses or stores anything differently adds a version, and keeps the
//! earlier behavior in `state::migration`. A check that reads no replicated state belongs
//! before the proposal instead, where it needs no version.

use serde::{Deserialize, Serialize};

/// Decoding fails for a version after [`Self::CURRENT`], which stops the replica. As the first
/// field of a record, it does so before any field that this release does not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct RulesVersion(u32);

impl RulesVersion {
    /// Releases up to 0.1.3, which stored no version.
    pub const V1: Self = Self(1);
    pub const V2: Self = Self(2);
    /// Release 0.2.0.
    pub const V3: Self = Self(3);
    /// Release 0.2.1.
    pub const V4: Self = Self(4);
    /// Release 0.2.2.
    pub const V5: Self = Self(5);
    /// Release 0.3.0.
    pub const V6: Self = Self(6);
    pub const V7: Self = Self(7);
    pub const CURRENT: Self = Self::V7;
}

impl Default for RulesVersion {
    fn default() -> Self {
        Self::V1
    }
}

impl From<RulesVersion> for u32 {
    fn from(version: RulesVersion) -> Self {
        version.0
    }
}

impl TryFrom<u32> for RulesVersion {
    type Error = String;

    fn try_from(version: u32) -> Result<Self, String> {
        let current = Self::CURRENT.0;
        if version > current {
            return Err(format!(
                "a newer release wrote rules_version={version}, and this release supports up to \
                 rules_version={current}; upgrade this director"
            ));
        }
        Ok(Self(version))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use trackmesh_protocol::codec::{decode, encode_stored};

    use super::*;
    use crate::{Action, Command, DirectorState};

    #[test]
    fn a_command_without_a_version_has_the_first_rules() {
        let stored = json!({"timestamp": 1, "action": {"CreateSession": {"session": "show"}}});
        let command: Command = decode(&encode_stored(&stored)).unwrap();
        assert_eq!(command.rules_version, RulesVersion::V1);
    }

    #[test]
    fn a_command_or_snapshot_of_a_newer_release_is_refused() {
        let command = Command {
            rules_version: RulesVersion(RulesVersion::CURRENT.0 + 1),
            ..Command::new(Default::default(), Action::CreateSession { session: "show".into() })
        };
        let mut state = DirectorState::default();
        state.apply_command(&command).0.unwrap();
        let errors = [
            decode::<Command>(&encode_stored(&command)).unwrap_err(),
            decode::<DirectorState>(&encode_stored(&state)).unwrap_err(),
        ];
        for error in errors {
            assert!(error.to_string().contains("upgrade this director"), "{error}");
        }
    }

    #[test]
    fn commands_and_snapshots_lack_a_field_that_release_0_1_3_requires() {
        let command = Command::new(Default::default(), Action::RevokeToken { name: "a".into() });
        assert_eq!(json!(command)["action"], Value::Null);
        assert_eq!(json!(DirectorState::default())["sessions"], Value::Null);
    }
}
