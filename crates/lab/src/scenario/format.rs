//! The schema of a scenario file. Each `at` counts from the end of the warm-up.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Deserialize;
use trackmesh_checker::{Criteria, PictureSize};
use trackmesh_protocol::edit::EditOperation;
use trackmesh_protocol::keyword::deserialize_keyword;
use trackmesh_protocol::layout::Layout;
use trackmesh_protocol::manifest::{HostRole, Rendition, TrackKind};
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::units::{Bitrate, HumanDuration};

use crate::fault::{FaultKind, Victim};
use crate::workload::{Clock, TraceFrame};

pub(super) const fn from_millis(milliseconds: u64) -> HumanDuration {
    HumanDuration(Duration::from_millis(milliseconds))
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    #[serde(skip)]
    pub name: String,
    pub version: u32,
    pub warm_up: HumanDuration,
    pub duration: HumanDuration,
    pub replica_count: usize,
    /// The site of each replica. If empty, all are at site 0.
    pub replica_sites: Vec<usize>,
    /// One-way delay by the sender's site, then the receiver's.
    pub site_delays_ms: Vec<Vec<f64>>,
    pub host_defaults: HostSettings,
    pub sessions: Vec<SessionSettings>,
    pub pool_machines: Vec<PoolMachineSettings>,
    pub faults: Vec<TimedFault>,
    /// Generated subscriptions and layouts are drawn again until the session's demand, and each
    /// publisher's first copies, take at most this share of what broadcasts and faults leave.
    pub max_demand_ratio: Option<f64>,
    pub criteria: Criteria,
}

impl Default for Scenario {
    fn default() -> Self {
        let metropolitan_delays_ms = [
            [7.0, 14.0, 24.0, 38.0, 50.0],
            [14.0, 7.0, 17.0, 30.0, 40.0],
            [24.0, 17.0, 7.0, 22.0, 32.0],
            [38.0, 30.0, 22.0, 7.0, 18.0],
            [50.0, 40.0, 32.0, 18.0, 7.0],
        ];
        let generator = Some(Generator::default());
        Self {
            name: String::new(),
            version: 1,
            warm_up: from_millis(3000),
            duration: from_millis(30_000),
            replica_count: 3,
            replica_sites: Vec::new(),
            site_delays_ms: metropolitan_delays_ms.map(Vec::from).into(),
            host_defaults: HostSettings::default(),
            sessions: vec![SessionSettings { generator, ..SessionSettings::default() }],
            pool_machines: Vec::new(),
            faults: Vec::new(),
            max_demand_ratio: None,
            criteria: Criteria::default(),
        }
    }
}

/// A process of `trackmesh relay`, which only the process engine runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PoolMachineSettings {
    pub site: usize,
    /// 1 Gbps if absent.
    pub uplink: Option<Bitrate>,
    /// Rounded up to a whole second of the run.
    pub hang_at: Option<HumanDuration>,
}

/// An absent value comes from `Scenario::host_defaults`, or else from the reference load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostSettings {
    #[serde(default, deserialize_with = "deserialize_keyword")]
    pub role: Option<HostRole>,
    pub private: Option<bool>,
    pub carries_media: Option<bool>,
    pub site: Option<usize>,
    pub uplink: Option<Bitrate>,
    pub uplink_limit: Option<Bitrate>,
    /// Whether a host without `uplink_limit` finds its own, as with no option set.
    pub measures_uplink: Option<bool>,
    pub uplink_stall_share: Option<f64>,
    /// The payload rate of the host's own broadcast.
    pub broadcast: Option<Bitrate>,
    /// If absent, the broadcast is live before the host starts.
    pub broadcast_start_at: Option<HumanDuration>,
    pub downlink: Option<Bitrate>,
    pub queue: Option<HumanDuration>,
    pub mtu: Option<usize>,
    pub jitter: Option<HumanDuration>,
    pub loss: Option<f64>,
    pub loss_burst_length: Option<f64>,
    pub duplication: Option<f64>,
    pub reordering: Option<f64>,
    pub clock_offset_ms: Option<i32>,
    pub clock_drift_ppm: Option<i16>,
    pub director_delay: Option<HumanDuration>,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SessionSettings {
    pub name: Option<String>,
    /// The number of sessions to create from these settings.
    pub count: Option<usize>,
    pub carries_media: Option<bool>,
    /// When the hosts join, if not before the run. Only for control hosts.
    pub start_at: Option<HumanDuration>,
    /// Makes the video real H.264 of this size, which the real media stage processes.
    pub test_pattern: Option<PictureSize>,
    pub generator: Option<Generator>,
    /// Adds to the generated hosts, or replaces one with the same name. Likewise `tracks`.
    pub hosts: BTreeMap<String, HostSettings>,
    pub tracks: BTreeMap<String, TrackSettings>,
    /// Track names by host name.
    pub subscriptions: BTreeMap<String, Vec<String>>,
    /// The first layout, by host name.
    pub layouts: BTreeMap<String, Layout>,
    pub unreachable_pairs: Vec<[String; 2]>,
    pub changes: Vec<TimedChange>,
    pub edits: Vec<TimedEdit>,
}

/// An absent value is that of the reference load for the track's kind.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TrackSettings {
    #[serde(deserialize_with = "deserialize_keyword")]
    pub kind: Option<TrackKind>,
    pub bitrate: Option<Bitrate>,
    /// What the encoder sends, as a multiple of the declared `bitrate`.
    pub output_ratio: Option<f64>,
    pub frames_per_second: Option<f64>,
    pub keyframe_interval: Option<HumanDuration>,
    pub keyframe_ratio: Option<f64>,
    pub size_variation: Option<f64>,
    pub aligned_keyframes: bool,
    pub answers_keyframe_requests: bool,
    pub renditions: Vec<Rendition>,
    /// In the order of `renditions`.
    pub rendition_sizes: Vec<PictureSize>,
    pub trace: Vec<TraceFrame>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Generator {
    pub host_count: usize,
    /// Successive seeds take each count from `host_count` to this one in turn.
    pub max_host_count: Option<usize>,
    pub private_host_count: usize,
    pub relay_node_count: usize,
    pub relay_node_uplink: Bitrate,
    /// Assigned to the hosts in rotation.
    pub uplinks: Vec<Bitrate>,
    /// The share of the hosts whose broadcast starts in the middle half of the measurement.
    pub late_broadcast_share: f64,
    /// The share of the hosts that have the settings of `degraded_host`.
    pub degraded_host_share: f64,
    /// Replaces `degraded_host_share`.
    pub degraded_host_count: Option<usize>,
    pub degraded_host: HostSettings,
    pub unreachable_pair_share: f64,
    pub max_clock_offset_ms: u16,
    pub max_clock_drift_ppm: u8,
    pub max_director_delay: HumanDuration,
    pub tracks_per_host: PerKind,
    pub video: TrackSettings,
    pub audio: TrackSettings,
    pub subscriptions_per_host: PerKind,
    pub subscription_steps: Vec<SubscriptionStep>,
    pub zipf_exponent: f64,
    /// Whether a host receives at most one track of each kind from each other host.
    pub distinct_publishers: bool,
    /// Every host's layout.
    pub slots: Vec<SlotGroup>,
    /// Zero disables generated changes.
    pub change_interval: HumanDuration,
    /// Every change with a multiple of this number is a scene change; zero for none.
    pub scene_change_period: u32,
    pub scene_change_share: f64,
    /// The times of further scene changes.
    pub scene_changes_at: Vec<HumanDuration>,
    /// Zero disables generated edits.
    pub edit_interval: HumanDuration,
    pub min_edit_lead_ms: i32,
    pub max_edit_lead_ms: i32,
}

impl Default for Generator {
    fn default() -> Self {
        Self {
            host_count: 40,
            max_host_count: None,
            private_host_count: 0,
            relay_node_count: 0,
            relay_node_uplink: Bitrate(500_000_000),
            uplinks: Vec::new(),
            late_broadcast_share: 0.0,
            degraded_host_share: 0.0,
            degraded_host_count: None,
            degraded_host: HostSettings::default(),
            unreachable_pair_share: 0.0,
            max_clock_offset_ms: Clock::DEFAULT_MAX_ERROR.offset_ms as u16,
            max_clock_drift_ppm: Clock::DEFAULT_MAX_ERROR.drift_ppm as u8,
            max_director_delay: from_millis(0),
            tracks_per_host: PerKind { video: 2, audio: 2 },
            video: TrackSettings::default(),
            audio: TrackSettings::default(),
            subscriptions_per_host: PerKind { video: 10, audio: 10 },
            subscription_steps: Vec::new(),
            zipf_exponent: 1.0,
            distinct_publishers: false,
            slots: Vec::new(),
            change_interval: from_millis(3000),
            scene_change_period: 5,
            scene_change_share: 0.2,
            scene_changes_at: Vec::new(),
            edit_interval: from_millis(1000),
            min_edit_lead_ms: 100,
            max_edit_lead_ms: 700,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PerKind {
    pub video: u8,
    pub audio: u8,
}

/// `count` slots of one size, in pixels.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlotGroup {
    pub width: u16,
    pub height: u16,
    pub count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SubscriptionStep {
    pub at: HumanDuration,
    pub subscriptions_per_host: PerKind,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimedChange {
    pub at: HumanDuration,
    #[serde(deserialize_with = "deserialize_keyword")]
    pub operations: Vec<Operation>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimedEdit {
    pub at: HumanDuration,
    pub track: String,
    #[serde(deserialize_with = "deserialize_keyword")]
    pub operation: EditOperation,
    /// Without this and `offset_ms`, the edit targets the next frame.
    pub lead_ms: Option<i32>,
    pub offset_ms: Option<i32>,
    pub clear_after: Option<HumanDuration>,
    /// The number of such edits; one if absent.
    pub count: Option<u32>,
    /// The time between their submissions.
    #[serde(default)]
    pub interval: HumanDuration,
    /// Each one's `lead_ms` or `offset_ms` exceeds that of the previous one by this.
    #[serde(default)]
    pub target_step_ms: u16,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimedFault {
    pub at: HumanDuration,
    /// The fault starts at a random time up to this long after `at`.
    #[serde(default)]
    pub jitter: HumanDuration,
    /// `None` lasts until the run ends.
    pub duration: Option<HumanDuration>,
    #[serde(deserialize_with = "deserialize_keyword")]
    pub kind: FaultKind,
    /// The busiest relay or the leader, if absent.
    #[serde(default, deserialize_with = "deserialize_keyword")]
    pub victim: Option<Victim>,
    /// Replaces `victim`: one side of a partition, or else the victims of one fault each.
    #[serde(default, deserialize_with = "deserialize_keyword")]
    pub victims: Vec<Victim>,
    #[serde(default, deserialize_with = "deserialize_keyword")]
    pub peer: Option<Victim>,
    /// Replaces `peer`: each victim gets one fault for each of these.
    #[serde(default, deserialize_with = "deserialize_keyword")]
    pub peers: Vec<Victim>,
    /// The first session, if absent.
    pub session: Option<String>,
    /// Replaces `session`: one such fault in each.
    #[serde(default)]
    pub every_session: bool,
    /// This share of the hosts of the sessions whose names start with `session`: random ones,
    /// unless `victim` is `LargestUplink`.
    pub host_share: Option<f64>,
}
