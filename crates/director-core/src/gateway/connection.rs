//! One host's control connection.
//!
//! A connection queues no updates. It holds a cursor into the session's shared update log, so a
//! slow host costs no memory and delays nobody; if it falls behind the log, it gets a snapshot.

use std::collections::BTreeMap;

use trackmesh_protocol::control::{
    DirectorMessage, Hello, HelloIntent, HostMessage, HostReport, Rejection,
};
use trackmesh_protocol::edit::Edit;
use trackmesh_protocol::ids::{EditId, HostId, Incarnation};
use trackmesh_protocol::time::SessionTimestamp;

use super::handshake::{authenticate_hello, resolve_incarnation};
use super::snapshot::build_snapshot;
use super::{ForwardedReport, MAX_ADDRESSES_PER_HOST, Notice};
use crate::{DirectorState, MemberStatus, Session, SessionId};

/// Further queries are dropped, and the leader repeats them.
const MAX_UNANSWERED_QUERIES: usize = 1024;

#[derive(Debug)]
pub struct HostConnection {
    pub session: SessionId,
    pub host: HostId,
    pub incarnation: Incarnation,
    /// The latest revision sent or skipped; `None` before the snapshot that follows a join.
    revision: Option<u64>,
    /// The `Welcome`, and later a `Pong`.
    reply: Option<DirectorMessage>,
    is_report_requested: bool,
    /// Each query with the revision that must precede it.
    unsent_queries: BTreeMap<EditId, (u64, Edit)>,
    /// At most one query per edit is in flight, so that its answer can be assigned its revision.
    sent_query_revisions: BTreeMap<EditId, u64>,
    is_closed: bool,
}

impl HostConnection {
    /// For a join, `state` must have applied the action from [`super::prepare_hello`].
    pub fn open(
        state: &DirectorState,
        hello: &Hello,
        timestamp: SessionTimestamp,
    ) -> Result<Self, Rejection> {
        let (session, host) = authenticate_hello(state, hello, timestamp)?;
        let incarnation = resolve_incarnation(session, host, &hello.intent)?;
        let revision = match hello.intent {
            HelloIntent::Join { .. } => None,
            HelloIntent::Resume { revision, .. } => Some(revision),
        };
        let connection = Self {
            session: session.id,
            host,
            incarnation,
            revision,
            reply: Some(DirectorMessage::Welcome { host, incarnation, timestamp }),
            is_report_requested: revision.is_some(),
            unsent_queries: BTreeMap::new(),
            sent_query_revisions: BTreeMap::new(),
            is_closed: false,
        };
        connection.check_membership(Some(session))?;
        Ok(connection)
    }

    /// Returns the report to forward to the leader, if `message` is one.
    pub fn handle_message(
        &mut self,
        message: HostMessage,
        timestamp: SessionTimestamp,
    ) -> Option<ForwardedReport> {
        let report = match message {
            HostMessage::Report(report) if !self.is_closed => report,
            HostMessage::Ping { sent_at } => {
                self.reply.get_or_insert(DirectorMessage::Pong { sent_at, timestamp });
                return None;
            }
            HostMessage::Report(_) | HostMessage::Hello(_) => return None,
        };
        let query_revision = match &report {
            HostReport::EditObserved { edit, .. } => self.sent_query_revisions.remove(edit),
            HostReport::AddressesChanged(list) if list.len() > MAX_ADDRESSES_PER_HOST => {
                return None;
            }
            _ => None,
        };
        let Self { session, host, incarnation, .. } = *self;
        let query_revision = query_revision.unwrap_or(0);
        Some(ForwardedReport { session, host, incarnation, query_revision, report })
    }

    /// Ignores a notice for other sessions or hosts.
    pub fn handle_notice(&mut self, notice: &Notice) {
        match notice {
            Notice::ReportRequested => self.is_report_requested = true,
            Notice::EditQuery { session, revision, edit, hosts } => {
                let query_count = self.unsent_queries.len() + self.sent_query_revisions.len();
                if *session == self.session
                    && hosts.contains(&self.host)
                    && query_count < MAX_UNANSWERED_QUERIES
                    && !self.sent_query_revisions.contains_key(&edit.id)
                {
                    self.unsent_queries.insert(edit.id, (*revision, *edit));
                }
            }
        }
    }

    /// Returns whether a query waits for a revision. Any session change may then release a
    /// message, also one that `Session::list_concerned_hosts` assigns to other hosts.
    pub fn has_unsent_query(&self) -> bool {
        !self.unsent_queries.is_empty()
    }

    /// Returns the next message. Poll after `open`, each `handle_*` call and each session change.
    ///
    /// `session` is `None` once the session has ended, and never older than in an earlier call or
    /// in `open`. Close the connection after a `Rejected` message.
    pub fn poll_message(&mut self, session: Option<&Session>) -> Option<DirectorMessage> {
        if self.is_closed || self.reply.is_some() {
            return self.reply.take();
        }
        match self.check_membership(session) {
            Ok(session) => self.poll_update(session).or_else(|| self.poll_notice(session.revision)),
            Err(rejection) => {
                self.is_closed = true;
                Some(DirectorMessage::Rejected(rejection))
            }
        }
    }

    fn check_membership<'a>(&self, session: Option<&'a Session>) -> Result<&'a Session, Rejection> {
        let session = session.ok_or(Rejection::Removed)?;
        let member = session.members.get(&self.host).ok_or(Rejection::Removed)?;
        if member.peer.incarnation != self.incarnation {
            return Err(Rejection::Fenced(member.peer.incarnation));
        }
        match member.status {
            // A host that has left closes the connection itself.
            MemberStatus::Up | MemberStatus::Down | MemberStatus::Left => Ok(session),
            MemberStatus::Expired => Err(Rejection::Expired),
            MemberStatus::Revoked => Err(Rejection::Removed),
        }
    }

    fn poll_update(&mut self, session: &Session) -> Option<DirectorMessage> {
        while self.revision < Some(session.revision) {
            let next_revision = self.revision.map(|revision| revision + 1);
            let logged = next_revision.and_then(|revision| session.updates.get(revision));
            let Some((revision, logged)) = next_revision.zip(logged) else {
                self.revision = Some(session.revision);
                return Some(DirectorMessage::Snapshot(Box::new(build_snapshot(
                    session, self.host,
                ))));
            };
            self.revision = Some(revision);
            if session.is_in_audience(self.host, logged.audience) {
                return Some(DirectorMessage::Update { revision, update: logged.update.clone() });
            }
        }
        None
    }

    fn poll_notice(&mut self, sent_revision: u64) -> Option<DirectorMessage> {
        if std::mem::take(&mut self.is_report_requested) {
            return Some(DirectorMessage::ReportRequested);
        }
        let query =
            self.unsent_queries.first_entry().filter(|query| query.get().0 <= sent_revision)?;
        let (revision, edit) = query.remove();
        self.sent_query_revisions.insert(edit.id, revision);
        Some(DirectorMessage::EditQuery(edit))
    }
}
