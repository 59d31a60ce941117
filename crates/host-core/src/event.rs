//! What the host core tells its driver.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trackmesh_protocol::control::Rejection;
use trackmesh_protocol::frame::{FrameMetadata, TrackEdits};
use trackmesh_protocol::ids::{HostId, Incarnation, RouteId, StreamId, TrackId};
use trackmesh_protocol::manifest::{Bus, Manifest, TrackKind};
use trackmesh_protocol::stage::StageJob;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use crate::message::RepairCause;
use crate::status::HostCounters;

pub const EARLY_LANE_COUNT: usize = 2;

#[derive(Clone, Debug)]
pub enum HostEvent {
    /// The host has a current snapshot and may publish.
    Joined {
        name: String,
        incarnation: Incarnation,
    },
    ManifestApplied(Arc<Manifest>),
    Frame(DeliveredFrame),
    /// An audio frame that has overtaken a missing one, and comes again as a `Frame` after that.
    /// The frames of each `lane` ascend.
    EarlyFrame {
        lane: usize,
        frame: DeliveredFrame,
    },
    /// A full-quality frame of this host as its subscribers get it; see `HostCore::set_local_readers`.
    FramePublished(DeliveredFrame),
    /// The driver must pass `job` to the media stage of the stream `input`, and each job's result to
    /// `HostCore::handle_stage_result`, in order.
    StageJob {
        input: StreamId,
        job: Box<StageJob>,
    },
    /// `sender` says that the picture of its `track` at `timestamp` is still current.
    StillPicture {
        sender: HostId,
        track: TrackId,
        timestamp: SessionTimestamp,
    },
    /// The edits in force on a published or subscribed track have changed. `Joined` resets all to none.
    EditsChanged(TrackEdits),
    /// A subscriber needs a keyframe of this host's `track`, named without the host prefix.
    KeyframeRequested {
        track: String,
        rendition: Option<String>,
    },
    /// The driver must close the director connection and connect to the next replica.
    DirectorUnresponsive,
    /// The director has refused this host for good.
    Rejected(Rejection),
    /// The handover is complete. The driver sends the remaining director messages and exits.
    Left,
    Trace(TraceEvent),
}

#[derive(Clone, Debug)]
pub struct DeliveredFrame {
    pub metadata: FrameMetadata,
    /// That of the stream's previous frame in this incarnation. A reader that lacks it has a gap.
    pub previous_sequence: Option<u64>,
    pub kind: TrackKind,
    /// The driver must pass a monitor frame only to a reader that asks for that bus.
    pub bus: Bus,
    /// Whether a frame of this host may hold talkback, which a recording omits.
    pub is_talkback: bool,
    pub payload: Bytes,
    /// The publisher's `FrameAnnotations::format` if an edit has removed the payload, else empty.
    pub format: Bytes,
    /// The driver must not pass the frame to a reader after this time.
    pub expires_at: MonotonicTime,
}

/// A diagnostic record of what happened at the time of the call that produced it.
///
/// `frame` is the stream's frame number, and each `*_age_us` is a time since capture.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum TraceEvent {
    /// Gives the ID by which other hosts' traces refer to this host.
    Joined {
        host: HostId,
        name: String,
    },
    Published {
        stream: StreamId,
        track: String,
        incarnation: Incarnation,
        frame: u64,
        sequence: u64,
        kind: TrackKind,
        keyframe: bool,
        route: RouteId,
    },
    /// The last missing fragment of a frame arrived. The other fields describe that fragment.
    FrameCompleted {
        stream: StreamId,
        incarnation: Incarnation,
        frame: u64,
        from: HostId,
        sent_age_us: u32,
        received_age_us: u32,
        retransmitted: bool,
    },
    /// A fragment arrived again. `repair` is true if a retransmission or a repair explains it.
    Duplicate {
        stream: StreamId,
        frame: u64,
        from: HostId,
        repair: bool,
    },
    /// The host stopped waiting for `count` frames.
    FramesSkipped {
        stream: StreamId,
        incarnation: Incarnation,
        frame: u64,
        count: u64,
    },
    SegmentInstalled {
        stream: StreamId,
        route: RouteId,
        first_frame: u64,
        from: HostId,
    },
    PeerSuspected {
        peer: HostId,
    },
    PeerRecovered {
        peer: HostId,
    },
    RepairRequested {
        stream: StreamId,
        route: RouteId,
        supplier: HostId,
        cause: RepairCause,
        frame: u64,
    },
    RepairReleased {
        stream: StreamId,
        route: RouteId,
        supplier: HostId,
    },
    /// This host refused or stopped a copy for `peer`.
    OutputDeclined {
        stream: StreamId,
        route: RouteId,
        peer: HostId,
    },
}

/// Collects events and counters. The driver drains it after every call, which bounds it.
#[derive(Default)]
pub(crate) struct EventSink {
    pub queue: VecDeque<HostEvent>,
    pub counters: HostCounters,
    pub trace_enabled: bool,
}

impl EventSink {
    pub fn push_event(&mut self, event: HostEvent) {
        self.queue.push_back(event);
    }

    pub fn pop_event(&mut self) -> Option<HostEvent> {
        if self.queue.is_empty() {
            // Rewinds the ring, so that the next events reuse its cached slots.
            self.queue.clear();
        }
        self.queue.pop_front()
    }

    pub fn push_trace(&mut self, build_event: impl FnOnce() -> TraceEvent) {
        if self.trace_enabled {
            self.push_event(HostEvent::Trace(build_event()));
        }
    }
}
