//! Decodes what one subscriber gets of a test pattern, and compares it with the source.

use openh264::decoder::{DecodedYUV, Decoder, DecoderConfig};
use openh264::formats::YUVSource;
use trackmesh_checker::{Picture, PictureSize};
use trackmesh_protocol::edit::EditOperation;
use trackmesh_protocol::frame::FrameMetadata;
use trackmesh_protocol::layout::Region;

use super::{BAR_EMPTY_LUMA, BAR_FILLED_LUMA, BAR_ROWS, Clip};

/// Black is 16.
const MAX_HIDDEN_LUMA: u8 = 48;
/// Scaling and deblocking blur the edge of a hidden region over this many pixels.
const EDGE_PIXELS: f64 = 3.0;
/// Of the bar's length, as a share of the width.
const MAX_PROGRESS_ERROR: f32 = 0.1;

#[derive(Default)]
pub struct PictureInspector {
    /// The decoder, and the number of its latest frame.
    decoder: Option<(Decoder, u32)>,
}

impl PictureInspector {
    /// Returns `None` if `payload` is corrupt or shows another picture than the one with `clip_index`.
    /// `frame` is its number in the track.
    pub fn inspect_frame(
        &mut self,
        clip: &Clip,
        (frame, clip_index): (u32, usize),
        metadata: &FrameMetadata,
        payload: &[u8],
    ) -> Option<Picture> {
        let previous = self.decoder.take().filter(|_| !metadata.gap && !metadata.keyframe);
        let source = Picture {
            frame,
            reference_distance: (clip_index > 0).into(),
            size: clip.size,
            is_transcoded: false,
            hidden_region_count: 0,
        };
        if payload == clip.frames[clip_index] {
            return Some(source);
        }
        let (mut decoder, reference_frame) = match previous {
            Some(previous) => previous,
            None if metadata.keyframe => (create_decoder()?, frame),
            // No reader can decode it, so it shows nothing.
            None => {
                let (reference_distance, hidden_region_count) =
                    (u16::MAX, metadata.edits.len() as u8);
                return Some(Picture {
                    reference_distance,
                    is_transcoded: true,
                    hidden_region_count,
                    ..source
                });
            }
        };
        let decoded = decoder.decode(payload).ok()??;
        let progress_error =
            measure_progress(&decoded) - clip_index as f32 / clip.frames.len() as f32;
        if metadata.edits.is_empty() && progress_error.abs() > MAX_PROGRESS_ERROR {
            return None;
        }
        let (width, height) = decoded.dimensions();
        let applied_edits =
            metadata.edits.iter().filter(|edit| is_applied(&decoded, edit.operation));
        let picture = Picture {
            frame,
            reference_distance: frame.wrapping_sub(reference_frame).try_into().unwrap_or(u16::MAX),
            size: PictureSize { width: width as u16, height: height as u16 },
            is_transcoded: true,
            hidden_region_count: applied_edits.count() as u8,
        };
        self.decoder = Some((decoder, frame));
        Some(picture)
    }
}

fn create_decoder() -> Option<Decoder> {
    Decoder::with_api_config(trackmesh_stage::load_library().ok()?, DecoderConfig::new()).ok()
}

fn get_luma_row<'a>(picture: &'a DecodedYUV, y: usize) -> &'a [u8] {
    &picture.y()[y * picture.strides().0..][..picture.dimensions().0]
}

/// Returns the filled share of the bar. A black area makes it less.
fn measure_progress(picture: &DecodedYUV) -> f32 {
    let y = picture.dimensions().1 as f32 * BAR_ROWS.start.midpoint(BAR_ROWS.end);
    let row = get_luma_row(picture, y as usize);
    let mean = row.iter().map(|luma| f32::from(*luma)).sum::<f32>() / row.len() as f32;
    (mean - f32::from(BAR_EMPTY_LUMA)) / f32::from(BAR_FILLED_LUMA - BAR_EMPTY_LUMA)
}

/// Returns whether all that `operation` hides is black.
fn is_applied(picture: &DecodedYUV, operation: EditOperation) -> bool {
    let (width, height) = picture.dimensions();
    let contains = |region: Region, margin: f64, x: usize, y: usize| {
        let is_within = |index: usize, start: f64, share: f64, length: usize| {
            let bounds = start * length as f64 - margin..(start + share) * length as f64 + margin;
            bounds.contains(&(index as f64))
        };
        is_within(x, region.x, region.width, width) && is_within(y, region.y, region.height, height)
    };
    let is_hidden = |x, y| match operation {
        EditOperation::Mask(region) => contains(region, -EDGE_PIXELS, x, y),
        EditOperation::Crop(region) => !contains(region, EDGE_PIXELS, x, y),
        _ => true,
    };
    (0..height).all(|y| {
        let mut row = get_luma_row(picture, y).iter().enumerate();
        row.all(|(x, luma)| *luma <= MAX_HIDDEN_LUMA || !is_hidden(x, y))
    })
}
