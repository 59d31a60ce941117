//! One control WebSocket: its own host's messages, and those of the hosts that use it as a proxy.

use std::collections::BTreeMap;

use trackmesh_protocol::control::{
    Checkpoint, DirectorMessage, Hello, HelloIntent, HostMessage, Rejection,
};
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::proxy::Envelope;
use trackmesh_protocol::time::SessionTimestamp;

use super::channel::HostChannel;
use super::handshake::{authenticate_hello, examine_unknown_host};
use super::proxied_connection::ProxiedConnection;
use super::{ForwardedReport, Notice};
use crate::{DirectorState, Session, SessionId};

pub struct HostConnection {
    pub session: SessionId,
    pub host: HostId,
    pub incarnation: Incarnation,
    channel: HostChannel,
    /// Has at most one entry for each host of the session.
    proxied: BTreeMap<HostId, ProxiedConnection>,
}

impl HostConnection {
    /// `state` must have applied the action from [`super::prepare_hello`].
    pub fn open(
        state: &DirectorState,
        hello: &Hello,
        timestamp: SessionTimestamp,
    ) -> Result<Self, Rejection> {
        let (session, host) = authenticate_hello(state, hello, timestamp)
            .map_err(|rejection| examine_unknown_host(state, hello).err().unwrap_or(rejection))?;
        state.check_invitation(&hello.invitation.compute_hash())?;
        let channel = HostChannel::open(session, host, &hello.intent, timestamp)?;
        let incarnation = channel.incarnation;
        Ok(Self { session: session.id, host, incarnation, channel, proxied: BTreeMap::new() })
    }

    /// Returns a closed connection on which a process can report its exit after the rejection of its
    /// `Resume`, if a fence awaits that report.
    pub fn open_for_exit_report(
        state: &DirectorState,
        hello: &Hello,
        timestamp: SessionTimestamp,
    ) -> Option<Self> {
        let HelloIntent::Resume(Checkpoint { incarnation, .. }) = hello.intent else { return None };
        let (session, host) = authenticate_hello(state, hello, timestamp).ok()?;
        session.awaits_exit(host, incarnation).then(|| {
            let channel = HostChannel::create_closed(session.id, host, incarnation);
            Self { session: session.id, host, incarnation, channel, proxied: BTreeMap::new() }
        })
    }

    /// Returns the report to forward to the leader, if `message` holds one.
    pub fn handle_message(
        &mut self,
        session: Option<&Session>,
        message: HostMessage,
        timestamp: SessionTimestamp,
    ) -> Option<ForwardedReport> {
        self.proxied.retain(|_, connection| !connection.is_idle(timestamp));
        match message {
            HostMessage::Proxied(envelope) => self.handle_envelope(session?, &envelope, timestamp),
            message => self.channel.handle_message(message, timestamp),
        }
    }

    fn handle_envelope(
        &mut self,
        session: &Session,
        envelope: &Envelope,
        timestamp: SessionTimestamp,
    ) -> Option<ForwardedReport> {
        let current = self.proxied.get_mut(&envelope.host);
        let Some(opened) = ProxiedConnection::open(session, envelope, timestamp) else {
            return current?.handle_envelope(envelope, timestamp);
        };
        if current.is_none_or(|current| current.is_superseded_by(&opened)) {
            self.proxied.insert(envelope.host, opened);
        }
        None
    }

    /// Ignores a notice for other sessions or hosts.
    pub fn handle_notice(&mut self, notice: &Notice) {
        self.channel.handle_notice(notice);
        self.proxied.values_mut().for_each(|connection| connection.channel.handle_notice(notice));
    }

    /// Returns whether any session change may release a message, also one that
    /// `Session::list_concerned_hosts` assigns to other hosts.
    pub fn needs_all_changes(&self) -> bool {
        self.channel.has_due_query() || !self.proxied.is_empty()
    }

    /// Returns the next message. Poll after `open`, each `handle_*` call and each session change.
    ///
    /// `session` is `None` once the session has ended, and never older than in an earlier call or
    /// in `open`. Close the connection after a `Rejected` message.
    pub fn poll_message(&mut self, session: Option<&Session>) -> Option<DirectorMessage> {
        // This host's own next message may close its link to the rejected host, or end its process.
        let mut connections = self.proxied.values_mut();
        if let Some(envelope) =
            connections.find_map(|connection| connection.poll_rejection(session))
        {
            return Some(DirectorMessage::Proxied(envelope));
        }
        self.channel.poll_message(session).or_else(|| {
            let mut connections = self.proxied.values_mut();
            let envelope = connections.find_map(|connection| connection.poll_envelope(session))?;
            Some(DirectorMessage::Proxied(envelope))
        })
    }
}
