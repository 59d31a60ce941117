//! An AAC-LC encoder (ISO/IEC 14496-3, section 4.6) that spends bitrate instead of modelling
//! hearing: long windows only, and one step size for all bands.

use std::sync::Arc;

use bytes::Bytes;
use oxideav_aac::adts::AdtsHeader;
use oxideav_aac::spectrum_huffman::hcod11_encode;
use oxideav_aac::swb_offset::long_window_offsets;
use rustdct::DctPlanner;
use rustdct::mdct::{Mdct, window_fn};

use crate::codec::aac::{BitField, build_frame_with_layout};

pub(super) const BLOCK_SAMPLES: usize = 1024;
/// 225 kbps at 48 kHz. A decoder's buffer holds 6144 bits for each channel.
const MAX_CHANNEL_BITS: u32 = 4800;
/// The range of 16-bit samples, times the factor of AAC's forward transform.
const COEFFICIENT_SCALE: f32 = 2.0 * 32_768.0;
/// The `global_gain` whose step size is 1.
const UNIT_GAIN: f32 = 100.0;
const ROUNDING_OFFSET: f32 = 0.4054;
const MAX_MAGNITUDE: u32 = 8191;
/// 7,350 Hz has the bands of 8 kHz.
const MAX_TABLE_INDEX: u8 = 11;
const ESCAPE_CODEBOOK: u32 = 11;
/// The least magnitude that has an escape sequence.
const ESCAPE_MAGNITUDE: u32 = 16;
const SECTION_LENGTH_ESCAPE: u32 = 31;

pub(super) struct AacEncoder {
    /// A frame with the output's sample rate and channels.
    template: Bytes,
    band_count: u32,
    transform: Arc<dyn Mdct<f32>>,
    previous_block: Vec<[f32; 2]>,
}

impl AacEncoder {
    pub fn new(template: Bytes) -> Option<Self> {
        let (header, _) = AdtsHeader::parse(&template).ok()?;
        let band_count = long_window_offsets(header.sampling_frequency_index.min(MAX_TABLE_INDEX))
            .ok()?
            .len() as u32
            - 1;
        // AAC's sine window is that of MP3.
        let transform = DctPlanner::new().plan_mdct(BLOCK_SAMPLES, window_fn::mp3);
        Some(Self {
            template,
            band_count,
            transform,
            previous_block: vec![[0.0; 2]; BLOCK_SAMPLES],
        })
    }

    /// Takes `BLOCK_SAMPLES` stereo samples. The frame decodes to those of the previous call.
    pub fn encode_block(&mut self, block: &[[f32; 2]]) -> Option<Bytes> {
        let previous_block = std::mem::replace(&mut self.previous_block, block.to_vec());
        build_frame_with_layout(&self.template, |[left_weight, right_weight]| {
            let mix_sample = |[left, right]: &[f32; 2]| {
                (left * left_weight + right * right_weight) * COEFFICIENT_SCALE
            };
            let [first, second] =
                [&previous_block, block].map(|half| Vec::from_iter(half.iter().map(mix_sample)));
            let mut spectrum = vec![0.0; BLOCK_SAMPLES];
            let mut scratch = vec![0.0; self.transform.get_scratch_len()];
            self.transform.process_mdct_with_scratch(&first, &second, &mut spectrum, &mut scratch);
            spectrum.iter_mut().for_each(|value| *value = value.abs().powf(0.75).copysign(*value));
            let gains = Vec::from_iter(0..=u8::MAX);
            let index = gains.partition_point(|it| self.write_channel(&spectrum, *it).is_none());
            self.write_channel(&spectrum, *gains.get(index)?)
        })
    }

    /// Returns `None` if `global_gain` is too low for the values of `spectrum` or for the bitrate.
    fn write_channel(&self, spectrum: &[f32], global_gain: u8) -> Option<Vec<BitField>> {
        // `ics_info` for a long sine window without prediction, and one section.
        let mut fields =
            vec![(8, global_gain.into()), (11, self.band_count << 1), (4, ESCAPE_CODEBOOK)];
        let escape_count = (self.band_count / SECTION_LENGTH_ESCAPE) as usize;
        fields.extend(std::iter::repeat_n((5, SECTION_LENGTH_ESCAPE), escape_count));
        fields.push((5, self.band_count % SECTION_LENGTH_ESCAPE));
        // Each scale factor equals `global_gain`. There are no pulses, no TNS and no gain control.
        fields.extend(std::iter::repeat_n((1, 0), self.band_count as usize + 3));
        let factor = ((UNIT_GAIN - f32::from(global_gain)) * 3.0 / 16.0).exp2();
        for pair in spectrum.as_chunks::<2>().0 {
            let magnitudes = pair.map(|value| (value.abs() * factor + ROUNDING_OFFSET) as u32);
            if magnitudes.iter().any(|magnitude| *magnitude > MAX_MAGNITUDE) {
                return None;
            }
            let [first, second] = magnitudes.map(|magnitude| magnitude.min(ESCAPE_MAGNITUDE));
            let (bit_count, code) = hcod11_encode(first * (ESCAPE_MAGNITUDE + 1) + second).ok()?;
            fields.push((bit_count.into(), code.into()));
            let nonzero = pair.iter().zip(magnitudes).filter(|(_, magnitude)| *magnitude > 0);
            fields.extend(nonzero.map(|(value, _)| (1, u32::from(*value < 0.0))));
            for magnitude in magnitudes.into_iter().filter(|it| *it >= ESCAPE_MAGNITUDE) {
                let exponent = magnitude.ilog2();
                let prefix_bits = exponent - ESCAPE_MAGNITUDE.ilog2() + 1;
                fields.push((prefix_bits, (1 << prefix_bits) - 2));
                fields.push((exponent, magnitude - (1 << exponent)));
            }
        }
        (fields.iter().map(|(bit_count, _)| bit_count).sum::<u32>() <= MAX_CHANNEL_BITS)
            .then_some(fields)
    }
}
