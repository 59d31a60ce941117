//! A run of frames that share one route.
//!
//! Every fragment names its segment, and the segment travels on the same links as the media. A
//! host forwards and delivers by the segment alone, whatever its own manifest version.

use std::sync::Arc;

use bytes::Bytes;
use lz4_flex::block::{compress_with_dict, decompress_with_dict};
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

/// The message of a segment, compressed with that of its predecessor as the dictionary.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentDelta {
    pub incarnation: Incarnation,
    pub number: u32,
    pub message_bytes: u16,
    /// An LZ4 block.
    #[serde(with = "serde_bytes")]
    pub block: Vec<u8>,
}

impl SegmentDelta {
    /// `message` encodes `segment`. Returns `None` unless the delta has at most half its size, because
    /// a receiver that lacks the predecessor loses a round trip.
    pub fn compress_message(segment: &Segment, message: &[u8], predecessor: &[u8]) -> Option<Self> {
        let Segment { incarnation, number, .. } = *segment;
        let block = compress_with_dict(message, predecessor);
        let message_bytes = message.len().try_into().ok()?;
        (block.len() <= message.len() / 2).then_some(Self {
            incarnation,
            number,
            message_bytes,
            block,
        })
    }

    /// The result is not authenticated.
    pub fn decompress_message(&self, predecessor: &[u8]) -> Option<Bytes> {
        let message = decompress_with_dict(&self.block, self.message_bytes.into(), predecessor);
        message.ok().map(Bytes::from)
    }
}
