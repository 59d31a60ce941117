//! Messages between a host and its media stage, the process that decodes and encodes H.264.
//!
//! One process serves one encoder's stream. It answers each [`StageJob`] with one [`StageResult`],
//! in order. The host may send the next job before that. On a pipe, each message is in the wire
//! encoding, after its 4-byte big-endian length.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::layout::Region;
use crate::manifest::Rendition;
use crate::time::SessionTimestamp;

/// Exceeds the encodings of all pictures that one job can release.
pub const MAX_STAGE_MESSAGE_BYTES: usize = 64 << 20;
/// The least width and height that the encoder accepts.
const MIN_SIDE_PIXELS: u32 = 16;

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
    /// `None` keeps the source's size.
    pub max_size: Option<SizeLimit>,
    /// Then divides the width and the height, to save CPU time.
    pub size_divisor: u32,
    pub bitrate_bps: u64,
    /// The share of `bitrate_bps` that the uplink carries now. A change needs no keyframe.
    pub bitrate_percent: u8,
    /// Makes the rendition's next picture at or after this timestamp a keyframe. With B-frames,
    /// that can be the picture of another job.
    pub keyframe_from: Option<SessionTimestamp>,
}

impl StageOutput {
    pub fn compute_current_bitrate_bps(&self) -> u64 {
        self.bitrate_bps.saturating_mul(self.bitrate_percent.into()) / 100
    }

    /// Returns the size at which a picture of `source_size` is encoded: never enlarged, and even.
    pub fn compute_size(&self, source_size: PictureSize) -> PictureSize {
        let divide = |limit: u32, pixels: u32| f64::from(limit) / f64::from(pixels);
        let PictureSize { width, height } = source_size;
        let factor = match self.max_size {
            None => 1.0,
            Some(SizeLimit::Sides(limit)) => {
                divide(limit.width, width).min(divide(limit.height, height))
            }
            Some(SizeLimit::Area(limit)) => {
                (divide(limit.width, width) * divide(limit.height, height)).sqrt()
            }
        };
        let factor = factor.min(1.0) / f64::from(self.size_divisor.max(1));
        let [width, height] = [width, height]
            .map(|pixels| ((f64::from(pixels) * factor).round() as u32 & !1).max(MIN_SIDE_PIXELS));
        PictureSize { width, height }
    }
}

/// A picture that exceeds the limit is reduced, and keeps its aspect ratio.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SizeLimit {
    /// Limits the width and the height.
    Sides(PictureSize),
    /// Limits the pixel count, so that 640x360 also allows 360x640.
    Area(PictureSize),
}

impl From<&Rendition> for SizeLimit {
    fn from(rendition: &Rendition) -> Self {
        rendition.size.map_or_else(|| Self::Area(rendition.get_max_size()), Self::Sides)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StagePicture {
    pub rendition: u8,
    pub timestamp: SessionTimestamp,
    pub keyframe: bool,
    /// Empty if the picture is left out to keep to the bitrate. No later one refers to it, and a
    /// keyframe that was due takes the place of the next one.
    #[serde(with = "serde_bytes")]
    pub payload: Vec<u8>,
}

/// The pictures that a job released, in presentation order, or why it failed. After a failure, the
/// pictures of earlier jobs are lost, and the host continues at an IDR picture.
pub type StageResult = Result<Vec<StagePicture>, String>;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_declared_size_limits_the_sides() {
        let declared_size = Some(PictureSize { width: 640, height: 360 });
        for (size, (width, height), expected) in [
            (None, (1920, 1080), "640x360"),
            (None, (1080, 1920), "360x640"),
            (None, (1440, 1080), "554x416"),
            (None, (320, 240), "320x240"),
            (declared_size, (1080, 1920), "202x360"),
        ] {
            let rendition = Rendition { name: "low".to_owned(), bitrate_bps: 800_000, size };
            let output = StageOutput {
                rendition: 1,
                max_size: Some(SizeLimit::from(&rendition)),
                size_divisor: 1,
                bitrate_bps: rendition.bitrate_bps,
                bitrate_percent: 100,
                keyframe_from: None,
            };
            assert_eq!(output.compute_size(PictureSize { width, height }).to_string(), expected);
        }
    }
}
