//! The versioned description of a session: hosts, tracks, subscriptions, layouts and scenes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ids::{HostId, TrackId};
use crate::layout::Layout;
use crate::stage::PictureSize;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// 0 when the session is created; each saved change adds 1.
    pub version: u64,
    pub hosts: BTreeMap<HostId, Host>,
    pub tracks: BTreeMap<TrackId, Track>,
    pub scenes: BTreeMap<String, Scene>,
    /// The scene taken last, if it still exists.
    pub current_scene: Option<String>,
    pub next_host_id: HostId,
    pub next_track_id: TrackId,
}

impl Manifest {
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
