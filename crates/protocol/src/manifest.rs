//! The versioned description of a session: hosts, tracks, subscriptions, layouts and scenes.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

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
}

impl Host {
    /// Returns whether the two hosts may learn each other's addresses and open a link.
    pub fn may_link_to(&self, other: &Host) -> bool {
        !(self.private || other.private)
            || self.role == HostRole::Relay
            || other.role == HostRole::Relay
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostRole {
    /// Publishes, subscribes, and forwards only the tracks to which it subscribes.
    #[default]
    Performer,
    /// Run by the agency. May forward any track, and neither publishes nor subscribes.
    Relay,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Track {
    /// `HOST/TRACK`.
    pub name: String,
    pub publisher: HostId,
    pub kind: TrackKind,
    /// Mean payload bitrate of the full-quality encoding.
    pub bitrate_bps: u64,
    /// Lower encodings, in order of decreasing bitrate.
    pub renditions: Vec<Rendition>,
    pub subscriptions: BTreeMap<HostId, Subscription>,
}

impl Track {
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    /// Under overload, lower values are downgraded and shed first. Audio outranks all video.
    pub priority: i32,
    /// Delivered but not mixed, so that a cut to the track needs no keyframe.
    pub standby: bool,
    /// The manifest version that added the subscription.
    pub since_version: u64,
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
    /// Replaces all subscriptions of the host.
    pub subscriptions: Vec<SceneSubscription>,
    pub layout: Layout,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SceneSubscription {
    /// `HOST/TRACK`.
    pub track: String,
    #[serde(default)]
    pub priority: i32,
    #[serde(default)]
    pub standby: bool,
}
