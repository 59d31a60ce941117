//! The assignments of pool machines to sessions. See `journal/relay-pool.md`.
//!
//! A machine's credential is a token with [`Role::Relay`]. Each assignment is a host of the manifest
//! with an invitation of its own, so that the checkpoint of an earlier one proves no rollback.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use serde::{Deserialize, Serialize};
use trackmesh_planner::compute_host_loads;
use trackmesh_protocol::control::SessionUpdate;
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::keys::SecretHash;
use trackmesh_protocol::limits::MAX_POOL_RELAYS_PER_SESSION;
use trackmesh_protocol::manifest::POOL_RELAY_PREFIX;
use trackmesh_protocol::plan::{Plan, StreamRoutes};
use trackmesh_protocol::time::SessionTimestamp;

use super::{Audience, DirectorState, Outcome, Role, Session, SessionId};
use crate::command::{Command, Response};

/// One machine's assignment to a session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolRelay {
    pub token_hash: SecretHash,
    pub assigned_at: SessionTimestamp,
    /// Whether the machine is to hand over its children and leave.
    pub is_draining: bool,
}

/// A change that does not fit the current state has no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PoolChange {
    Assign { token_hash: SecretHash },
    Invite { host: HostId, hash: SecretHash },
    Drain { host: HostId },
    Remove { host: HostId },
}

/// The loads of the pool relays in one plan. Shared by all states of a session; no command reads it.
pub(super) type PoolLoadCache = Arc<Mutex<(Weak<Plan>, BTreeMap<HostId, u64>)>>;

impl DirectorState {
    /// Lists the token hash and the name of each pool machine.
    pub fn list_pool_machines(&self) -> impl Iterator<Item = (SecretHash, &str)> {
        let tokens = self.tokens.iter().filter(|(_, token)| token.role == Role::Relay);
        tokens.map(|(hash, token)| (*hash, &*token.name))
    }

    /// Lists the sessions of the machine with `token_hash`, and its host in each.
    pub fn list_assignments(
        &self,
        token_hash: SecretHash,
    ) -> impl Iterator<Item = (&Arc<Session>, HostId)> {
        self.list_sessions()
            .filter_map(move |session| Some((session, session.find_pool_relay(token_hash)?)))
    }

    pub(super) fn update_pool(
        &mut self,
        command: &Command,
        id: SessionId,
        changes: &[PoolChange],
    ) -> Outcome {
        let tokens = self.tokens.clone();
        self.update_session(command, id, |session| {
            for change in changes {
                match *change {
                    PoolChange::Assign { token_hash } => {
                        if let Some(token) = tokens.get(&token_hash)
                            && token.role == Role::Relay
                        {
                            session.add_pool_relay(token_hash, &token.name);
                        }
                    }
                    PoolChange::Invite { host, hash } => session.invite_pool_relay(host, hash),
                    PoolChange::Drain { host } => {
                        if let Some(relay) = session.pool_relays.get_mut(&host) {
                            relay.is_draining = true;
                        }
                    }
                    PoolChange::Remove { host } => session.remove_pool_relay(host),
                }
            }
            Ok(Response::Done)
        })
    }

    /// Ends the assignments of the machines whose tokens no longer exist.
    pub(super) fn remove_revoked_relays(&mut self, command: &Command) {
        for (id, session) in self.sessions.clone() {
            let relays = session.pool_relays.iter();
            let revoked = relays.filter(|(_, relay)| !self.tokens.contains_key(&relay.token_hash));
            let changes = Vec::from_iter(revoked.map(|(&host, _)| PoolChange::Remove { host }));
            if !changes.is_empty() {
                self.update_pool(command, id, &changes).expect("the session exists");
            }
        }
    }
}

impl Session {
    pub(crate) fn find_pool_relay(&self, token_hash: SecretHash) -> Option<HostId> {
        self.pool_relays.iter().find(|(_, relay)| relay.token_hash == token_hash).map(|(id, _)| *id)
    }

    pub fn has_invitation(&self, host: HostId, hash: SecretHash) -> bool {
        self.invitations.get(&host).is_some_and(|invitation| invitation.hash == hash)
    }

    /// Returns what the plan makes the pool relay `host` send, with its reserve for one failed host.
    pub fn get_pool_load_bps(&self, host: HostId) -> u64 {
        let mut cache = self.pool_load_cache.lock().unwrap_or_else(PoisonError::into_inner);
        let plan = Arc::downgrade(&self.plan);
        if !cache.0.ptr_eq(&plan) {
            *cache = (plan, self.compute_pool_loads());
        }
        cache.1.get(&host).copied().unwrap_or(0)
    }

    fn compute_pool_loads(&self) -> BTreeMap<HostId, u64> {
        let uses_pool = |routes: &StreamRoutes| {
            let routes = routes.previous.iter().chain([&routes.current]);
            routes.flat_map(|route| &route.nodes).any(|it| self.pool_relays.contains_key(&it.host))
        };
        let streams = self.plan.streams.iter().filter(|(_, routes)| uses_pool(routes));
        let streams = streams.map(|(id, routes)| (*id, routes.clone())).collect();
        let loads = compute_host_loads(&Plan { streams, ..Plan::default() }).into_iter();
        loads.map(|(host, load)| (host, load.planned_bps + load.reserve_bps)).collect()
    }

    fn add_pool_relay(&mut self, token_hash: SecretHash, name: &str) {
        if self.find_pool_relay(token_hash).is_some() {
            return;
        }
        // A restore can replace the tokens, and so leave the host of an earlier one with this name.
        if let Some(host) = self.manifest.find_host(&format!("{POOL_RELAY_PREFIX}{name}")) {
            self.remove_pool_relay(host);
        }
        let host = self.manifest.next_host_id;
        if self.pool_relays.len() < MAX_POOL_RELAYS_PER_SESSION && host.0 < u32::MAX {
            let relay = PoolRelay { token_hash, assigned_at: self.updated_at, is_draining: false };
            self.pool_relays.insert(host, relay);
            self.announce_pool_relay(host, Some(name.to_owned()));
        }
    }

    fn invite_pool_relay(&mut self, host: HostId, hash: SecretHash) {
        if self.pool_relays.contains_key(&host) && !self.has_invitation(host, hash) {
            self.replace_invitation(host, hash, SessionTimestamp(u64::MAX));
        }
    }

    fn remove_pool_relay(&mut self, host: HostId) {
        if self.pool_relays.remove(&host).is_some() {
            self.remove_members(|id| id == host);
            self.announce_pool_relay(host, None);
        }
    }

    fn announce_pool_relay(&mut self, host: HostId, name: Option<String>) {
        Arc::make_mut(&mut self.manifest).set_pool_relay(host, name.as_deref());
        self.log_update(Audience::All, SessionUpdate::PoolRelayChanged { host, name });
    }
}
