//! Everything that a host needs to join a session, as one word.

use std::fmt;
use std::str::FromStr;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};

use crate::codec::{decode, encode_wire};
use crate::keys::Secret;

/// Contains the format version. Base64url of the MessagePack fields and their CRC-32 follows.
pub const PREFIX: &str = "trackmesh1_";

/// `Display` includes the secret; `Debug` redacts it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation {
    /// Base URLs of the replicas, with the pin of their TLS key: `https://HOST:PORT#sha256//PIN`.
    pub director_urls: Vec<String>,
    pub session: String,
    pub host: String,
    pub secret: Secret,
}

/// Never contains the invitation, which is a secret.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvitationError {
    #[error("invalid invitation: this release reads invitations that start with {PREFIX:?}")]
    UnknownPrefix,
    #[error("invalid invitation: its {length} characters are incomplete or altered; copy it again")]
    Corrupt { length: usize },
}

impl Invitation {
    /// Creates the credential of the pool machine `name`, which names no session.
    pub fn for_pool_machine(director_urls: Vec<String>, name: String, secret: Secret) -> Self {
        Self { director_urls, session: String::new(), host: name, secret }
    }

    pub fn is_for_pool_machine(&self) -> bool {
        self.session.is_empty()
    }

    /// Uses `urls`, unless it is empty. A URL without a key pin gets that of the invitation.
    pub fn override_director_urls(&mut self, urls: &[String]) {
        if urls.is_empty() {
            return;
        }
        let pin = self.director_urls.iter().find_map(|url| url.split_once('#'));
        let add_pin = |url: &String| match pin {
            Some((_, pin)) if !url.contains('#') => format!("{url}#{pin}"),
            _ => url.clone(),
        };
        self.director_urls = urls.iter().map(add_pin).collect();
    }
}

impl fmt::Display for Invitation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = encode_wire(self);
        bytes.extend(crc32fast::hash(&bytes).to_be_bytes());
        write!(formatter, "{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Invitation {
    type Err = InvitationError;

    /// Ignores whitespace, which mail and chat programs insert when they wrap a line.
    fn from_str(text: &str) -> Result<Self, InvitationError> {
        let word: String = text.split_whitespace().collect();
        let encoded = word.strip_prefix(PREFIX).ok_or(InvitationError::UnknownPrefix)?;
        decode_fields(encoded).ok_or(InvitationError::Corrupt { length: word.chars().count() })
    }
}

fn decode_fields(encoded: &str) -> Option<Invitation> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(encoded).ok()?;
    let (fields, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(fields) == u32::from_be_bytes(*checksum)).then(|| decode(fields).ok())?
}

#[cfg(test)]
mod tests;
