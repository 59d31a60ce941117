//! Returns the first result when a request is repeated with its idempotency key.
//!
//! A refusal is a result too: an earlier attempt may still be on its way to the log.

use std::sync::Arc;

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use trackmesh_protocol::codec::encode_wire;
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_protocol::validation::validate_range;

use super::{DirectorState, Outcome, Session};
use crate::RulesVersion;
use crate::command::{Action, Command, CommandError, CommandResult, CrewRequest, Response};

const MAX_KEY_BYTES: usize = 256;
/// The newest keys of a session, which are retained at any age.
const MIN_RETAINED_KEYS: usize = 1024;
/// Five minutes of requests at the rate limit of a session.
const MAX_RETAINED_KEYS: usize = 60_000;
const KEY_RETENTION_US: u64 = 15 * 60 * 1_000_000;
const MAX_DETACHED_TABLES: usize = 1024;

/// The first 128 bits of a SHA-256 hash.
type Digest = [u64; 2];

/// What a successful request created.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Receipt {
    Change { version: u64 },
    Edit(EditId),
}

/// An idempotency key and the request that carries it.
pub(super) struct RequestKey<'a> {
    text: &'a str,
    key_digest: Digest,
    body_digest: Digest,
}

impl<'a> RequestKey<'a> {
    pub fn new(text: &'a str, body: &impl Serialize) -> Result<Self, CommandError> {
        validate_range("idempotency_key.length", text.len(), 1..=MAX_KEY_BYTES)?;
        let key_digest = compute_digest(text.as_bytes());
        Ok(Self { text, key_digest, body_digest: compute_digest(&encode_wire(body)) })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct IdempotencyTable<R: Copy = Receipt> {
    /// Maps the digest of a key to the digest of the request body and its receipt.
    receipts: OrdMap<Digest, (Digest, R)>,
    /// The same for refused requests.
    #[serde(default)]
    refusals: OrdMap<Digest, (Digest, Arc<CommandError>)>,
    insertion_order: Vector<(SessionTimestamp, Digest)>,
}

impl<R: Copy> Default for IdempotencyTable<R> {
    fn default() -> Self {
        Self { receipts: OrdMap::new(), refusals: OrdMap::new(), insertion_order: Vector::new() }
    }
}

impl<R: Copy> IdempotencyTable<R> {
    /// Returns `None` if `key` is unused.
    fn find_result(&self, key: &RequestKey) -> Option<Result<R, CommandError>> {
        let (body_digest, result) = match self.receipts.get(&key.key_digest) {
            Some((body_digest, receipt)) => (body_digest, Ok(*receipt)),
            None => {
                let (body_digest, error) = self.refusals.get(&key.key_digest)?;
                (body_digest, Err(CommandError::clone(error)))
            }
        };
        if *body_digest != key.body_digest {
            return Some(Err(CommandError::IdempotencyConflict(key.text.to_owned())));
        }
        Some(result)
    }

    fn insert_result(
        &mut self,
        now: SessionTimestamp,
        key: &RequestKey,
        result: Result<R, CommandError>,
    ) {
        match result {
            Ok(receipt) => _ = self.receipts.insert(key.key_digest, (key.body_digest, receipt)),
            Err(error) => _ = self.refusals.insert(key.key_digest, (key.body_digest, error.into())),
        }
        self.insertion_order.push_back((now, key.key_digest));
        while self.insertion_order.len() > MIN_RETAINED_KEYS
            && let Some(&(inserted_at, oldest_key)) = self.insertion_order.front()
            && (self.insertion_order.len() > MAX_RETAINED_KEYS || is_expired(inserted_at, now))
        {
            self.insertion_order.pop_front();
            self.receipts.remove(&oldest_key);
            self.refusals.remove(&oldest_key);
        }
    }
}

/// The keys of sessions that have ended or did not exist, by session name, oldest first. They keep
/// a delayed attempt from being applied to a later session of that name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct DetachedKeys(Vector<(SessionTimestamp, Digest, Arc<IdempotencyTable>)>);

impl DetachedKeys {
    pub fn insert_table(&mut self, now: SessionTimestamp, session: &str, table: IdempotencyTable) {
        self.0.push_back((now, compute_digest(session.as_bytes()), table.into()));
        while self.0.len() > MAX_DETACHED_TABLES || is_expired(self.0[0].0, now) {
            self.0.pop_front();
        }
    }

    /// Another request may use the key again, because it is meant for another session.
    fn find_result(
        &self,
        now: SessionTimestamp,
        session: &str,
        key: &RequestKey,
    ) -> Option<Result<Receipt, CommandError>> {
        let session_digest = compute_digest(session.as_bytes());
        (self.0.iter())
            .filter(|(time, digest, _)| *digest == session_digest && !is_expired(*time, now))
            .filter_map(|(_, _, table)| table.find_result(key))
            .find(|result| !matches!(result, Err(CommandError::IdempotencyConflict(_))))
    }
}

impl DirectorState {
    /// Applies `action` unless `key` has a result.
    pub(super) fn apply_action_once(
        &mut self,
        command: &Command,
        key: &RequestKey,
        nonce: [u64; 2],
        action: &Action,
    ) -> Outcome {
        if let Some(result) = self.idempotency.find_result(key) {
            return Ok((Response::AppliedOnce { nonce: result? }, None));
        }
        let command = Command { token_hash: None, action: action.clone(), ..*command };
        let outcome = self.apply_action(self.clock_floor, &command);
        if outcome.is_ok() || command.rules_version >= RulesVersion::V2 {
            self.idempotency.insert_result(self.clock_floor, key, outcome.clone().map(|_| nonce));
        }
        Ok((Response::AppliedOnce { nonce }, outcome?.1))
    }

    /// Applies a change or an edit unless its key has a result.
    pub(super) fn apply_request_once(
        &mut self,
        command: &Command,
        request: &CrewRequest,
        body: &impl Serialize,
        apply: impl FnOnce(&mut Session) -> Result<Receipt, CommandError>,
    ) -> Outcome {
        let (now, id) = (self.clock_floor, self.resolve_session(&request.session));
        let Some(key) = &request.idempotency_key else {
            return self.update_session(command, id?, |session| {
                let receipt = apply(session)?;
                build_response(Some(session), receipt)
            });
        };
        let key = &RequestKey::new(key, body)?;
        let stores_refusals = command.rules_version >= RulesVersion::V2;
        if stores_refusals
            && let Some(result) = self.detached_keys.find_result(now, &request.session, key)
        {
            return Ok((build_response(None, result?)?, None));
        }
        let session = self.find_session(&request.session);
        let stored_result = session.and_then(|session| session.idempotency.find_result(key));
        let stores_refusal = stores_refusals && stored_result.is_none();
        let outcome = id.and_then(|id| {
            self.update_session(command, id, |session| {
                let receipt = stored_result.unwrap_or_else(|| {
                    let receipt = apply(session)?;
                    session.idempotency.insert_result(now, key, Ok(receipt));
                    Ok(receipt)
                })?;
                build_response(Some(session), receipt)
            })
        });
        if stores_refusal && let Err(error) = &outcome {
            self.store_refusal(&request.session, key, error.clone());
        }
        outcome
    }

    fn store_refusal(&mut self, session: &str, key: &RequestKey, error: CommandError) {
        let now = self.clock_floor;
        if let Some(id) = self.session_ids.get(session) {
            let session = Arc::make_mut(&mut self.sessions[id]);
            session.idempotency.insert_result(now, key, Err(error));
            session.saved_requests.record_request(now, 0);
        } else {
            let mut table = IdempotencyTable::default();
            table.insert_result(now, key, Err(error));
            self.detached_keys.insert_table(now, session, table);
        }
    }
}

/// `session` is `None` if it has ended.
fn build_response(session: Option<&Session>, receipt: Receipt) -> CommandResult {
    match receipt {
        Receipt::Change { version } => Ok(Response::Changed { version }),
        Receipt::Edit(id) => session
            .and_then(|session| {
                Some(Response::Edit { session: session.id, record: session.edits.get(id)?.clone() })
            })
            .ok_or(CommandError::EditExpired(id)),
    }
}

fn is_expired(inserted_at: SessionTimestamp, now: SessionTimestamp) -> bool {
    now.0 - inserted_at.0 > KEY_RETENTION_US
}

fn compute_digest(bytes: &[u8]) -> Digest {
    let hash = ring::digest::digest(&ring::digest::SHA256, bytes);
    let (words, _) = hash.as_ref().as_chunks();
    [u64::from_be_bytes(words[0]), u64::from_be_bytes(words[1])]
}
