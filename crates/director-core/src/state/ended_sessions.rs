//! Hands the last state of a session to its event feeds. No command reads it.

use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

use imbl::OrdMap;
use trackmesh_protocol::keys::SecretHash;

use super::{CrewToken, DirectorState, Session, SessionId};

#[derive(Debug)]
pub struct EndedSession {
    pub session: Arc<Session>,
    tokens: OrdMap<SecretHash, CrewToken>,
}

impl EndedSession {
    /// Returns whether the token was valid until the end. `None` is the group's initial token.
    pub fn has_token(&self, hash: Option<SecretHash>) -> bool {
        hash.is_none_or(|hash| self.tokens.contains_key(&hash))
    }
}

/// Shared by all states of a session. Only the observers keep the last state alive.
pub(super) type EndObservers = Arc<Mutex<Weak<OnceLock<EndedSession>>>>;

impl Session {
    /// Returns a cell that is set when this replica applies the end of the session. It stays empty
    /// if the replica has already done so, or learns of the end from a snapshot.
    pub fn observe_end(&self) -> Arc<OnceLock<EndedSession>> {
        let mut observers = self.end_observers.lock().unwrap_or_else(PoisonError::into_inner);
        let cell = observers.upgrade().unwrap_or_default();
        *observers = Arc::downgrade(&cell);
        cell
    }
}

impl DirectorState {
    /// Call it before the session and its tokens are removed.
    pub(super) fn record_ended_session(&self, id: SessionId) {
        let (session, tokens) = (self.sessions[&id].clone(), self.tokens.clone());
        session.observe_end().set(EndedSession { session, tokens }).ok();
    }
}
