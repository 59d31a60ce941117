//! Messages between a host and its media stage, the process that decodes and encodes H.264.
//!
//! One process serves one encoder's stream. It answers each [`StageJob`] with one [`StageResult`],
//! in order. On a pipe, each message is in the wire encoding, after its 4-byte big-endian length.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::layout::Region;
use crate::time::SessionTimestamp;

/// Exceeds the encodings of all pictures that one job can release.
pub const MAX_STAGE_MESSAGE_BYTES: usize = 64 << 20;

/// Returns whether a video payload counts as H.264: it starts with a start code and a NAL header.
pub fn is_annex_b(payload: &[u8]) -> bool {
    let zero_count = payload.iter().take_while(|byte| **byte == 0).count();
    zero_count >= 2
        && matches!(payload[zero_count..], [1, header, ..] if (1..=23).contains(&(header & 0x9f)))
}

/// In pixels.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, derive_more::Display,
)]
#[display("{width}x{height}")]
#[serde(deny_unknown_fields)]
pub struct PictureSize {
    pub width: u32,
    pub height: u32,
}

/// One access unit to decode, and what to make of its picture. Jobs are in decode order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StageJob {
    pub timestamp: SessionTimestamp,
    /// Decoding can start here. It is also set at a recovery point, if the stage is not decoding.
    pub is_idr: bool,
    /// The job has no access unit. The pictures up to `timestamp` stop waiting for B-frames.
    pub is_flush: bool,
    #[serde(with = "serde_bytes")]
    pub payload: Vec<u8>,
    /// Rotates the picture clockwise, before the regions apply.
    pub quarter_turns: u8,
    /// The regions to blacken.
    pub masks: Vec<Region>,
    /// The regions whose outside to blacken.
    pub crops: Vec<Region>,
    /// If empty, the picture is decoded only as a reference.
    pub outputs: Vec<StageOutput>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageOutput {
    pub rendition: u8,
    /// The picture is reduced to fit this size, and keeps its aspect ratio.
    pub max_size: Option<PictureSize>,
    /// Then divides the width and the height, to save CPU time.
    pub size_divisor: u32,
    pub bitrate_bps: u64,
    /// Makes the rendition's next picture at or after this timestamp a keyframe. With B-frames,
    /// that can be the picture of another job.
    pub keyframe_from: Option<SessionTimestamp>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StagePicture {
    pub rendition: u8,
    pub timestamp: SessionTimestamp,
    pub keyframe: bool,
    /// Empty if the picture is left out to keep to the bitrate. No later one refers to it.
    #[serde(with = "serde_bytes")]
    pub payload: Vec<u8>,
}

/// The pictures that a job released, in presentation order, or why it failed. After a failure, the
/// pictures of earlier jobs are lost, and each job fails until an IDR picture.
pub type StageResult = Result<Vec<StagePicture>, String>;
