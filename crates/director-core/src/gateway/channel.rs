//! The control messages of one host, on a direct or a proxied connection.
//!
//! A channel queues only one batch of edits. It holds a cursor into the session's shared update log,
//! so a slow host costs no memory and delays nobody; if it falls behind the log, it gets a snapshot.

use trackmesh_protocol::control::{
    Checkpoint, CheckpointProof, DirectorMessage, EditQuery, HelloIntent, HostMessage, HostReport,
    MAX_HELD_PICTURES, Rejection, SessionUpdate,
};
use trackmesh_protocol::ids::{HostId, Incarnation, TrackId};
use trackmesh_protocol::time::SessionTimestamp;

use super::edit_batch::EditBatch;
use super::handshake::resolve_incarnation;
use super::query_batch::QueryBatch;
use super::renewals::RenewalSender;
use super::visibility::{build_snapshot, select_update};
use super::{CheckpointSigner, ForwardedReport, MAX_ADDRESSES_PER_HOST, Notice};
use crate::{MemberStatus, Session, SessionId};

/// The edits in one answer to `HostMessage::HeldPictures`, of which each picture gets an equal share.
const MAX_HELD_PICTURE_EDITS: usize = 8 * MAX_HELD_PICTURES;

#[derive(Debug)]
pub(super) struct HostChannel {
    session: SessionId,
    host: HostId,
    pub incarnation: Incarnation,
    /// The latest revision sent, batched or skipped; `None` before the snapshot that follows a join.
    revision: Option<u64>,
    /// The version that the host has after the messages sent so far.
    manifest_version: u64,
    /// `None` if the host resumed from a checkpoint that is not authentic.
    signer: Option<CheckpointSigner>,
    /// The `Welcome`, and later a `Pong`.
    reply: Option<DirectorMessage>,
    is_report_requested: bool,
    edit_batch: EditBatch,
    query_batch: QueryBatch,
    renewals: RenewalSender,
    /// The latest `HostMessage::HeldPictures` with its time, until it is answered.
    held_pictures: Option<(Vec<(TrackId, SessionTimestamp)>, SessionTimestamp)>,
    /// The latest `DirectorMessage::EarlierTimestamp`.
    earlier_timestamp: Option<SessionTimestamp>,
    /// That of the latest `DirectorMessage::IncidentsSaved`.
    incident_sequence: u64,
    pub is_closed: bool,
}

impl HostChannel {
    /// The caller must have authenticated `host`.
    pub fn open(
        session: &Session,
        host: HostId,
        intent: &HelloIntent,
        timestamp: SessionTimestamp,
    ) -> Result<Self, Rejection> {
        let incarnation = resolve_incarnation(session, host, intent)?;
        let signer = session.derive_host_signer(host);
        let (revision, manifest_version, signer) = match *intent {
            HelloIntent::Join { .. } => (None, 0, signer),
            HelloIntent::Resume(checkpoint) => (
                Some(checkpoint.revision),
                checkpoint.manifest_version,
                signer.filter(|signer| signer.verify_checkpoint(checkpoint).is_some()),
            ),
        };
        let channel = Self {
            revision,
            manifest_version,
            signer,
            reply: Some(DirectorMessage::Welcome { host, incarnation, timestamp }),
            is_report_requested: revision.is_some(),
            is_closed: false,
            ..Self::create_closed(session.id, host, incarnation)
        };
        channel.check_membership(Some(session))?;
        Ok(channel)
    }

    /// Creates a channel that sends nothing, and forwards only `HostReport::Left`.
    pub fn create_closed(session: SessionId, host: HostId, incarnation: Incarnation) -> Self {
        Self {
            session,
            host,
            incarnation,
            revision: None,
            manifest_version: 0,
            signer: None,
            reply: None,
            is_report_requested: false,
            edit_batch: EditBatch::default(),
            query_batch: QueryBatch::default(),
            renewals: RenewalSender::default(),
            held_pictures: None,
            earlier_timestamp: None,
            incident_sequence: 0,
            is_closed: true,
        }
    }

    /// Returns the report to forward to the leader, if `message` is one.
    pub fn handle_message(
        &mut self,
        message: HostMessage,
        timestamp: SessionTimestamp,
    ) -> Option<ForwardedReport> {
        let Self { session, host, incarnation, .. } = *self;
        self.edit_batch.awaits_host = false;
        self.query_batch.awaits_host = false;
        match message {
            HostMessage::Report(HostReport::AddressesChanged(addresses))
                if addresses.len() > MAX_ADDRESSES_PER_HOST => {}
            HostMessage::Report(report)
                if !self.is_closed || matches!(report, HostReport::Left(_)) =>
            {
                return Some(ForwardedReport { session, host, incarnation, report });
            }
            HostMessage::Ping { sent_at } => {
                let signature = self.signer.map_or(0, |signer| signer.sign_timestamp(timestamp));
                self.reply.get_or_insert(DirectorMessage::Pong { sent_at, timestamp, signature });
            }
            HostMessage::HeldPictures(mut pictures) => {
                pictures.truncate(MAX_HELD_PICTURES);
                self.held_pictures = Some((pictures, timestamp));
            }
            HostMessage::Report(_)
            | HostMessage::Hello(_)
            | HostMessage::Proxied(_)
            | HostMessage::Replicas(_) => {}
        }
        None
    }

    /// Ignores a notice for other sessions or hosts.
    pub fn handle_notice(&mut self, notice: &Notice) {
        match notice {
            Notice::ReportRequested => self.is_report_requested = true,
            Notice::EditQuery { session, revision, edit, hosts } => {
                if *session == self.session && hosts.contains(&self.host) {
                    self.query_batch.push_query(EditQuery { revision: *revision, edit: *edit });
                }
            }
        }
    }

    /// Returns whether a query waits for a revision.
    pub fn has_due_query(&self) -> bool {
        self.query_batch.is_due()
    }

    /// See [`super::HostConnection::poll_message`].
    pub fn poll_message(&mut self, session: Option<&Session>) -> Option<DirectorMessage> {
        if self.is_closed || self.reply.is_some() {
            return self.reply.take();
        }
        match self.check_membership(session) {
            Ok(session) => match self.poll_update(session) {
                Some(message) => Some(self.sign_message(session, message)),
                None => self.poll_notice(session),
            },
            Err(rejection) => {
                self.is_closed = true;
                Some(DirectorMessage::Rejected(rejection))
            }
        }
    }

    /// Fills in the proof of the checkpoint that the host has after a snapshot or an update.
    fn sign_message(&mut self, session: &Session, mut message: DirectorMessage) -> DirectorMessage {
        let (revision, timestamp, proof) = match &mut message {
            DirectorMessage::Snapshot(snapshot) => {
                self.manifest_version = snapshot.manifest.version;
                (snapshot.revision, snapshot.timestamp, &mut snapshot.proof)
            }
            DirectorMessage::Update { revision, timestamp, update, proof } => {
                if let SessionUpdate::ManifestChanged { version, .. }
                | SessionUpdate::ManifestChangedAfterGap { version, .. } = *update
                {
                    self.manifest_version = version;
                }
                (*revision, *timestamp, proof)
            }
            _ => return message,
        };
        let start_id = session.find_start_id(revision).unwrap_or_default();
        *proof = CheckpointProof { start_id, signature: 0 };
        let checkpoint = Checkpoint {
            incarnation: self.incarnation,
            revision,
            manifest_version: self.manifest_version,
            timestamp,
            proof: *proof,
            ..Checkpoint::default()
        };
        proof.signature = self.signer.map_or(0, |signer| signer.sign_checkpoint(&checkpoint));
        message
    }

    /// Closes the channel if its incarnation has ended, and returns the reason once.
    pub fn poll_rejection(&mut self, session: Option<&Session>) -> Option<Rejection> {
        let rejection = self.check_membership(session).err()?;
        (!std::mem::replace(&mut self.is_closed, true)).then_some(rejection)
    }

    fn check_membership<'a>(&self, session: Option<&'a Session>) -> Result<&'a Session, Rejection> {
        let session = session.ok_or(Rejection::Removed)?;
        let member = session.members.get(&self.host).ok_or(Rejection::Removed)?;
        if member.peer.incarnation != self.incarnation {
            return Err(Rejection::Fenced(member.peer.incarnation));
        }
        match member.status {
            // A host that has left closes the connection itself.
            MemberStatus::Up | MemberStatus::Down | MemberStatus::Left => {
                session.check_suspension(self.host).map(|()| session)
            }
            MemberStatus::Expired => Err(session.create_expiry_rejection()),
            MemberStatus::Revoked => Err(Rejection::Removed),
        }
    }

    fn poll_update(&mut self, session: &Session) -> Option<DirectorMessage> {
        while self.revision < Some(session.revision) {
            let next_revision = self.revision.map(|revision| revision + 1);
            let logged = next_revision.and_then(|revision| session.updates.get(revision));
            // A renewed publisher starts from a snapshot, as after a join.
            let logged = logged.filter(|logged| {
                !matches!(logged.update, SessionUpdate::PeerChanged { host, ended_incarnation, .. }
                    if host == self.host && ended_incarnation >= self.incarnation)
            });
            let Some((revision, logged)) = next_revision.zip(logged) else {
                self.revision = Some(session.revision);
                self.edit_batch = EditBatch::default();
                return Some(DirectorMessage::Snapshot(Box::new(build_snapshot(
                    session, self.host,
                ))));
            };
            let (timestamp, update) = (logged.logged_at, select_update(session, self.host, logged));
            let joins_batch =
                matches!(update, Some(SessionUpdate::EditChanged(_))) && !self.edit_batch.is_full();
            if update.is_some()
                && !joins_batch
                && let Some(batch) = self.edit_batch.take_message()
            {
                return Some(batch);
            }
            self.revision = Some(revision);
            match update {
                Some(SessionUpdate::EditChanged(edit)) => {
                    self.edit_batch.push_edit(revision, timestamp, self.incarnation, edit)
                }
                Some(update) => {
                    let proof = CheckpointProof::default();
                    return Some(DirectorMessage::Update { revision, timestamp, update, proof });
                }
                None => {}
            }
        }
        let is_due = self.edit_batch.is_due() || self.has_due_query();
        is_due.then(|| self.edit_batch.take_message()).flatten()
    }

    fn poll_notice(&mut self, session: &Session) -> Option<DirectorMessage> {
        if std::mem::take(&mut self.is_report_requested) {
            return Some(DirectorMessage::ReportRequested);
        }
        if self.incarnation > Incarnation(1)
            && let Some(timestamp) = session.find_earlier_timestamp(self.host)
            && Some(timestamp) > self.earlier_timestamp
        {
            self.earlier_timestamp = Some(timestamp);
            return Some(DirectorMessage::EarlierTimestamp(timestamp));
        }
        // Nothing wakes the connection for this. It follows the next pong.
        let through = session.incidents.get_saved_sequence(self.host, self.incarnation);
        if through > self.incident_sequence {
            self.incident_sequence = through;
            return Some(DirectorMessage::IncidentsSaved { through });
        }
        if let Some((pictures, now)) = self.held_pictures.take() {
            let max_count = MAX_HELD_PICTURE_EDITS / pictures.len().max(1);
            let edits = pictures.into_iter().flat_map(|(track, timestamp)| {
                let edits = session.list_held_picture_edits(self.host, track, timestamp, now);
                edits.into_iter().take(max_count)
            });
            return Some(DirectorMessage::HeldPictureEdits(edits.collect()));
        }
        let renewal = self.renewals.poll_message(session, self.host);
        renewal.or_else(|| self.query_batch.take_message(session.revision))
    }
}
