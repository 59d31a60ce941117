//! The entries of the replicated log and their results.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trackmesh_protocol::api::ExpectedSubscription;
use trackmesh_protocol::change::ChangeError;
use trackmesh_protocol::control::{
    Checkpoint, FenceConfirmation, FinalTimestamps, InstanceId, ProcessHistory, Rejection,
    RetainedState,
};
use trackmesh_protocol::edit::{EditOperation, Verdict};
use trackmesh_protocol::ids::{EditId, HostId, Incarnation};
use trackmesh_protocol::keys::{PublicKey, SecretHash};
use trackmesh_protocol::limits::MAX_NAME_BYTES;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::plan::PlanDelta;
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_protocol::validation::InvalidValue;

use crate::state::{
    CrewToken, DirectorState, EditRecord, IncidentReport, PoolChange, SessionId, Uplink,
};
use crate::{CheckpointSigner, RulesVersion};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Command {
    #[serde(default)]
    pub rules_version: RulesVersion,
    /// The session clock of the proposing replica.
    pub timestamp: SessionTimestamp,
    /// The stored token that authorized `action`, which fails if that token has been revoked.
    pub token_hash: Option<SecretHash>,
    /// Release 0.1.3 ignores `rules_version`. The new name makes it stop instead of diverging.
    #[serde(rename = "versioned_action", alias = "action")]
    pub action: Action,
}

impl Command {
    /// Creates a command under the current rules that needs no token.
    pub fn new(timestamp: SessionTimestamp, action: Action) -> Self {
        Self { rules_version: RulesVersion::CURRENT, timestamp, token_hash: None, action }
    }
}

/// The crew and hosts name a session; the leader uses its ID, which is never reused.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    CreateSession {
        session: String,
    },
    /// Also revokes the tokens of the session.
    EndSession {
        session: String,
    },
    CreateToken {
        hash: SecretHash,
        token: CrewToken,
    },
    RevokeToken {
        name: String,
    },
    /// Also revokes the host's earlier invitation.
    CreateInvitation {
        session: String,
        host: String,
        hash: SecretHash,
        expires_at: SessionTimestamp,
    },
    /// Also disconnects the host from its peers.
    RevokeInvitation {
        session: String,
        host: String,
    },
    /// The crew states that no replaced or removed process of `host` runs.
    ConfirmStopped {
        session: String,
        host: String,
        /// See `StopConfirmation::revision`.
        // The wire form can omit only the last field.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        revision: Option<u64>,
    },
    /// An administrator states that the suspended credentials are valid, and that no process runs
    /// whose join a restore or rollback has lost, unless it reaches the replicas.
    ConfirmRestore,
    /// Applies one of the actions above, unless `idempotency_key` was used before. Responds with
    /// [`Response::AppliedOnce`].
    ApplyOnce {
        idempotency_key: String,
        /// Equal for all attempts of one request.
        request_hash: SecretHash,
        /// The value from which this attempt derived the secret of `action`.
        nonce: [u64; 2],
        action: Box<Action>,
    },
    /// Responds with [`Response::Changed`].
    ChangeManifest {
        request: CrewRequest,
        operations: Arc<[Operation]>,
        expected_version: Option<u64>,
    },
    /// Responds with [`Response::Edit`].
    SubmitEdit {
        request: CrewRequest,
        track: String,
        target: EditTarget,
        operation: EditOperation,
        /// Added to an [`EditTarget::Offset`], because targets are on the publisher's clock. The time
        /// that the request has waited is subtracted from it.
        #[serde(default)]
        publisher_clock_lead_us: i64,
    },
    Join {
        session: String,
        credentials: HostCredentials,
        nonce: u64,
        #[serde(default)]
        instance: Option<InstanceId>,
        addresses: Vec<SocketAddr>,
        /// The proposing replica has verified its checkpoint.
        #[serde(default)]
        retained: Option<Box<RetainedState>>,
        #[serde(default)]
        started_at: Option<SessionTimestamp>,
        #[serde(default)]
        process_history: ProcessHistory,
        /// 0 before release 0.3.0.
        #[serde(default)]
        control_version: u32,
    },
    /// A process with the invitation has another control protocol, and so cannot join.
    ReportRelease {
        session: SessionId,
        invitation_hash: SecretHash,
        release: String,
        /// That of the proposing replica.
        control_version: u32,
    },
    /// The first command after all replicas were stopped, when their disks may have been rolled back.
    StartGroup {
        /// Differs from that of each earlier start.
        start_id: u32,
        signer: CheckpointSigner,
    },
    /// Starts a new epoch of the session if `host` has applied an update that the log has lost.
    StartEpoch {
        session: SessionId,
        host: HostId,
        checkpoint: Checkpoint,
        /// Whether the proposing replica retained another update with the host's revision.
        has_conflicting_update: bool,
    },
    /// Updates of other incarnations than the current ones are ignored.
    UpdateMembers {
        session: SessionId,
        updates: Vec<MemberUpdate>,
    },
    /// `uplinks` lists the planner's inputs that differ from `Member::uplink`.
    CommitPlan {
        session: SessionId,
        delta: PlanDelta,
        uplinks: BTreeMap<HostId, Uplink>,
    },
    /// Ignores the reports of other incarnations than the current ones, and saved updates.
    SaveIncidents {
        session: SessionId,
        reports: Vec<IncidentReport>,
    },
    /// Ignored unless the edit is pending.
    SettleEdit {
        session: SessionId,
        edit: EditId,
        verdict: Verdict,
        /// The hosts whose incarnation has delivered no frame that contradicts `verdict`, and will not.
        #[serde(default)]
        witnesses: Vec<(HostId, Incarnation)>,
    },
    /// Revokes the token of a pool machine, and ends its assignments.
    RevokeRelay {
        name: String,
    },
    UpdatePool {
        session: SessionId,
        changes: Vec<PoolChange>,
    },
    /// A host whose invitation the state lacks has proved that a command had this `timestamp`.
    ReportLostCommand {
        timestamp: SessionTimestamp,
    },
}

impl Action {
    /// Returns whether the action also updates those that were in
    /// [`crate::DirectorState::list_witness_sessions`] or
    /// [`crate::DirectorState::list_monitored_sessions`].
    pub fn revokes_tokens(&self) -> bool {
        match self {
            Self::ApplyOnce { action, .. } => action.revokes_tokens(),
            _ => matches!(
                self,
                Self::RevokeToken { .. } | Self::RevokeRelay { .. } | Self::EndSession { .. }
            ),
        }
    }

    pub(crate) fn is_exempt_from_limits(&self) -> bool {
        matches!(self, Self::SubmitEdit { operation, .. } if operation.is_exempt_from_limits())
    }

    /// Returns the session and publisher of an edit whose target is an offset.
    pub fn find_offset_publisher(&self, state: &DirectorState) -> Option<(SessionId, HostId)> {
        let Self::SubmitEdit { request, track, target: EditTarget::Offset(_), .. } = self else {
            return None;
        };
        let session = state.find_session(&request.session)?;
        let track = session.manifest.find_track(&session.spell_track(track))?;
        Some((session.id, session.manifest.tracks[&track].publisher))
    }

    /// Makes an edit's offset count from the current time on its publisher's clock.
    pub fn set_publisher_clock_lead(&mut self, lead_us: i64) {
        if let Self::SubmitEdit { publisher_clock_lead_us, .. } = self {
            *publisher_clock_lead_us = lead_us;
        }
    }

    /// Makes an edit's offset count from `age_us` before the timestamp of its command. Call it after
    /// [`Self::set_publisher_clock_lead`].
    pub fn subtract_request_age(&mut self, age_us: i64) {
        if let Self::SubmitEdit { target: EditTarget::Offset(_), publisher_clock_lead_us, .. } =
            self
        {
            *publisher_clock_lead_us = publisher_clock_lead_us.saturating_sub(age_us);
        }
    }
}

/// The origin and the conditions of a change or an edit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrewRequest {
    pub session: String,
    pub author: String,
    pub idempotency_key: Option<String>,
    /// See `ChangeRequest::fingerprint`.
    #[serde(default)]
    pub fingerprint: Option<String>,
    /// See `ChangeRequest::keep_edits`.
    #[serde(default)]
    pub keep_edits: bool,
    /// See `ChangeRequest::expected_created_at_us`.
    #[serde(default)]
    pub expected_created_at: Option<SessionTimestamp>,
    /// See `ChangeRequest::keep_priorities`.
    #[serde(default)]
    pub keep_priorities: bool,
    /// See `ChangeRequest::end_edits`.
    #[serde(default)]
    pub end_edits: bool,
    /// See `ChangeRequest::expected_subscriptions`.
    #[serde(default)]
    pub expected_subscriptions: Vec<ExpectedSubscription>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EditTarget {
    Timestamp(SessionTimestamp),
    /// Microseconds after `Command::timestamp`.
    Offset(i64),
    NextFrame,
}

/// The credentials of a `Hello`, without its secrets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostCredentials {
    pub invitation_hash: SecretHash,
    pub public_key: PublicKey,
    pub key_proof_hash: SecretHash,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberUpdate {
    pub host: HostId,
    pub incarnation: Incarnation,
    pub change: MemberChange,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberChange {
    Status(crate::state::MemberStatus),
    Addresses(Vec<SocketAddr>),
    FencesApplied(FenceConfirmation),
    /// A replaced process has shown a replica that it has ended this incarnation. Only old logs have it.
    PredecessorFenced(Incarnation),
    /// The process exits. Unlike the other changes, it also applies to an incarnation that has ended.
    Left(FinalTimestamps),
    /// Ends the incarnation under which the host publishes, if that is `ended`, and starts the next.
    RenewPublisher {
        ended: Incarnation,
    },
    /// A renewed publisher that is still down reports again, so it can decide edits.
    PublisherAvailable,
    /// A measurement that changed no route, and that dry runs assume once the host has left.
    Uplink(crate::state::Uplink),
}

/// Keeps hosts' addresses out of logs.
impl std::fmt::Debug for MemberChange {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Status(status) => write!(formatter, "Status({status:?})"),
            Self::Addresses(_) => formatter.write_str("Addresses(redacted)"),
            Self::FencesApplied(confirmation) => confirmation.fmt(formatter),
            Self::Left(timestamps) => timestamps.fmt(formatter),
            Self::PredecessorFenced(ended) => write!(formatter, "PredecessorFenced({ended})"),
            Self::RenewPublisher { ended } => write!(formatter, "RenewPublisher({ended})"),
            Self::PublisherAvailable => write!(formatter, "PublisherAvailable"),
            Self::Uplink(uplink) => uplink.fmt(formatter),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Done,
    /// `nonce` belongs to the attempt that took effect.
    AppliedOnce {
        nonce: [u64; 2],
    },
    Changed {
        version: u64,
    },
    /// An earlier attempt saved the change in a session that has ended since.
    ChangedEndedSession {
        version: u64,
    },
    /// The edit with its verdict at the time of the command.
    Edit {
        session: SessionId,
        record: Arc<EditRecord>,
    },
}

pub type CommandResult = Result<Response, CommandError>;

/// The reason why a command had no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CommandError {
    #[error("the bearer token is unknown or revoked")]
    UnknownToken,
    #[error("{parameter}={value:?} does not exist")]
    NotFound { parameter: String, value: String },
    #[error("{parameter}={value:?} already exists")]
    AlreadyExists { parameter: String, value: String },
    #[error(transparent)]
    InvalidValue(#[from] InvalidValue),
    #[error(transparent)]
    InvalidChange(#[from] ChangeError),
    #[error("expected_version={expected} differs from the current version={current}")]
    VersionConflict { expected: u64, current: u64 },
    #[error("idempotency_key={0:?} was already used with a different request body")]
    IdempotencyConflict(String),
    #[error("the request was saved as edit_id={0}, whose record is no longer retained")]
    EditExpired(EditId),
    #[error(
        "session={session:?} exceeds the limit of {limit_per_second} changes and edits per second, \
         or as many invitations; repeat the request with the same idempotency key"
    )]
    RateLimited { session: String, limit_per_second: u32 },
    #[error("plan delta has base_version={base_version}, expected {current}")]
    StalePlan { base_version: u64, current: u64 },
    #[error(transparent)]
    JoinRejected(#[from] Rejection),
    #[error(
        "removing track={0:?} would end its uncleared edits; clear them and wait until the \
         target of each clear, or set end_edits=true"
    )]
    EditsInForce(String),
    #[error(
        "expected_created_at_us={expected} differs from the current session's created_at_us={current}"
    )]
    SessionConflict { expected: SessionTimestamp, current: SessionTimestamp },
    #[error("idempotency_key={0:?} was already used, and its result is no longer retained")]
    IdempotencyKeyExpired(String),
    #[error(
        "the directors were restored or rolled back, so earlier tokens and invitations are suspended \
         until an administrator runs `trackmesh director confirm-restore`"
    )]
    RestoreUnconfirmed,
    #[error(
        "the subscription of host={host:?} to track={track:?} differs from expected_subscriptions"
    )]
    SubscriptionConflict { host: String, track: String },
}

impl CommandError {
    /// Truncates `value`, because the error is stored with an idempotency key.
    pub fn not_found(parameter: &str, value: impl ToString) -> Self {
        let value = value.to_string();
        let value = value[..value.floor_char_boundary(2 * MAX_NAME_BYTES)].to_owned();
        Self::NotFound { parameter: parameter.to_owned(), value }
    }

    /// Bounds the texts that quote a request, because the error is stored with an idempotency key.
    pub(crate) fn truncate_texts(mut self) -> Self {
        if let Self::InvalidValue(cause)
        | Self::InvalidChange(ChangeError::InvalidOperation { cause, .. }) = &mut self
        {
            for text in [&mut cause.parameter, &mut cause.reason] {
                *text = text[..text.floor_char_boundary(4 * MAX_NAME_BYTES)].to_owned();
            }
        }
        self
    }

    pub(crate) fn already_exists(parameter: &str, value: &str) -> Self {
        Self::AlreadyExists { parameter: parameter.to_owned(), value: value.to_owned() }
    }
}
