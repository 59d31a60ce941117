//! The versioned description of a session: hosts, tracks, subscriptions, layouts and scenes.

mod breaks;
mod pool;
mod recording;
mod subscription;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::breaks::Breaks;
pub use self::pool::POOL_RELAY_PREFIX;
pub(crate) use self::subscription::serialize_subscribe;
pub use self::subscription::{Bus, Quality, SceneSubscription, Subscription};
use crate::ids::{HostId, TrackId};
use crate::layout::Layout;
use crate::stage::PictureSize;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// 0 when the session is created; each saved change adds 1, or more after all replicas restart.
    pub version: u64,
    pub hosts: BTreeMap<HostId, Host>,
    pub tracks: BTreeMap<TrackId, Track>,
    pub scenes: BTreeMap<String, Scene>,
    /// The scene taken last, until it is removed or one of its hosts leaves it.
    pub current_scene: Option<String>,
    pub next_host_id: HostId,
    pub next_track_id: TrackId,
    /// `None` if a release before 0.2.0 saved this version. Use [`Self::list_hosts_on_scene`].
    #[serde(default)]
    pub hosts_on_scene: Option<BTreeSet<HostId>>,
    // The wire form can omit only the last field.
    #[serde(default, skip_serializing_if = "Breaks::is_empty")]
    pub breaks: Breaks,
}

impl Manifest {
    /// Lists the hosts for which a scene was taken, and that have not left it.
    pub fn list_hosts_on_scene(&self) -> BTreeSet<HostId> {
        if self.hosts_on_scene.is_some() || self.current_scene.is_none() {
            return self.hosts_on_scene.clone().unwrap_or_default();
        }
        let mut subscribed_tracks = BTreeMap::<HostId, BTreeSet<&String>>::new();
        for track in self.tracks.values() {
            for subscriber in track.subscriptions.keys() {
                subscribed_tracks.entry(*subscriber).or_default().insert(&track.name);
            }
        }
        let host_ids = BTreeMap::from_iter(self.hosts.iter().map(|(id, host)| (&host.name, *id)));
        let mut hosts_on_scene = BTreeSet::new();
        for (scene_name, scene) in &self.scenes {
            for (host, SceneHost { subscriptions, layout }) in &scene.hosts {
                let Some(&id) = host_ids.get(host) else { continue };
                let tracks = subscribed_tracks.entry(id).or_default();
                if self.current_scene.as_ref() == Some(scene_name)
                    || self.hosts[&id].layout == *layout
                        && tracks.len() == subscriptions.len()
                        && subscriptions.iter().all(|entry| tracks.contains(&entry.track))
                {
                    hosts_on_scene.insert(id);
                }
            }
        }
        hosts_on_scene
    }

    /// As [`Track::find_stated_bus`], but a break puts its host's audio on every monitor bus.
    pub fn find_bus(&self, track: &Track, host: HostId) -> Option<Bus> {
        let is_in_break = track.kind == TrackKind::Audio && self.breaks.contains(track.publisher);
        track.find_stated_bus(host).map(|bus| if is_in_break { Bus::Monitor } else { bus })
    }

    pub fn is_monitor(&self, host: HostId) -> bool {
        self.hosts.get(&host).is_some_and(|host| host.role == HostRole::Monitor)
    }

    pub fn find_host(&self, name: &str) -> Option<HostId> {
        self.hosts.iter().find(|(_, host)| host.name == name).map(|(id, _)| *id)
    }

    /// Finds a track by its full name, `HOST/TRACK`.
    pub fn find_track(&self, name: &str) -> Option<TrackId> {
        self.tracks.iter().find(|(_, track)| track.name == name).map(|(id, _)| *id)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Host {
    pub name: String,
    pub role: HostRole,
    /// A private host has links to relay nodes only.
    pub private: bool,
    pub layout: Layout,
    /// The uplink limit that the crew has stated. Only dry runs use it.
    #[serde(default)]
    pub uplink_bps: Option<u64>,
    /// While the host is to record its tracks, the manifest version that started that.
    #[serde(default)]
    pub take_number: Option<u64>,
}

impl Host {
    /// Returns whether the two hosts may learn each other's addresses and open a link.
    pub fn may_link_to(&self, other: &Host) -> bool {
        (!self.private || other.role == HostRole::Relay)
            && (!other.private || self.role == HostRole::Relay)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostRole {
    /// Publishes, subscribes, and may forward any track.
    #[default]
    Performer,
    /// Run by the agency. May forward any track, and neither publishes nor subscribes.
    Relay,
    /// Shows the session to the crew. Receives every track on spare capacity, and sends none.
    Monitor,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Track {
    /// `HOST/TRACK`.
    pub name: String,
    pub publisher: HostId,
    pub kind: TrackKind,
    /// Mean payload bitrate of the full-quality encoding.
    pub bitrate_bps: u64,
    /// The declared lower encodings, in order of decreasing bitrate. See [`Self::list_renditions`].
    pub renditions: Vec<Rendition>,
    pub subscriptions: BTreeMap<HostId, Subscription>,
    #[serde(default)]
    pub input: TrackInput,
}

/// What the crew has stated about the input of a track.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrackInput {
    /// Bounds the time from capture to the host, for input that states no capture times.
    pub max_delay_ms: u64,
    /// Counts the `confirm_input` operations.
    pub confirmation_count: u64,
}

impl Default for TrackInput {
    fn default() -> Self {
        Self { max_delay_ms: get_default_input_delay_ms(), confirmation_count: 0 }
    }
}

/// Exceeds the delay of x264 with its default options, and that of a camera before it.
pub fn get_default_input_delay_ms() -> u64 {
    3_000
}

impl Track {
    /// See [`list_lower_renditions`].
    pub fn list_renditions(&self) -> &[Rendition] {
        list_lower_renditions(self.kind, self.bitrate_bps, &self.renditions)
    }

    /// Returns the bus of `host` outside breaks, if that publishes or subscribes to the track.
    pub fn find_stated_bus(&self, host: HostId) -> Option<Bus> {
        let own_bus = (host == self.publisher).then_some(Bus::Program);
        own_bus.or(self.subscriptions.get(&host).map(|subscription| subscription.bus))
    }

    /// Returns the name without its `HOST/` prefix.
    pub fn local_name(&self) -> &str {
        self.name.split_once('/').map_or(&self.name, |(_, local_name)| local_name)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TrackKind {
    Audio,
    Video,
}

/// A lower-bitrate encoding of a video track.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rendition {
    pub name: String,
    pub bitrate_bps: u64,
    /// The size that the media stage fits the source's pictures into; by bitrate if absent.
    // The wire form can omit only the last field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub size: Option<PictureSize>,
}

static DEFAULT_RENDITIONS: LazyLock<[Rendition; 3]> = LazyLock::new(|| {
    [("720p", 2_000_000), ("360p", 800_000), ("180p", 300_000)]
        .map(|(name, bitrate_bps)| Rendition { name: name.to_owned(), bitrate_bps, size: None })
});

/// Lists the encodings of a track below its source: the `declared` ones, or else the defaults below
/// `bitrate_bps`. The element at index `i` is rendition `i + 1`, as rendition 0 is the source.
pub fn list_lower_renditions(
    kind: TrackKind,
    bitrate_bps: u64,
    declared: &[Rendition],
) -> &[Rendition] {
    if kind == TrackKind::Audio || !declared.is_empty() {
        return declared;
    }
    let first_index = DEFAULT_RENDITIONS.partition_point(|entry| entry.bitrate_bps >= bitrate_bps);
    &DEFAULT_RENDITIONS[first_index..]
}

impl Rendition {
    pub fn get_max_size(&self) -> PictureSize {
        let (width, height) = match self.bitrate_bps {
            1_500_000.. => (1280, 720),
            500_000.. => (640, 360),
            _ => (320, 180),
        };
        self.size.unwrap_or(PictureSize { width, height })
    }
}

/// Subscriptions and layouts that one operation puts into effect together.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Scene {
    /// By host name. Taking the scene leaves other hosts unchanged.
    pub hosts: BTreeMap<String, SceneHost>,
}

/// What one host receives and draws in a scene.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SceneHost {
    /// Replaces the host's subscriptions on the program bus, and those that it names.
    pub subscriptions: Vec<SceneSubscription>,
    pub layout: Layout,
}
