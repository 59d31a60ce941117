//! The operations of which a manifest change consists.

mod bounds;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::bounds::{validate_change_cost, validate_operation_sizes, validate_total_size};
use crate::layout::Layout;
use crate::manifest::{Bus, HostRole, Quality, Rendition, Scene, TrackKind};

/// One step of an atomic change. `track` is always a full name, `HOST/TRACK`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub enum Operation {
    AddHost {
        host: String,
        #[serde(default)]
        role: HostRole,
        #[serde(default)]
        private: bool,
    },
    /// Changes only the fields that are present. A host whose role or privacy changes joins again.
    UpdateHost {
        host: String,
        #[serde(default)]
        role: Option<HostRole>,
        #[serde(default)]
        private: Option<bool>,
        /// The uplink limit that dry runs assume while the host is not up; 0 removes it.
        #[serde(default)]
        uplink_bps: Option<u64>,
    },
    /// Makes `host` write its own tracks to files on its machine. A running recording continues.
    StartRecording {
        /// If absent, each host that has video, or audio that a broadcast uses.
        #[serde(default)]
        host: Option<String>,
    },
    StopRecording {
        /// If absent, all hosts.
        #[serde(default)]
        host: Option<String>,
    },
    /// Also removes the host's tracks and subscriptions, and revokes its invitation.
    RemoveHost {
        host: String,
    },
    AddTrack {
        track: String,
        kind: TrackKind,
        bitrate_bps: u64,
        #[serde(default)]
        renditions: Vec<Rendition>,
    },
    /// Replaces the declared bitrates of an existing track.
    UpdateTrack {
        track: String,
        bitrate_bps: u64,
        #[serde(default)]
        renditions: Vec<Rendition>,
    },
    /// Sets by how much a `clear` is postponed while the track's input states no capture times.
    SetInputDelay {
        track: String,
        max_input_delay_ms: u64,
    },
    /// States that the encoder that now sends the track is at most `max_input_delay_ms` behind.
    ConfirmInput {
        track: String,
    },
    /// Also removes the track's subscriptions and empties the slots that show it.
    RemoveTrack {
        track: String,
    },
    /// Adds the subscription, or replaces its `priority`, `standby` and `quality`.
    #[serde(serialize_with = "crate::manifest::serialize_subscribe")]
    Subscribe {
        host: String,
        track: String,
        #[serde(default)]
        priority: i32,
        #[serde(default)]
        standby: bool,
        #[serde(default)]
        quality: Quality,
        /// If absent, an existing subscription keeps its bus, and a new one gets `program`.
        #[serde(default)]
        bus: Option<Bus>,
    },
    Unsubscribe {
        host: String,
        track: String,
    },
    SetLayout {
        host: String,
        layout: Layout,
    },
    /// Adds or replaces a named scene without taking it.
    SetScene {
        name: String,
        scene: Scene,
    },
    RemoveScene {
        name: String,
    },
    TakeScene {
        name: String,
    },
    /// Records that the host shows a scene, as in another host's seat. Its subscriptions and layout stay.
    EnterScene {
        host: String,
    },
    /// Records that the host no longer shows a scene. Its subscriptions and layout stay.
    LeaveScene {
        host: String,
    },
    /// Takes the audio of `host` off all broadcasts, while its subscribers still hear it.
    StartBreak {
        /// If absent, all hosts, including those that are added during the break.
        #[serde(default)]
        host: Option<String>,
    },
    /// Returns audio to the broadcasts, as late as a `clear` would.
    EndBreak {
        /// If absent, all hosts.
        #[serde(default)]
        host: Option<String>,
    },
}
