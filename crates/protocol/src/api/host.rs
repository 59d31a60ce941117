//! Messages of a host's local API.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Problem;
use crate::layout::Layout;
use crate::manifest::{Manifest, TrackKind};
use crate::time::SessionTimestamp;

/// A text message from the host to an encoder on `/v1/publish/{track}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum PublisherMessage {
    /// A subscriber cannot decode the track until its next keyframe.
    KeyframeRequest,
    /// A frame was not published, or the host is about to close the connection.
    Error { code: String, detail: String },
}

impl From<Problem> for PublisherMessage {
    fn from(Problem { code, detail, .. }: Problem) -> Self {
        Self::Error { code, detail }
    }
}

/// A text message from a reader to the host on `/v1/frames`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum ReaderMessage {
    /// The reader cannot decode `track`, named `HOST/TRACK`, until its next keyframe.
    KeyframeRequest { track: String },
}

/// A text message from the host on `/v1/composition`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum CompositorMessage {
    Clock {
        timestamp_us: SessionTimestamp,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        still_pictures: Vec<StillPicture>,
    },
    Composition(Composition),
}

/// A picture that was still the current one of `track` `age_us` ago, according to its publisher.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StillPicture {
    pub track: String,
    pub timestamp_us: SessionTimestamp,
    pub age_us: u64,
}

/// The part of the manifest from which one host composes its broadcast.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Composition {
    pub host: String,
    pub layout: Layout,
    pub subscriptions: Vec<SubscribedTrack>,
    /// The host's own video tracks, as `HOST/TRACK`.
    pub own_video_tracks: Vec<String>,
    /// The names of the slots that the stored scenes give this host.
    pub scene_slots: BTreeSet<String>,
    /// The hosts that are known not to be in the session now.
    pub absent_hosts: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SubscribedTrack {
    /// `HOST/TRACK`.
    pub track: String,
    pub kind: TrackKind,
    pub standby: bool,
}

impl Composition {
    /// The composition is empty if `manifest` has no host named `host_name`.
    pub fn new(manifest: &Manifest, host_name: &str, absent_hosts: Vec<String>) -> Self {
        let entry = manifest.hosts.iter().find(|(_, host)| host.name == host_name);
        let (host_id, host) = entry.unzip();
        let subscriptions = manifest.tracks.values().filter_map(|track| {
            let standby = track.subscriptions.get(host_id?)?.standby;
            Some(SubscribedTrack { track: track.name.clone(), kind: track.kind, standby })
        });
        let own_video_tracks = manifest
            .tracks
            .values()
            .filter(|track| Some(&track.publisher) == host_id && track.kind == TrackKind::Video);
        let scene_hosts = manifest.scenes.values().filter_map(|scene| scene.hosts.get(host_name));
        let scene_slots = scene_hosts.flat_map(|host| &host.layout.slots);
        Self {
            host: host_name.to_owned(),
            layout: host.map(|host| host.layout.clone()).unwrap_or_default(),
            subscriptions: subscriptions.collect(),
            own_video_tracks: own_video_tracks.map(|track| track.name.clone()).collect(),
            scene_slots: scene_slots.map(|slot| slot.name.clone()).collect(),
            absent_hosts,
        }
    }
}

/// The `data` of one server-sent event on a host's `/v1/events`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum HostFeedEvent {
    ManifestApplied { version: u64 },
}
