//! Returns the first result when a request is repeated with its idempotency key.

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use trackmesh_protocol::codec::encode_wire;
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_protocol::validation::validate_range;

use super::Session;
use crate::command::{CommandError, CommandResult, CrewRequest, Response};

const MAX_KEY_BYTES: usize = 256;
/// The newest keys of a session, which are retained at any age.
const MIN_RETAINED_KEYS: usize = 1024;
/// Five minutes of requests at the rate limit of a session.
const MAX_RETAINED_KEYS: usize = 60_000;
const KEY_RETENTION_US: u64 = 15 * 60 * 1_000_000;

/// The first 128 bits of a SHA-256 hash.
type Digest = [u64; 2];

/// What a successful request created.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Receipt {
    Change { version: u64 },
    Edit(EditId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct IdempotencyTable<R: Copy = Receipt> {
    /// Maps the digest of a key to the digest of the request body and its receipt.
    receipts: OrdMap<Digest, (Digest, R)>,
    insertion_order: Vector<(SessionTimestamp, Digest)>,
}

impl<R: Copy> Default for IdempotencyTable<R> {
    fn default() -> Self {
        Self { receipts: OrdMap::new(), insertion_order: Vector::new() }
    }
}

impl<R: Copy> IdempotencyTable<R> {
    /// Returns the receipt of `key`, and calls `apply` for one if the key is unused.
    pub fn get_or_insert(
        &mut self,
        now: SessionTimestamp,
        key: &str,
        body: &impl Serialize,
        apply: impl FnOnce() -> Result<R, CommandError>,
    ) -> Result<R, CommandError> {
        validate_range("idempotency_key.length", key.len(), 1..=MAX_KEY_BYTES)?;
        let key_digest = compute_digest(key.as_bytes());
        let body_digest = compute_digest(&encode_wire(body));
        match self.receipts.get(&key_digest) {
            Some(&(stored_digest, receipt)) if stored_digest == body_digest => Ok(receipt),
            Some(_) => Err(CommandError::IdempotencyConflict(key.to_owned())),
            None => apply().inspect(|receipt| self.insert(now, key_digest, body_digest, *receipt)),
        }
    }

    fn insert(&mut self, now: SessionTimestamp, key: Digest, body: Digest, receipt: R) {
        self.receipts.insert(key, (body, receipt));
        self.insertion_order.push_back((now, key));
        while self.receipts.len() > MIN_RETAINED_KEYS
            && let Some(&(inserted_at, oldest_key)) = self.insertion_order.front()
            && (self.receipts.len() > MAX_RETAINED_KEYS || now.0 - inserted_at.0 > KEY_RETENTION_US)
        {
            self.insertion_order.pop_front();
            self.receipts.remove(&oldest_key);
        }
    }
}

impl Session {
    /// Calls `apply` unless the request's key has a receipt. A failed request leaves its key unused.
    pub(super) fn apply_once(
        &mut self,
        request: &CrewRequest,
        body: &impl Serialize,
        apply: impl FnOnce(&mut Self) -> Result<Receipt, CommandError>,
    ) -> CommandResult {
        let Some(key) = &request.idempotency_key else {
            return apply(self).and_then(|receipt| self.build_response(receipt));
        };
        let (mut table, now) = (self.idempotency.clone(), self.updated_at);
        let receipt = table.get_or_insert(now, key, body, || apply(self))?;
        self.idempotency = table;
        self.build_response(receipt)
    }

    fn build_response(&self, receipt: Receipt) -> CommandResult {
        match receipt {
            Receipt::Change { version } => Ok(Response::Changed { version }),
            Receipt::Edit(id) => match self.edits.get(id) {
                Some(record) => Ok(Response::Edit { session: self.id, record: record.clone() }),
                None => Err(CommandError::not_found("edit_id", id)),
            },
        }
    }
}

fn compute_digest(bytes: &[u8]) -> Digest {
    let hash = ring::digest::digest(&ring::digest::SHA256, bytes);
    let (words, _) = hash.as_ref().as_chunks();
    [u64::from_be_bytes(words[0]), u64::from_be_bytes(words[1])]
}
