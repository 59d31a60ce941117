//! Decodes an encoder's output to find newly hidden pixels that a predicted picture has kept.
//!
//! At a coarse quantizer, the difference between dark content and black is not encoded.

use anyhow::Context;

use crate::decoder::Decoder;
use crate::picture::{NEUTRAL_CHROMA, Picture, SUBSAMPLING};

/// A sample that is closer to black shows nothing.
const MIN_VISIBLE_DIFFERENCE: u8 = 8;
/// A sample that has changed by more was not copied from the previous picture.
const MAX_KEPT_DIFFERENCE: u8 = 4;
/// Fewer kept samples of one plane are noise at the edge of a mask.
const MIN_KEPT_COUNT: usize = 16;

pub struct MaskVerifier {
    decoder: Decoder,
    min_kept_count: usize,
    /// The previous picture, as the encoder got it and as it was decoded.
    previous: Option<[[Vec<u8>; 3]; 2]>,
}

impl MaskVerifier {
    /// The first picture must be a keyframe. A picture reduced by `size_divisor` shows more in each sample.
    pub fn new(size_divisor: u32) -> anyhow::Result<Self> {
        let min_kept_count = MIN_KEPT_COUNT.div_ceil(size_divisor.pow(2) as usize);
        Ok(Self { decoder: Decoder::new()?, min_kept_count, previous: None })
    }

    /// Records `payload`, which encodes `input`. Returns whether it still shows the previous picture
    /// in samples that have turned black.
    pub fn record_picture(
        &mut self,
        input: &Picture,
        payload: &[u8],
        black_luma: u8,
    ) -> anyhow::Result<bool> {
        let decoded = self.decoder.decode_picture(payload)?.context("the output has no picture")?;
        let output = Picture::copy_from(&decoded).planes;
        let has_kept_samples = self.previous.as_ref().is_some_and(|[previous_input, previous_output]| {
            (0..output.len()).any(|plane| {
                let black = if plane == 0 { black_luma } else { NEUTRAL_CHROMA };
                let is_visible = |sample: u8| {
                    sample.abs_diff(black) >= MIN_VISIBLE_DIFFERENCE && (plane > 0 || sample > black)
                };
                let factor = SUBSAMPLING[plane] as usize;
                let width = input.size.width as usize / factor;
                let inputs = input.planes[plane].iter().zip(&previous_input[plane]);
                let samples = inputs.zip(output[plane].iter().zip(&previous_output[plane]));
                let kept = samples.enumerate().filter(|(index, ((now, before), (shown, kept)))| {
                    **now == black
                        && is_visible(**before)
                        && is_visible(**shown)
                        && shown.abs_diff(**kept) <= MAX_KEPT_DIFFERENCE
                        // Gray has the chroma of black.
                        && input.planes[0][(index / width * width * factor + index % width) * factor]
                            == black_luma
                });
                kept.count() >= self.min_kept_count
            })
        });
        self.previous = Some([input.planes.clone(), output]);
        Ok(has_kept_samples)
    }
}
