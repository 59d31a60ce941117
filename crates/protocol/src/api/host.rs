//! Messages of a host's local API.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Problem;
use crate::layout::Layout;
use crate::manifest::{Bus, Manifest, Track, TrackKind};
use crate::time::SessionTimestamp;

/// A text message from the host to an encoder on `/v1/publish/{track}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum PublisherMessage {
    /// A subscriber cannot decode the track until its next keyframe.
    KeyframeRequest,
    /// A frame was not published, or the host is about to close the connection.
    Error { code: String, detail: String },
    /// With `?receipts=true`: the host has processed the frames up to the one with `timestamp_us`.
    Receipt { timestamp_us: Option<SessionTimestamp>, is_published: bool },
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
    Composition(Box<Composition>),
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
    /// The subscriptions on the program bus.
    pub subscriptions: Vec<SubscribedTrack>,
    /// The subscriptions that only the host's headphones may play.
    pub monitor_subscriptions: Vec<SubscribedTrack>,
    /// The host's own video tracks, as `HOST/TRACK`.
    pub own_video_tracks: Vec<String>,
    /// The host's own audio tracks that its broadcast plays, as `HOST/TRACK`.
    pub own_audio_tracks: Vec<String>,
    /// The host's own audio tracks that its broadcast must not play.
    pub off_air_tracks: Vec<String>,
    /// The other tracks of the session. A track in no list has been removed.
    pub unsubscribed_tracks: Vec<String>,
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
        let is_on_bus =
            |track: &Track, bus| host_id.and_then(|id| manifest.find_bus(track, *id)) == Some(bus);
        let list_subscriptions = |bus| {
            let tracks = manifest.tracks.values().filter(|track| is_on_bus(track, bus));
            Vec::from_iter(tracks.filter_map(|track| {
                let standby = track.subscriptions.get(host_id?)?.standby;
                Some(SubscribedTrack { track: track.name.clone(), kind: track.kind, standby })
            }))
        };
        let (own_tracks, other_tracks): (Vec<_>, Vec<_>) =
            manifest.tracks.values().partition(|track| Some(&track.publisher) == host_id);
        let list_own_tracks = |kind, bus| {
            let tracks =
                own_tracks.iter().filter(|track| track.kind == kind && is_on_bus(track, bus));
            tracks.map(|track| track.name.clone()).collect()
        };
        let unsubscribed_tracks = (other_tracks.iter())
            .filter(|track| host_id.is_some_and(|id| !track.subscriptions.contains_key(id)));
        let scene_hosts = manifest.scenes.values().filter_map(|scene| scene.hosts.get(host_name));
        let scene_slots = scene_hosts.flat_map(|host| &host.layout.slots);
        Self {
            host: host_name.to_owned(),
            layout: host.map(|host| host.layout.clone()).unwrap_or_default(),
            subscriptions: list_subscriptions(Bus::Program),
            monitor_subscriptions: list_subscriptions(Bus::Monitor),
            own_video_tracks: list_own_tracks(TrackKind::Video, Bus::Program),
            own_audio_tracks: list_own_tracks(TrackKind::Audio, Bus::Program),
            off_air_tracks: list_own_tracks(TrackKind::Audio, Bus::Monitor),
            unsubscribed_tracks: unsubscribed_tracks.map(|track| track.name.clone()).collect(),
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
