//! The events of a recording: what clients sent and received, on the harness clock.
//!
//! The harness numbers sessions, hosts, tracks, changes, edit commands and faults from 0. Each
//! index is unique in the whole run, across sessions and machines, and is unrelated to the
//! product's identifiers. Records may be written in any order.

use serde::{Deserialize, Serialize};

pub type SessionIndex = u32;
pub type HostIndex = u32;
pub type TrackIndex = u32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Microseconds on the harness clock, from any origin.
    pub time_us: i64,
    pub event: Event,
}

/// The binary format stores variant and field positions. Append variants; any other change
/// needs a new [`crate::FORMAT_VERSION`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    SessionDeclared {
        session: SessionIndex,
        name: String,
    },
    HostDeclared(Box<HostDeclaration>),
    TrackDeclared(Box<TrackDeclaration>),
    /// The warm-up ends.
    MeasurementStarted,
    /// No frame captured later is expected. Keep recording for at least 400 ms.
    MeasurementEnded,
    /// Adding `offset_us` to this file's times gives harness time, within `error_us`. The reader
    /// interpolates between measurements, and takes 0 for a file without any.
    ClockMeasured {
        offset_us: i64,
        error_us: u32,
    },

    /// At the scheduled capture time. Recorded once for all renditions, and also if the
    /// publisher was down or refused the frame.
    FramePublished(PublishedFrame),
    /// When the reader had the whole frame. Keep one reader's records in their order.
    FrameDelivered(DeliveredFrame),

    /// Before each attempt; a retry with the same idempotency key repeats `change`. Changes
    /// that set a session up are recorded too.
    ChangeSubmitted(Box<Change>),
    ChangeAnswered {
        change: u32,
        outcome: ChangeOutcome,
    },
    /// At the reply to `GET /manifest`.
    ManifestRead(Box<ManifestRead>),
    /// A host reported that it applied `version`, in this or an earlier process.
    ManifestApplied {
        host: HostIndex,
        version: u64,
    },

    EditSubmitted(Box<EditCommand>),
    /// Each reply or later lookup that shows the command's verdict.
    EditAnswered {
        command: u32,
        edit_id: u64,
        verdict: EditVerdict,
    },

    /// At the reply to `GET /plan`. May be omitted if equal to the previous one.
    PlanObserved(Box<PlanObservation>),
    /// A fault with several scopes, such as a partition, has one record for each.
    FaultStarted(Box<Fault>),
    /// The victim runs again, or the network is restored.
    FaultEnded {
        fault: u32,
    },

    /// IP bytes that `host` sent in the `interval_us` before this record, counted ahead of the
    /// emulated cap and loss. Use intervals of 10 to 100 ms; empty ones may be omitted.
    WireSent {
        host: HostIndex,
        interval_us: u32,
        ip_bytes: u64,
    },
    /// From a host's trace: media packets that arrived a second time. `repair` is true if
    /// either copy was a retransmission or came from a backup.
    DuplicatesReceived {
        host: HostIndex,
        count: u32,
        repair: bool,
    },
    /// From a host's trace: media of `track` arrived, delivered or not. May be sampled.
    MediaReceived {
        host: HostIndex,
        track: TrackIndex,
    },
    /// `cpu_us` is user plus system time since the process started. Sample about once a second.
    ResourceUsage {
        process: Process,
        cpu_us: u64,
        rss_bytes: u64,
    },
    /// The harness saw something that invalidates the run, such as an unplanned process exit.
    HarnessError {
        message: String,
    },
    /// A control host received its first route that was planned from `manifest_version`.
    RoutesReceived {
        host: HostIndex,
        manifest_version: u64,
    },
    /// At a reply to `GET /v1/status` in which `replica` is the leader, or at a simulated election.
    LeaderObserved {
        replica: u32,
        term: u64,
    },
    /// A host's measurement reached the simulated leader, or a process without a limit gave its status.
    HostReported {
        host: HostIndex,
        uplink_estimate_bps: u64,
        reachable_peer_count: u32,
    },
    /// With `EditSubmitted`, if the command is to take effect `offset_us` after this record.
    EditOffsetRequested {
        command: u32,
        offset_us: i64,
    },
    /// As `FramePublished`, for the old process during a [`FaultScope::Replacement`].
    SupersededFramePublished(PublishedFrame),
    /// As `FrameDelivered`, for the old process during a [`FaultScope::Replacement`].
    SupersededFrameDelivered(DeliveredFrame),
    /// During a director fault: the directors' state is replaced by a copy that was made
    /// `backup_age_us` earlier, when the manifest had `backup_version`.
    SessionRestored {
        session: SessionIndex,
        backup_version: u64,
        backup_age_us: i64,
    },
    /// No replica has kept running, so the next change of each session may skip versions.
    GroupStopped,
    /// A host or a director showed a manifest with `version`. `digest` is a hash of its content.
    ManifestDigestObserved {
        session: SessionIndex,
        version: u64,
        digest: u64,
    },
    /// With `ChangeSubmitted`, if the change removes `host` from its session.
    HostRemoved {
        change: u32,
        host: HostIndex,
    },
    /// A new process of `host` starts after a fault or as a replacement. It needs a director to join.
    HostRestarted {
        host: HostIndex,
    },
    /// The two hosts never have a link, because of their networks or because one is private.
    PeersUnreachable {
        host: HostIndex,
        peer: HostIndex,
    },
    /// At any time: `change` sets the size at which a host draws a track; `None` if it no longer does.
    SlotSizeChanged {
        change: u32,
        subscription: Subscription,
        size: Option<PictureSize>,
    },
    /// At any time: the picture size of the [`Payload::Valid`] frames with this `rendition`.
    RenditionDeclared {
        track: TrackIndex,
        rendition: u8,
        size: PictureSize,
    },
    /// The payload that the receiver of a host's own broadcast read in the `interval_us` before this
    /// record. Record each interval of at most 100 ms from the start of the broadcast.
    BroadcastDelivered {
        host: HostIndex,
        interval_us: u32,
        bytes: u64,
        /// What the same flow delivered in the same conditions without the show.
        reference_bytes: u64,
    },
    /// Before 0.3.0: a process of `host` has found its own uplink limit, which replaces the declared
    /// one in P6.
    UplinkLimitMeasured {
        host: HostIndex,
        limit_bps: u64,
    },
    /// With an `indeterminate` verdict: the hosts that it names as exposed.
    ExposedHostsListed {
        command: u32,
        hosts: Box<[HostIndex]>,
    },
    /// With `PlanObserved`: the inactive subscriptions for which the plan has no spare uplink.
    DormantShortfallsObserved {
        session: SessionIndex,
        subscriptions: Box<[Subscription]>,
    },
    /// With `PlanObserved`: the publishers of the subscriptions that are served, staged or shed.
    ActivePublishersObserved {
        session: SessionIndex,
        hosts: Box<[HostIndex]>,
    },
    /// At any time: `host` runs without an uplink limit, so that P6 does not apply.
    UplinkLimitOmitted {
        host: HostIndex,
    },
}

/// In pixels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PictureSize {
    pub width: u16,
    pub height: u16,
}

impl PictureSize {
    pub fn covers(self, other: Self) -> bool {
        self.width >= other.width && self.height >= other.height
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostDeclaration {
    pub host: HostIndex,
    pub session: SessionIndex,
    pub name: String,
    pub relay_node: bool,
    /// False for a host that runs only the control protocol; it expects no frame.
    pub carries_media: bool,
    /// For a host that measures its uplink: what its broadcast leaves.
    pub uplink_limit_bps: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TrackDeclaration {
    pub track: TrackIndex,
    pub publisher: HostIndex,
    /// `HOST/TRACK`.
    pub name: String,
    pub kind: MediaKind,
    pub bitrate_bps: u64,
    /// The longest scheduled time between two captures. A recording with a longer gap in the
    /// published frames of a subscribed track is incomplete.
    pub frame_interval_us: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MediaKind {
    Audio,
    Video,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PublishedFrame {
    pub track: TrackIndex,
    /// The harness's frame number, which the payload carries. Increases over the whole run.
    pub frame: u32,
    /// The session timestamp given to the host; `None` if the frame never reached a host.
    pub timestamp_us: Option<u64>,
    pub keyframe: bool,
    pub payload_bytes: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeliveredFrame {
    pub host: HostIndex,
    pub track: TrackIndex,
    pub payload: Payload,
    pub payload_bytes: u32,
    // The remaining fields are copied from the frame's metadata.
    pub incarnation: u32,
    pub sequence: u64,
    pub timestamp_us: u64,
    pub keyframe: bool,
    pub rendition: u8,
    pub gap: bool,
    pub edit_ids: Box<[u64]>,
}

/// What the reader found in a delivered payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Payload {
    /// The checksum is valid, and the payload belongs to this track and `frame`.
    Valid {
        frame: u32,
    },
    /// No bytes, as after `blank` or `mute`. The timestamp identifies the frame.
    Empty,
    Corrupt,
    /// As `Valid`, for a payload that states how it was encoded.
    Picture(Picture),
}

impl Payload {
    pub(crate) fn get_picture(self) -> Option<Picture> {
        match self {
            Self::Picture(picture) => Some(picture),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Picture {
    pub frame: u32,
    /// The picture is predicted from the one that its encoder made this many frames earlier. It is
    /// 0 in a keyframe.
    pub reference_distance: u16,
    pub size: PictureSize,
    /// Whether the publisher's media stage encoded it, rather than the source's encoder.
    pub is_transcoded: bool,
    /// The masks and crops that the media stage applied.
    pub hidden_region_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Subscription {
    pub host: HostIndex,
    pub track: TrackIndex,
}

/// A manifest change, reduced to its effect on subscriptions. The lists apply in field order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub change: u32,
    pub session: SessionIndex,
    /// Hosts that lose all their subscriptions, as in a scene change.
    pub cleared_hosts: Vec<HostIndex>,
    pub unsubscribed: Vec<Subscription>,
    pub subscribed: Vec<Subscription>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeOutcome {
    Saved {
        version: u64,
    },
    /// The director refused the change, so it must have no effect.
    Rejected {
        reason: String,
    },
    /// A timeout, connection error or 5xx reply: the change may or may not be saved.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ManifestRead {
    pub session: SessionIndex,
    /// Time from the request to this record.
    pub latency_us: u32,
    pub version: u64,
    pub subscriptions: Vec<Subscription>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EditCommand {
    pub command: u32,
    pub track: TrackIndex,
    /// `None` if the command names an offset or the next frame.
    pub target_timestamp_us: Option<u64>,
    pub effect: EditEffect,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EditEffect {
    /// `mask`, `crop` or `gain`.
    Annotate,
    /// `blank` or `mute`.
    RemovePayload,
    Clear {
        edit_id: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EditVerdict {
    Pending,
    Accepted { target_timestamp_us: u64 },
    Indeterminate { target_timestamp_us: u64 },
    TooLate,
    PublisherUnavailable,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlanObservation {
    pub session: SessionIndex,
    /// Current and unretired previous routes. Needed only in an observation just before each
    /// host fault; leave it empty in the others.
    pub routes: Vec<ObservedRoute>,
    /// Hosts that are a child in no current route, as after the plan has removed a failed host.
    pub unrouted_hosts: Vec<HostIndex>,
    pub shed: Vec<Subscription>,
    pub downgraded: Vec<Subscription>,
    pub unprotected: Vec<Subscription>,
    /// Unserved until a route retires.
    pub staged: Vec<Subscription>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ObservedRoute {
    pub track: TrackIndex,
    pub edges: Vec<RouteEdge>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteEdge {
    pub parent: HostIndex,
    pub child: HostIndex,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub fault: u32,
    /// For the report, such as `hang host-07`.
    pub description: String,
    pub scope: FaultScope,
}

/// What a fault excludes from the expected frames and the commit latency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultScope {
    /// A crash, hang, pause, isolation, leave or late start. Excludes the host's tracks and
    /// subscriptions.
    Host(HostIndex),
    /// The host's frame reader stalls. Excludes only its subscriptions.
    Reader(HostIndex),
    /// One or more director replicas fail. Changes that overlap it count from their reply.
    Director,
    /// A degraded link, uplink or clock. Excludes nothing.
    Network,
    /// The host's director connection is slow. Excludes no frame. While no neighbor has a director,
    /// it extends the time in which the host must apply a change.
    DirectorLink(HostIndex),
    /// No media passes between two hosts. With [`crate::Recovery`] criteria, it excludes their
    /// subscriptions to each other's tracks while no third host may relay them.
    Link(HostIndex, HostIndex),
    /// As `DirectorLink`, but the host reaches no director. A fault that also has `Link` records is a
    /// partition, in which each host with this scope has failed.
    ControlLink(HostIndex),
    /// A second process of the host has started, and the first still runs.
    Replacement(HostIndex),
    /// The host's uplink is slower than usual. Excludes no frame.
    UplinkDip(HostIndex),
}

impl FaultScope {
    pub(crate) fn list_hosts(self) -> Vec<HostIndex> {
        match self {
            Self::Host(host)
            | Self::Reader(host)
            | Self::DirectorLink(host)
            | Self::ControlLink(host)
            | Self::Replacement(host) => vec![host],
            Self::Link(host, peer) => vec![host, peer],
            Self::Director | Self::Network | Self::UplinkDip(_) => vec![],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Process {
    Host(HostIndex),
    Director(u32),
}
