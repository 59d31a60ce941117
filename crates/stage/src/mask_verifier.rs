//! Decodes an encoder's output to find newly hidden pixels that a predicted picture has kept.
//!
//! At a coarse quantizer, the difference between dark content and black is not encoded.

use anyhow::Context;

use crate::decoder::Decoder;
use crate::picture::Picture;

/// A sample that is closer to black shows nothing.
const MIN_VISIBLE_LUMA: u8 = 8;
/// A sample that has changed by more was not copied from the previous picture.
const MAX_KEPT_DIFFERENCE: u8 = 4;
/// Fewer kept samples are noise at the edge of a mask.
const MIN_KEPT_COUNT: usize = 16;

pub struct MaskVerifier {
    decoder: Decoder,
    /// The luma of the previous picture, as the encoder got it and as it was decoded.
    previous: Option<(Vec<u8>, Vec<u8>)>,
}

impl MaskVerifier {
    /// The first picture must be a keyframe.
    pub fn new() -> anyhow::Result<Self> {
        Ok(Self { decoder: Decoder::new()?, previous: None })
    }

    /// Records `payload`, which encodes `input`. Returns whether it still shows the previous picture
    /// in samples that have turned to `black_luma`.
    pub fn record_picture(
        &mut self,
        input: &Picture,
        payload: &[u8],
        black_luma: u8,
    ) -> anyhow::Result<bool> {
        let decoded = self.decoder.decode_picture(payload)?.context("the output has no picture")?;
        let [output, ..] = Picture::copy_from(&decoded).planes;
        let input = input.planes[0].clone();
        let kept_count = self.previous.as_ref().map_or(0, |(previous_input, previous_output)| {
            let samples = input.iter().zip(previous_input).zip(output.iter().zip(previous_output));
            let kept = samples.filter(|((input, previous_input), (output, previous_output))| {
                **input == black_luma
                    && **previous_input >= black_luma + MIN_VISIBLE_LUMA
                    && **output >= black_luma + MIN_VISIBLE_LUMA
                    && output.abs_diff(**previous_output) <= MAX_KEPT_DIFFERENCE
            });
            kept.count()
        });
        self.previous = Some((input, output));
        Ok(kept_count >= MIN_KEPT_COUNT)
    }
}
