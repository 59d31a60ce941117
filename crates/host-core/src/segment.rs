//! A run of frames that share one route.
//!
//! Every fragment names its segment, and the segment travels on the same links as the media. A
//! host forwards and delivers by the segment alone, whatever its own manifest version.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::route::Route;
use trackmesh_protocol::time::SessionTimestamp;

use crate::encryption::WrappedKeys;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    pub route: Arc<Route>,
    pub incarnation: Incarnation,
    /// Counts the stream's segments within `incarnation`.
    pub number: u32,
    pub first_frame: u64,
    /// Frames carry their timestamp as a difference from this one.
    pub base_timestamp: SessionTimestamp,
    /// The version of the track's edit log at the start of the segment.
    pub edit_version: u64,
    /// The segment has no frames. It carries the route and `edit_version` while the encoder is silent.
    pub is_idle: bool,
    /// A subscriber that the route adds has been sent its previous rendition up to the frame before
    /// `first_frame`, and no later one.
    pub is_handover: bool,
    /// The members of the route whose broadcast must not play these frames.
    pub monitor_hosts: Vec<HostId>,
    /// By how much the capture of audio may precede its timestamp. `u32::MAX` if that is unknown.
    /// For video with several encoders, the same for the submission of a frame.
    pub input_delay_ms: u32,
    /// By planned node, the one-way delay of its link from the publisher. Empty for video.
    pub publisher_delays_ms: Vec<u8>,
    /// `None` if the segment is idle.
    pub keys: Option<WrappedKeys>,
}
