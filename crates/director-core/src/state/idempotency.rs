//! Returns the first result when a request is repeated with its idempotency key.
//!
//! A refusal is a result too: an earlier attempt may still be on its way to the log. Results
//! expire, but a digest of each key remains, so that a later retry is refused. See
//! `journal/api-retries.md`.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};
use trackmesh_protocol::codec::encode_wire;
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::name::fold_name;
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_protocol::validation::{InvalidValue, validate_range};

use super::{DirectorState, Outcome, Quirk, Session, SessionId};
use crate::RulesVersion;
use crate::command::{Action, Command, CommandError, CommandResult, CrewRequest, Response};
use crate::request_bounds::validate_key_length;

/// The newest keys of a session, which are retained at any age.
const MIN_RETAINED_KEYS: usize = 1024;
/// Five minutes of requests at the rate limit of a session.
const MAX_RETAINED_KEYS: usize = 60_000;
const KEY_RETENTION_US: u64 = 15 * 60 * 1_000_000;
/// About 75 MB of a snapshot: 97 days of one request a second.
const MAX_EXPIRED_KEYS: usize = 1 << 23;

/// The first 128 bits of a SHA-256 hash.
pub(super) type Digest = [u64; 2];

/// What a successful request created.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Receipt {
    Change {
        version: u64,
    },
    Edit(EditId),
    /// An invitation was created or revoked.
    Invitation {
        nonce: [u64; 2],
    },
}

/// An idempotency key and the request that carries it.
pub(super) struct RequestKey<'a> {
    text: &'a str,
    key_digest: Digest,
    body_digest: Digest,
    /// Stored instead of `body_digest`, which also matches, as an earlier release may have stored it.
    options_digest: Option<Digest>,
}

impl<'a> RequestKey<'a> {
    pub fn new(text: &'a str, body: &impl Serialize) -> Result<Self, CommandError> {
        validate_key_length(text)?;
        let key_digest = compute_digest(text.as_bytes());
        let body_digest = compute_digest(&encode_wire(body));
        Ok(Self { text, key_digest, body_digest, options_digest: None })
    }

    /// Returns a key that conflicts with the same body without `options`.
    fn bind_options(self, options: &impl Serialize) -> Self {
        let options_digest = Some(compute_digest(&encode_wire(&(self.body_digest, options))));
        Self { options_digest, ..self }
    }

    /// Returns a key that conflicts only with keys of the same `scope`.
    fn derive_key(&self, scope: &impl Serialize) -> Self {
        Self { key_digest: compute_digest(&encode_wire(&(scope, self.key_digest))), ..*self }
    }

    /// Another request may use the key again, because it is meant for another session.
    fn derive_missing_session_key(&self, session: &str) -> Self {
        self.derive_key(&(fold_name(session), self.body_digest))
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
    /// The first 64 bits of the digest of each key whose result has been removed.
    #[serde(default)]
    expired_keys: OrdSet<u64>,
}

impl<R: Copy> Default for IdempotencyTable<R> {
    fn default() -> Self {
        Self {
            receipts: OrdMap::new(),
            refusals: OrdMap::new(),
            insertion_order: Vector::new(),
            expired_keys: OrdSet::new(),
        }
    }
}

impl<R: Copy> IdempotencyTable<R> {
    /// Returns `None` if `key` is unused.
    fn find_result(&self, key: &RequestKey) -> Option<Result<R, CommandError>> {
        if self.expired_keys.contains(&key.key_digest[0]) {
            return Some(Err(CommandError::IdempotencyKeyExpired(key.text.to_owned())));
        }
        let (body_digest, result) = match self.receipts.get(&key.key_digest) {
            Some((body_digest, receipt)) => (body_digest, Ok(*receipt)),
            None => {
                let (body_digest, error) = self.refusals.get(&key.key_digest)?;
                (body_digest, Err(CommandError::clone(error)))
            }
        };
        if *body_digest != key.body_digest && Some(*body_digest) != key.options_digest {
            return Some(Err(CommandError::IdempotencyConflict(key.text.to_owned())));
        }
        Some(result)
    }

    fn insert_result(
        &mut self,
        rules_version: RulesVersion,
        now: SessionTimestamp,
        key: &RequestKey,
        result: Result<R, CommandError>,
    ) {
        let digest = key.options_digest.unwrap_or(key.body_digest);
        match result {
            Ok(receipt) => _ = self.receipts.insert(key.key_digest, (digest, receipt)),
            Err(error) => _ = self.refusals.insert(key.key_digest, (digest, error.into())),
        }
        self.insertion_order.push_back((now, key.key_digest));
        while self.insertion_order.len() > MIN_RETAINED_KEYS
            && let Some(&(inserted_at, oldest_key)) = self.insertion_order.front()
            && (self.insertion_order.len() > MAX_RETAINED_KEYS || is_expired(inserted_at, now))
        {
            self.insertion_order.pop_front();
            self.receipts.remove(&oldest_key);
            self.refusals.remove(&oldest_key);
            if !rules_version.has_quirk(Quirk::ForgottenKeys) {
                self.expired_keys.insert(oldest_key[0]);
            }
        }
    }
}

/// The keys of sessions that have ended, by session name, oldest first. They keep a delayed attempt
/// from being applied to a later session of that name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct DetachedKeys(Vector<(SessionTimestamp, Digest, Arc<IdempotencyTable>)>);

impl DetachedKeys {
    pub fn insert_table(
        &mut self,
        now: SessionTimestamp,
        session: &str,
        table: IdempotencyTable,
        max_table_count: usize,
    ) {
        self.0.push_back((now, compute_digest(session.as_bytes()), table.into()));
        while self.0.len() > max_table_count || is_expired(self.0[0].0, now) {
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
    /// Retains the keys of a session that ends.
    pub(super) fn detach_keys(&mut self, rules_version: RulesVersion, id: SessionId) {
        let (now, session) = (self.clock_floor, &self.sessions[&id]);
        let table = session.idempotency.clone();
        if rules_version.has_quirk(Quirk::UnfoldedKeyOwners) {
            self.detach_legacy_keys(rules_version, &session.name.clone(), table);
        } else if !table.insertion_order.is_empty() {
            let name = fold_name(&session.name);
            if !rules_version.has_quirk(Quirk::ForgottenKeys) {
                let mut keys = table.expired_keys.clone();
                keys.extend(table.insertion_order.iter().map(|(_, digest)| digest[0]));
                self.ended_keys.insert_keys(compute_digest(name.as_bytes()), (now, id), keys);
            }
            self.detached_keys.insert_table(now, &name, table, MAX_RETAINED_KEYS);
        }
    }

    /// Returns the result that `key` had before the current session of that name was created.
    fn find_detached_result(
        &self,
        rules_version: RulesVersion,
        session: &str,
        key: &RequestKey,
    ) -> Option<Result<Receipt, CommandError>> {
        let find_result = |name: &str| self.detached_keys.find_result(self.clock_floor, name, key);
        if rules_version.has_quirk(Quirk::UnfoldedKeyOwners) {
            return find_result(session)
                .filter(|_| !rules_version.has_quirk(Quirk::UnstoredRefusals));
        }
        let name = fold_name(session);
        (find_result(session).or_else(|| find_result(&name)))
            .or_else(|| {
                self.missing_session_keys.find_result(&key.derive_missing_session_key(session))
            })
            .or_else(|| {
                let expiry = SessionTimestamp(self.clock_floor.0.saturating_sub(KEY_RETENTION_US));
                let name = compute_digest(name.as_bytes());
                // Before that expiry, another request may have used the key in the current session.
                let is_expired = self.ended_keys.contains_key(name, expiry, key.key_digest[0])
                    && self
                        .find_session(session)
                        .is_none_or(|it| it.idempotency.find_result(key).is_none());
                is_expired.then(|| Err(CommandError::IdempotencyKeyExpired(key.text.to_owned())))
            })
    }

    /// Applies `action` unless `key` has a result.
    pub(super) fn apply_action_once(
        &mut self,
        command: &Command,
        key: &RequestKey,
        nonce: [u64; 2],
        action: &Action,
    ) -> Outcome {
        let key_owner = match action {
            Action::CreateInvitation { session, .. }
            | Action::RevokeInvitation { session, .. }
            | Action::ConfirmStopped { session, .. } => {
                Some(session).filter(|_| !command.rules_version.has_quirk(Quirk::UnfoldedKeyOwners))
            }
            _ => None,
        };
        // Earlier rules stored the keys of all invitations in this table.
        match self.idempotency.find_result(key) {
            Some(Err(
                CommandError::IdempotencyConflict(_) | CommandError::IdempotencyKeyExpired(_),
            )) if key_owner.is_some() => {}
            Some(result) => return Ok((Response::AppliedOnce { nonce: result? }, None)),
            None => {}
        }
        let command = Command { action: action.clone(), ..*command };
        if let Some(session) = key_owner {
            return self.apply_invitation_once(
                &command,
                session,
                &key.derive_key(&"invitation"),
                nonce,
            );
        }
        let outcome = self.apply_action(self.clock_floor, &command);
        if outcome.is_ok() || !command.rules_version.has_quirk(Quirk::UnstoredRefusals) {
            self.idempotency.insert_result(
                command.rules_version,
                self.clock_floor,
                key,
                outcome.clone().map(|_| nonce),
            );
        }
        Ok((Response::AppliedOnce { nonce }, outcome?.1))
    }

    fn apply_invitation_once(
        &mut self,
        command: &Command,
        session: &str,
        key: &RequestKey,
        nonce: [u64; 2],
    ) -> Outcome {
        let detached_result = self.find_detached_result(command.rules_version, session, key);
        // The first result would claim an effect on the current session of that name.
        if matches!(detached_result, Some(Ok(_))) && self.find_session(session).is_some() {
            let reason = format!(
                "belongs to an earlier session={session:?}, which has ended; use a new key"
            );
            return Err(InvalidValue::new("idempotency_key", key.text, reason).into());
        }
        let stored_result =
            detached_result.or_else(|| self.find_session(session)?.idempotency.find_result(key));
        if let Some(result) = stored_result {
            return Ok((build_response(None, result?)?, None));
        }
        let outcome = self.apply_action(self.clock_floor, command);
        let result = outcome.clone().map(|_| Receipt::Invitation { nonce });
        self.store_result(command.rules_version, session, key, result);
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
        let rules_version = command.rules_version;
        let options = [request.keep_priorities, request.keep_edits];
        let key = &match &request.fingerprint {
            Some(fingerprint) => RequestKey::new(key, fingerprint)?,
            None if !request.expected_subscriptions.is_empty() => RequestKey::new(
                key,
                &(body, options, request.end_edits, &request.expected_subscriptions),
            )?,
            None if request.end_edits => RequestKey::new(key, &(body, options, "end_edits"))?,
            None if !rules_version.has_quirk(Quirk::UnboundOptions) && options.contains(&true) => {
                RequestKey::new(key, body)?.bind_options(&options)
            }
            None => RequestKey::new(key, body)?,
        };
        if let Some(result) = self.find_detached_result(rules_version, &request.session, key) {
            return Ok((build_response(None, result?)?, None));
        }
        let session = self.find_session(&request.session);
        let stored_result = session.and_then(|session| session.idempotency.find_result(key));
        if stored_result.is_none() && !command.action.is_exempt_from_limits() {
            let key_count = session.map_or(0, |session| session.idempotency.expired_keys.len());
            validate_range("idempotency_key_count", key_count, 0..=MAX_EXPIRED_KEYS)?;
        }
        let stores_refusal =
            !rules_version.has_quirk(Quirk::UnstoredRefusals) && stored_result.is_none();
        let mut outcome = id.and_then(|id| {
            self.update_session(command, id, |session| {
                let receipt = stored_result.unwrap_or_else(|| {
                    let receipt = apply(session)?;
                    session.idempotency.insert_result(rules_version, now, key, Ok(receipt));
                    Ok(receipt)
                })?;
                build_response(Some(session), receipt)
            })
        });
        if !rules_version.has_quirk(Quirk::UntruncatedRefusals) {
            outcome = outcome.map_err(CommandError::truncate_texts);
        }
        if stores_refusal && let Err(error) = &outcome {
            self.store_result(rules_version, &request.session, key, Err(error.clone()));
            if let Some(id) = self.session_ids.get(request.session.as_str()) {
                Arc::make_mut(&mut self.sessions[id]).saved_requests.record_request(now, 0);
            }
        }
        outcome
    }

    fn store_result(
        &mut self,
        rules_version: RulesVersion,
        session: &str,
        key: &RequestKey,
        result: Result<Receipt, CommandError>,
    ) {
        let now = self.clock_floor;
        if let Some(id) = self.session_ids.get(session) {
            Arc::make_mut(&mut self.sessions[id]).idempotency.insert_result(
                rules_version,
                now,
                key,
                result,
            );
        } else if !rules_version.has_quirk(Quirk::UnfoldedKeyOwners) {
            self.missing_session_keys.insert_result(
                rules_version,
                now,
                &key.derive_missing_session_key(session),
                result,
            );
        } else {
            let mut table = IdempotencyTable::default();
            table.insert_result(rules_version, now, key, result);
            self.detach_legacy_keys(rules_version, session, table);
        }
    }
}

/// `session` is `None` if it has ended.
fn build_response(session: Option<&Session>, receipt: Receipt) -> CommandResult {
    match receipt {
        Receipt::Invitation { nonce } => Ok(Response::AppliedOnce { nonce }),
        Receipt::Change { version } if session.is_none() => {
            Ok(Response::ChangedEndedSession { version })
        }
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
