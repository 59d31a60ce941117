//! The explicit run that a scenario and a seed expand to. Both engines play it.
//!
//! Times are microseconds from the first frame. An engine saves `Session::setup` and lets all
//! hosts join before time 0. Indices are positions in the lists of [`Workload`], and are those
//! of the recording.

mod edit;
mod frames;
mod observation;
mod opus;

use std::collections::BTreeMap;
use std::sync::Arc;

use trackmesh_checker::{Change, Criteria, HostIndex, PictureSize, SessionIndex, Subscription};
use trackmesh_protocol::manifest::{HostRole, Rendition, TrackKind};
use trackmesh_protocol::operation::Operation;

pub use self::edit::{EditAction, EditTarget, EditTracker, ScheduledEdit};
pub use self::frames::{CapturedFrame, FrameSchedule, FrameSizes, FrameSource, TraceFrame};
pub use self::observation::convert_verdict;
use crate::fault::{Fault, FaultKind, Phase};
use crate::network::{AccessLink, NetworkConfig};
use crate::test_pattern::Clip;

/// How long an engine keeps playing frames and recording after `Workload::end_us`.
pub const DRAIN_US: i64 = 1_000_000;
pub const CREW_SITE: usize = 0;

#[derive(Clone, Debug, PartialEq)]
pub struct Workload {
    pub name: String,
    pub seed: u64,
    /// The measurement starts at this time.
    pub warm_up_us: i64,
    /// The measurement ends at this time.
    pub end_us: i64,
    pub replica_count: usize,
    /// By replica index.
    pub replica_sites: Vec<usize>,
    pub sessions: Vec<Session>,
    pub hosts: Vec<Host>,
    pub tracks: Vec<Track>,
    pub pool_machines: Vec<PoolMachine>,
    pub network: NetworkConfig,
    /// Sorted by time.
    pub timeline: Vec<TimedAction>,
    pub criteria: Criteria,
}

#[derive(Clone, Debug, PartialEq)]
pub struct PoolMachine {
    pub link: AccessLink,
    pub hang_us: Option<i64>,
}

impl Workload {
    /// Returns the one-way delay among replicas and the crew, which have none within a site.
    pub fn get_backbone_delay_us(&self, from_site: usize, to_site: usize) -> i64 {
        if from_site == to_site { 0 } else { self.network.site_delays_us[from_site][to_site] }
    }

    pub fn has_distant_replicas(&self) -> bool {
        self.replica_sites.iter().any(|site| *site != CREW_SITE)
    }

    /// Returns the hosts of any session that have one of `names`.
    pub fn find_hosts(&self, names: &[String]) -> Box<[HostIndex]> {
        let hosts = (0..).zip(&self.hosts);
        hosts.filter(|(_, host)| names.contains(&host.name)).map(|(index, _)| index).collect()
    }

    /// Iterates over each session's set-up, and then the timed changes.
    pub fn list_changes(&self) -> impl Iterator<Item = &ManifestChange> {
        let changes = self.timeline.iter().filter_map(|timed_action| match &timed_action.action {
            Action::Change(change) => Some(change),
            _ => None,
        });
        self.sessions.iter().map(|session| &session.setup).chain(changes)
    }

    pub fn list_faults(&self) -> impl Iterator<Item = &Fault> {
        self.timeline.iter().filter_map(|timed_action| match &timed_action.action {
            Action::StartFault(fault) => Some(fault),
            _ => None,
        })
    }

    pub fn list_fault_kinds(&self) -> impl Iterator<Item = FaultKind> {
        self.list_faults().map(|fault| fault.kind)
    }

    /// Counts the sessions up to the last that carries media. In real time, their hosts are
    /// daemons, and those of later sessions are [`crate::control_hosts`].
    pub fn count_daemon_sessions(&self) -> usize {
        let last_media_host = self.hosts.iter().rfind(|host| host.carries_media);
        last_media_host.map_or(0, |host| host.session as usize + 1)
    }

    /// Returns a name for `host` that is unique across sessions.
    pub(crate) fn format_node_name(&self, host: usize) -> String {
        let host = &self.hosts[host];
        match self.sessions.len() {
            1 => host.name.clone(),
            _ => format!("{}.{}", self.sessions[host.session as usize].name, host.name),
        }
    }

    /// Returns whether `host` needs the codec model as its media stage.
    pub fn needs_codec_model(&self, host: HostIndex) -> bool {
        self.tracks
            .iter()
            .any(|track| track.publisher == host && track.has_pictures && track.clip.is_none())
    }

    /// Returns the index of the first control host.
    pub fn count_daemon_hosts(&self) -> usize {
        let session_count = self.count_daemon_sessions();
        self.hosts.partition_point(|host| (host.session as usize) < session_count)
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Session {
    pub name: String,
    /// By host name.
    pub hosts: BTreeMap<String, HostIndex>,
    /// By `HOST/TRACK`.
    pub tracks: std::collections::HashMap<String, trackmesh_checker::TrackIndex>,
    /// Adds the hosts, tracks and first subscriptions.
    pub setup: ManifestChange,
    /// When the control hosts of the session join, if not before time 0.
    pub start_us: Option<i64>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Host {
    /// Unique within the session.
    pub name: String,
    pub session: SessionIndex,
    pub role: HostRole,
    pub private: bool,
    /// False if the host publishes and expects no frame.
    pub carries_media: bool,
    /// The limit with which the host is configured. The network has its own cap.
    pub uplink_limit_bps: u64,
    /// Whether the host finds its own limit. `uplink_limit_bps` is then what its broadcast leaves.
    pub measures_uplink: bool,
    pub broadcast: Option<Broadcast>,
    pub clock: Clock,
    /// Added to each message from the director to this host.
    pub director_delay_us: i64,
}

/// A host's own TCP stream, which shares its uplink with the show.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Broadcast {
    /// Of the payload.
    pub bitrate_bps: u64,
    /// `None` if it is live before the host starts.
    pub start_us: Option<i64>,
}

/// The error of a machine's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Clock {
    pub offset_ms: i32,
    pub drift_ppm: i16,
}

impl Clock {
    /// The generator's default bound, which stands for ordinary hardware.
    pub const DEFAULT_MAX_ERROR: Self = Self { offset_ms: 1000, drift_ppm: 20 };

    pub fn is_faulty(self) -> bool {
        self.offset_ms.unsigned_abs() > Self::DEFAULT_MAX_ERROR.offset_ms.unsigned_abs()
            || self.drift_ppm.unsigned_abs() > Self::DEFAULT_MAX_ERROR.drift_ppm.unsigned_abs()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Track {
    /// `HOST/TRACK`.
    pub name: String,
    /// `name` without the host.
    pub local_name: String,
    pub publisher: HostIndex,
    pub kind: TrackKind,
    pub bitrate_bps: u64,
    pub renditions: Vec<Rendition>,
    /// Of the first `renditions`.
    pub rendition_sizes: Vec<PictureSize>,
    /// Whether the host takes the frames for H.264, rather than for opaque payloads.
    pub has_pictures: bool,
    /// Without it, pictures are those of [`crate::codec_model`].
    pub clip: Option<Arc<Clip>>,
    pub schedule: FrameSchedule,
}

impl Track {
    /// Returns the index in `clip` of the frame with the number `frame`.
    pub fn get_clip_index(&self, clip: &Clip, frame: u32) -> usize {
        (self.schedule.phase + frame) as usize % clip.frames.len()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct TimedAction {
    pub time_us: i64,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Submit a session's changes in order, and retry each until it is saved or rejected.
    Change(ManifestChange),
    /// Pass it to [`EditTracker::prepare_edit`].
    Edit(ScheduledEdit),
    /// Pass it to [`crate::fault::VictimSelector::resolve_fault`].
    StartFault(Fault),
    /// Undoes the fault with this index.
    EndFault(u32),
    /// Starts or ends one stall of the victim of the fault with this index.
    Stall(u32, Phase),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ManifestChange {
    pub operations: Vec<Operation>,
    /// The index and session of the change, and its effect, for `Event::ChangeSubmitted`.
    pub effect: Change,
    pub removed_hosts: Vec<HostIndex>,
    /// The slots that the change fills, resizes or empties.
    pub slot_sizes: BTreeMap<Subscription, Option<PictureSize>>,
}
