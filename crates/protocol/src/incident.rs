//! What went wrong at a host, and when.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ids::{HostId, TrackId};
use crate::time::SessionTimestamp;

pub const MAX_INCIDENTS_PER_REPORT: usize = 32;
/// A recurrence within this time extends an incident, so that a flapping fault makes one entry.
pub const RECURRENCE_WINDOW_US: u64 = 10_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum IncidentKind {
    /// The directors marked the host down.
    HostDown,
    /// The host exited on purpose, or its invitation was revoked.
    HostLeft,
    /// The host joined again without having left or been marked down.
    HostRestarted,
    /// The host's process did not run for at least 1 s.
    HostStalled,
    /// The host reached neither a peer nor a director.
    HostOffline,
    /// The host's uplink delayed or declined copies.
    SlowUplink,
    /// The host's downlink was a bottleneck.
    SlowDownlink,
    /// The encoder of the host's tracks gave it no frame for at least 2 s.
    EncoderStopped,
    /// The host refused the frames of its encoder.
    EncoderRefused,
    /// The plan did not serve subscriptions of the host.
    Shed,
    /// The host had no playable frame of subscribed tracks: for 500 ms after a loss, or for 2 s.
    Freeze,
    /// The host wrote an isolated recording.
    Recording,
    /// The host was to record, and lost media.
    RecordingFailed,
}

impl IncidentKind {
    /// Returns whether the kind comes from the replicated state, and never from a host.
    pub fn is_derived(self) -> bool {
        matches!(self, Self::HostDown | Self::HostLeft | Self::HostRestarted | Self::Shed)
    }
}

/// Hosts report IDs. The log stores names, which outlast a removal from the manifest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Incident<Host, Track: Ord> {
    pub kind: IncidentKind,
    pub started_at: SessionTimestamp,
    /// `None` while it lasts.
    pub ended_at: Option<SessionTimestamp>,
    pub occurrence_count: u32,
    /// Of the occurrences that have ended.
    pub longest_us: u64,
    pub tracks: BTreeSet<Track>,
    /// For a freeze, the path of its tracks before it began, from the publisher on.
    pub suppliers: Vec<Host>,
    /// The first of `suppliers` that stopped answering.
    pub unreachable_supplier: Option<Host>,
    /// Whether frames were lost, and not only absent.
    pub has_loss: bool,
    pub detail: Option<String>,
    /// For a freeze, that the tracks have had no playable frame since their subscription.
    #[serde(default)]
    pub is_initial: bool,
}

impl<Host, Track: Ord> Incident<Host, Track> {
    pub fn new(kind: IncidentKind, started_at: SessionTimestamp) -> Self {
        Self {
            kind,
            started_at,
            ended_at: None,
            occurrence_count: 1,
            longest_us: 0,
            tracks: BTreeSet::new(),
            suppliers: Vec::new(),
            unreachable_supplier: None,
            has_loss: false,
            detail: None,
            is_initial: false,
        }
    }

    /// Returns whether the incident lasted during any of the time from `start` to `end`.
    pub fn overlaps(&self, start: SessionTimestamp, end: SessionTimestamp) -> bool {
        self.started_at <= end && self.ended_at.is_none_or(|ended_at| ended_at >= start)
    }
}

/// The latest state of one incident of a host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IncidentUpdate {
    /// Equal in all updates of the incident, and unique among the host's processes.
    pub id: u64,
    /// Counts the updates of all incidents of the process.
    pub sequence: u64,
    pub incident: Incident<HostId, TrackId>,
}
