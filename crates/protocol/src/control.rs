//! The control protocol between a host and any director replica.
//!
//! Each message is one binary WebSocket message at [`CONTROL_PATH`], encoded with
//! [`crate::codec::encode_wire`]. The host sends `Hello` first and waits for `Welcome`.
//!
//! A replica forwards a host's reports to the leader without acknowledging them. The host
//! therefore repeats each until its effect is committed, or until `ReportRequested` for the
//! state that the leader keeps in memory only.
//!
//! Every version keeps the first two fields of `Hello`, and `Rejected(Unavailable)`. With those a
//! replica tells a host of another version so.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::edit::{AppliedEdit, Edit, EditOperation, Verdict};
use crate::ids::{EditId, HostId, Incarnation, RouteId, StreamId, TrackId};
use crate::incident::IncidentUpdate;
use crate::keys::{PublicKey, Secret};
use crate::manifest::{Manifest, Track, TrackKind};
use crate::measurement::HostMeasurement;
use crate::name::fold_name;
use crate::off_air::{OffAirRecord, OffAirState};
use crate::operation::Operation;
use crate::proxy::Envelope;
use crate::route::Route;
use crate::time::{MonotonicTime, SessionTimestamp};

/// The path contains the version of this protocol.
pub const CONTROL_PATH: &str = "/v7/control";
pub const CONTROL_VERSION: u32 = 7;
/// In the response to a control connection, if the replica has a leader and has caught up, and
/// some replica is at another site. The host then looks for the nearest.
pub const SEVERAL_SITES_HEADER: &str = "trackmesh-several-sites";
/// Round trips that differ by at most this count as equal, as they do within one site.
pub const MAX_LOCAL_ROUND_TRIP: std::time::Duration = std::time::Duration::from_millis(10);
/// A host sends it as the query parameter `release` of [`CONTROL_PATH`].
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// Names a release to people. Hosts before 0.3.0 state none.
pub fn describe_release(release: Option<&str>, control_version: u32) -> String {
    format!("{} (control protocol {control_version})", release.unwrap_or("before 0.3.0"))
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most messages are measurements")]
pub enum HostMessage {
    Hello(Box<Hello>),
    /// Sent about once a second; the connected replica answers with `Pong`, leader or not.
    Ping {
        sent_at: MonotonicTime,
    },
    Report(HostReport),
    /// A request of another host, for which this one is a proxy.
    Proxied(Envelope),
    /// Precedes `Hello` if the host has received a list.
    Replicas(ReplicaList),
    /// Subscribed tracks that have stopped, each with the timestamp of its last picture. The connected
    /// replica answers for the first [`MAX_HELD_PICTURES`] with `HeldPictureEdits`.
    HeldPictures(Vec<(TrackId, SessionTimestamp)>),
}

pub const MAX_HELD_PICTURES: usize = 256;

/// A `blank`, `mask` or `crop` in force whose target follows a picture that a host holds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldPictureEdit {
    pub track: TrackId,
    pub edit: AppliedEdit,
    /// The target of its `clear`, if that is in force.
    pub ends_at: Option<SessionTimestamp>,
}

/// The voters of the group. With it a host finds replicas that were added after its invitation, and
/// reveals a replica that has returned to an earlier membership.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaList {
    /// As in an invitation.
    pub urls: Vec<String>,
    /// The signed membership, which only a replica reads.
    #[serde(with = "serde_bytes")]
    pub proof: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    pub session: String,
    /// Identifies the host within the session.
    pub invitation: Secret,
    pub public_key: PublicKey,
    /// See [`crate::keys::PrivateKey::derive_key_proof`].
    pub key_proof: Secret,
    pub intent: HelloIntent,
    /// Present in the join of a process that had applied a snapshot before.
    pub retained: Option<RetainedState>,
    /// When the process started. Absent until a director has told it the session time.
    pub started_at: Option<SessionTimestamp>,
    /// How long the process had run when this connection opened. It stands in for `started_at`.
    pub process_age_us: u64,
    pub process_history: ProcessHistory,
}

/// Random IDs of a host's processes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessHistory {
    pub id: Option<u64>,
    /// The latest ones that have exited, newest first. At most [`MAX_EXITED_PROCESSES`].
    pub exited_ids: Vec<u64>,
}

pub const MAX_EXITED_PROCESSES: usize = 8;

/// What a process keeps when its incarnation ends, because the directors may have lost it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RetainedState {
    pub checkpoint: Checkpoint,
    /// By the track's name without the host prefix. At most [`MAX_RETAINED_EDITS`] edits in total.
    pub tracks: BTreeMap<String, RetainedEdits>,
    /// Whether the host's last manifest made it private.
    #[serde(default)]
    pub is_private: bool,
    /// The host's tracks in its last manifest that are not in `tracks`.
    #[serde(default)]
    pub unedited_tracks: Vec<String>,
    /// Only log entries of earlier releases set it.
    #[serde(default)]
    pub has_running_predecessor: bool,
    /// Those of the incarnation of `checkpoint`, which has ended.
    #[serde(default)]
    pub final_timestamps: FinalTimestamps,
    // The wire form can omit only the last field.
    #[serde(default, skip_serializing_if = "OffAirState::is_empty")]
    pub off_air: OffAirState,
}

/// Bounds the size of a `Hello`.
pub const MAX_RETAINED_EDITS: usize = 128;

/// The edits that were in force on a track or scheduled for it, and that no `clear` had ended.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RetainedEdits {
    pub edits: Vec<Edit>,
    /// The greatest ID and the earliest target of the edits that hide media and are not in `edits`.
    pub omitted: Option<(EditId, SessionTimestamp)>,
}

impl RetainedEdits {
    /// Returns whether `track` continues the one that had these edits and `local_name`.
    pub fn belongs_to(&self, local_name: &str, track: &Track) -> bool {
        self.matches_kind(track.kind) && fold_name(local_name) == fold_name(track.local_name())
    }

    /// Returns false if the edits were made for a track of another kind.
    pub fn matches_kind(&self, kind: TrackKind) -> bool {
        self.edits.first().is_none_or(|edit| edit.operation.validate_for_track("", kind).is_ok())
    }
}

/// Prefers the edits that hide media, and among those the newest, which a backup is likeliest to lack.
pub fn select_retained_edits<'a>(
    mut edits: Vec<(&'a str, Edit)>,
    lost_tracks: &'a BTreeMap<String, RetainedEdits>,
) -> BTreeMap<String, RetainedEdits> {
    let mut tracks = BTreeMap::new();
    for (name, lost) in lost_tracks {
        edits.extend(lost.edits.iter().map(|edit| (name.as_str(), *edit)));
        tracks.insert(name.clone(), RetainedEdits { edits: Vec::new(), omitted: lost.omitted });
    }
    let is_gain = |edit: &Edit| matches!(edit.operation, EditOperation::Gain { .. });
    edits.sort_by_key(|(_, edit)| (is_gain(edit), Reverse(edit.id)));
    for (index, (name, edit)) in edits.into_iter().enumerate() {
        let track = tracks.entry(name.to_owned()).or_default();
        if index < MAX_RETAINED_EDITS {
            track.edits.push(edit);
        } else if let Some(target) = edit.verdict.effective_target().filter(|_| !is_gain(&edit)) {
            let (max_id, min_target) = track.omitted.get_or_insert((edit.id, target));
            (*max_id, *min_target) = (edit.id.max(*max_id), target.min(*min_target));
        }
    }
    tracks
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HelloIntent {
    /// Commits a new incarnation. A repeated join with the same `nonce` returns the same one.
    Join { nonce: u64, instance: InstanceId, addresses: Vec<SocketAddr> },
    /// Continues an incarnation. Needs no leader.
    Resume(Checkpoint),
}

/// Two joins with the same value come from one process, or from processes that cannot run at the
/// same time. The earlier incarnation has then stopped publishing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct InstanceId(pub u64);

/// The committed state that an incarnation has applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub incarnation: Incarnation,
    pub revision: u64,
    pub manifest_version: u64,
    /// The `timestamp` of the snapshot or update with that `revision`.
    pub timestamp: SessionTimestamp,
    /// The `proof` of that snapshot or update.
    #[serde(default)]
    pub proof: CheckpointProof,
    /// From the `Pong` with the greatest timestamp.
    #[serde(default)]
    pub clock_reading: ClockReading,
}

impl Checkpoint {
    /// Returns the latest session time that the host has received from a director.
    pub fn get_latest_timestamp(&self) -> SessionTimestamp {
        self.timestamp.max(self.clock_reading.timestamp)
    }
}

/// Shows a replica that a director sent the state of a [`Checkpoint`], also if the log has lost it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointProof {
    /// Identifies the start of the director group after which the revision was committed.
    pub start_id: u32,
    pub signature: u64,
}

/// A value that the directors' session clock has reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClockReading {
    pub timestamp: SessionTimestamp,
    pub signature: u64,
}

/// States that a host delivers no more frames of the incarnations that had ended by `revision`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FenceConfirmation {
    pub revision: u64,
    /// The greatest timestamp that it received from any of them, except for `recent_publishers`.
    pub delivered_through: Option<SessionTimestamp>,
    /// The same for each publisher whose timestamp is recent, or still ahead of the clock.
    #[serde(default)]
    pub recent_publishers: BTreeMap<HostId, SessionTimestamp>,
    /// The first incarnation of the host's process, and the greatest timestamp that the process
    /// sent under those that have ended.
    #[serde(default)]
    pub sent_through: Option<(Incarnation, Option<SessionTimestamp>)>,
}

impl FenceConfirmation {
    pub fn find_delivered_timestamp(&self, publisher: HostId) -> Option<SessionTimestamp> {
        self.recent_publishers.get(&publisher).copied().or(self.delivered_through)
    }
}

/// The greatest timestamps of the frames that a process has sent and received until its exit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalTimestamps {
    pub sent_through: Option<SessionTimestamp>,
    pub received_through: Option<SessionTimestamp>,
}

/// A message for the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most reports are measurements")]
pub enum HostReport {
    /// Replaces the host's previous measurement. Sent every few seconds, and at once when
    /// reachability or the uplink estimate changes.
    Measurement(HostMeasurement),
    /// The host has applied every route of its own streams up to this ID, and stamps none of
    /// their predecessors on another frame. Repeated with each periodic measurement.
    RoutesAdopted { through: RouteId },
    /// The publisher's decisions, each repeated until a verdict is committed.
    EditsDecided(Vec<(EditId, Verdict)>),
    /// Answers `DirectorMessage::EditQueries`.
    EditsObserved(Vec<EditObservation>),
    /// The host's UDP addresses, repeated until its `Peer` entry lists them.
    AddressesChanged(Vec<SocketAddr>),
    /// The process exits, after it has handed over its children or has been rejected.
    Left(FinalTimestamps),
    /// Repeated with each periodic measurement once any incarnation has ended.
    FencesApplied(FenceConfirmation),
    /// The earliest updates that no `DirectorMessage::IncidentsSaved` covers, in order.
    Incidents(Vec<IncidentUpdate>),
}

/// Asks a subscriber what it saw of an edit whose publisher does not answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EditQuery {
    pub revision: u64,
    pub edit: Edit,
}

impl EditQuery {
    pub fn create_observation(&self, verdict: Verdict) -> EditObservation {
        EditObservation { edit: self.edit.id, query_revision: self.revision, verdict }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EditObservation {
    pub edit: EditId,
    pub query_revision: u64,
    /// The decision that received media shows, or `Verdict::Pending`. `Verdict::Indeterminate` gives
    /// the earliest target of a next-frame edit that no frame listed.
    pub verdict: Verdict,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DirectorMessage {
    /// Followed by a `Snapshot` after a join, and by updates or a `Snapshot` after a resume.
    Welcome {
        host: HostId,
        incarnation: Incarnation,
        timestamp: SessionTimestamp,
    },
    /// The replica closes the connection after this message.
    Rejected(Rejection),
    Snapshot(Box<HostSnapshot>),
    /// `revision` increases, and skips the updates that do not concern this host.
    Update {
        revision: u64,
        /// No update up to `revision` was committed later.
        timestamp: SessionTimestamp,
        update: SessionUpdate,
        proof: CheckpointProof,
    },
    Pong {
        sent_at: MonotonicTime,
        timestamp: SessionTimestamp,
        /// See [`ClockReading`].
        signature: u64,
    },
    /// A new leader asks for the host's `Measurement` and `RoutesAdopted`.
    /// Before the `Welcome`, it only keeps a host with a queued join connected.
    ReportRequested,
    /// Follows the updates up to the revision of each query.
    EditQueries(Vec<EditQuery>),
    /// A chunk for another host, for which this one is a proxy.
    Proxied(Envelope),
    /// To a host that has joined again, once each host that is up has fenced its earlier
    /// incarnations: the greatest timestamp that they are known to have sent. Repeated if it grows.
    EarlierTimestamp(SessionTimestamp),
    /// A sealed [`crate::proxy::Renewal`] for another host, which may return while no director runs.
    Renewal(Envelope),
    /// After the first updates of a direct connection, and whenever the membership changes.
    Replicas(ReplicaList),
    HeldPictureEdits(Vec<HeldPictureEdit>),
    /// The incarnation's incident updates up to this sequence are committed.
    IncidentsSaved {
        through: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// The host reconnects to another replica.
    #[error("replica is unavailable: {0}")]
    Unavailable(String),
    #[error("host is not authorized: {0}")]
    Unauthorized(String),
    #[error("another process joined as this host with incarnation={0}")]
    Fenced(Incarnation),
    #[error("the host was removed from the session, or the session ended")]
    Removed,
    /// The host may join again, as a new incarnation.
    #[error("the incarnation ended with a restore, or a change of the host's role or privacy")]
    Expired,
    /// Refuses a join, because the joined process has a later `Hello::started_at`.
    #[error("another process joined as this host with incarnation={0}, and started later")]
    Superseded(Incarnation),
}

impl Rejection {
    /// The reason of `Unauthorized` when the invitation is bound to other credentials.
    pub const KEY_MISMATCH_REASON: &str = "the invitation was already used with another host key";

    pub fn is_key_mismatch(&self) -> bool {
        matches!(self, Self::Unauthorized(reason) if reason == Self::KEY_MISMATCH_REASON)
    }
}

/// The committed state of a session that concerns one host.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostSnapshot {
    /// Counts the committed updates of the session.
    pub revision: u64,
    /// No update up to `revision` was committed later.
    pub timestamp: SessionTimestamp,
    pub proof: CheckpointProof,
    pub manifest: Arc<Manifest>,
    /// This host, and each joined host to which it may link.
    pub peers: BTreeMap<HostId, Peer>,
    /// The other joined hosts.
    pub hidden_peers: BTreeMap<HostId, PublicKey>,
    /// The latest incarnation of each host that has ended. The receiver publishes under the one
    /// after its own entry, which is later than that of its `Welcome` after a renewal.
    pub ended_incarnations: BTreeMap<HostId, Incarnation>,
    /// The current routes of the streams that this host publishes.
    pub routes: Vec<Arc<Route>>,
    /// The edits of this host's tracks that are pending or in force, in order of ID. An edit
    /// and the `clear` that ends it are omitted together, some time after the clear's target,
    /// except for the last such pair of each track that hid content.
    pub edits: Vec<Edit>,
    pub off_air: OffAirRecord,
}

/// How to reach and authenticate a joined host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    pub incarnation: Incarnation,
    pub public_key: PublicKey,
    pub addresses: Vec<SocketAddr>,
}

/// One committed update, with one revision.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SessionUpdate {
    /// The operations that turn manifest `version - 1` into `version`. Sent to all hosts.
    /// Peers, routes and edits of removed hosts and tracks end with them.
    ManifestChanged { version: u64, operations: Arc<[Operation]> },
    /// As `ManifestChanged`, for the first change after a start of the group, which skips versions.
    ManifestChangedAfterGap { previous_version: u64, version: u64, operations: Arc<[Operation]> },
    /// A host joined, changed its addresses or ended an incarnation. Sent to all hosts.
    PeerChanged {
        host: HostId,
        /// `None` if `host` has not joined since its incarnation ended.
        peer: Option<Peer>,
        /// No frame of this incarnation or an earlier one may be delivered; 0 if none has ended.
        ended_incarnation: Incarnation,
    },
    /// Sent to the publisher of the streams.
    RoutesChanged { routes: Vec<Arc<Route>>, removed: Vec<StreamId> },
    /// An edit became pending or received its verdict. Sent to the publisher.
    EditChanged(Edit),
    /// Consecutive `EditChanged` updates in one message, which has the revision of the last. Each
    /// keeps its own, because another connection may have delivered the first ones.
    EditsChanged(Vec<(u64, Edit)>),
    /// Replaces `PeerChanged` for a joined host to which the receiver may not link.
    HiddenPeerChanged { host: HostId, public_key: PublicKey, ended_incarnation: Incarnation },
    /// The arguments of [`Manifest::set_pool_relay`]. Sent to all hosts.
    PoolRelayChanged { host: HostId, name: Option<String> },
    /// The next change removes recently hidden tracks of these publishers and kinds, whose edits
    /// other hosts do not know. Sent to all hosts, because their encoders may move to any.
    HiddenTracksRemoved(Vec<(HostId, TrackKind)>),
}
