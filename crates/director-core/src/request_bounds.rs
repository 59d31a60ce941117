//! Bounds the texts that a request of the crew adds to the log.

use trackmesh_protocol::limits::MAX_OPERATIONS_PER_CHANGE;
use trackmesh_protocol::name::{validate_spelling_length, validate_track_length};
use trackmesh_protocol::validation::{InvalidValue, validate_range};

use crate::{Action, CrewRequest};

const MAX_KEY_BYTES: usize = 256;

impl Action {
    /// Checks each text other than the operations of a change, which are checked as they are parsed.
    ///
    /// The result depends on no state, so every attempt of a request gets it without a stored key.
    pub fn validate_text_lengths(&self) -> Result<(), InvalidValue> {
        match self {
            Self::CreateSession { session } | Self::EndSession { session } => {
                validate_spelling_length("session", session)
            }
            Self::CreateToken { token, .. } => {
                validate_spelling_length("name", &token.name)?;
                validate_spelling_length("session", token.role.get_session().unwrap_or_default())
            }
            Self::RevokeToken { name } | Self::RevokeRelay { name } => {
                validate_spelling_length("name", name)
            }
            Self::CreateInvitation { session, host, .. }
            | Self::RevokeInvitation { session, host }
            | Self::ConfirmStopped { session, host, .. } => {
                validate_spelling_length("session", session)?;
                validate_spelling_length("host", host)
            }
            Self::ApplyOnce { idempotency_key, action, .. } => {
                validate_key_length(idempotency_key)?;
                action.validate_text_lengths()
            }
            Self::ChangeManifest { request, .. } => validate_request(request),
            Self::SubmitEdit { request, track, .. } => {
                validate_request(request)?;
                validate_track_length("track", track)
            }
            _ => Ok(()),
        }
    }
}

fn validate_request(request: &CrewRequest) -> Result<(), InvalidValue> {
    validate_spelling_length("session", &request.session)?;
    request.idempotency_key.iter().try_for_each(|key| validate_key_length(key))?;
    let expected = &request.expected_subscriptions;
    validate_range("expected_subscriptions.length", expected.len(), 0..=MAX_OPERATIONS_PER_CHANGE)?;
    for entry in expected {
        validate_spelling_length("expected_subscriptions.host", &entry.host)?;
        validate_track_length("expected_subscriptions.track", &entry.track)?;
    }
    let fingerprint_bytes = request.fingerprint.as_ref().map_or(0, String::len);
    validate_range("fingerprint.length", fingerprint_bytes, 0..=MAX_KEY_BYTES)
}

pub(crate) fn validate_key_length(key: &str) -> Result<(), InvalidValue> {
    validate_range("idempotency_key.length", key.len(), 1..=MAX_KEY_BYTES)
}
