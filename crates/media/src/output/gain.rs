//! Applies `gain` edits to audio frames, whose codec and duration stay the same.

use bytes::Bytes;
use oxideav_aac::adts::AdtsHeader;
use oxideav_aac::ics_body::IcsBody;
use oxideav_aac::ics_info::IcsInfo;
use oxideav_aac::raw_data_block::{Element, IdSynEle, Walker};
use oxideav_aac::scale_factor_data::ScaleFactorEntry;
use oxideav_aac::spectral_data::SpectralData;
use oxideav_core::bits::BitReader;
use trackmesh_protocol::panic_guard::catch_panic;

use super::opus::{OpusDecoder, OpusEncoder};
use crate::codec::Codec;
use crate::codec::aac::remove_checksum;
use crate::codec::audio::detect_audio_codec;

/// One step of AAC's `global_gain` is a factor of 2^(1/4).
const AAC_STEP_DB: f64 = 1.505;
/// The `ms_mask_present` after which each band has a flag.
const MID_SIDE_MASK: u32 = 1;
/// The `extension_type` values of HE-AAC, whose high band does not follow `global_gain`.
const SBR_EXTENSION_TYPES: [u32; 2] = [13, 14];

/// The state of consecutive frames of one track.
#[derive(Default)]
pub(super) struct GainFilter {
    opus: Option<(OpusDecoder, OpusEncoder)>,
}

impl GainFilter {
    /// Returns `None` if the frame is malformed, or AAC whose scale factors cannot fall by `gain_db`.
    /// AAC loses its CRC, and HE-AAC its high band. After `None`, which also stands for a library's
    /// panic, discard the filter.
    pub fn apply_gain(&mut self, payload: &[u8], gain_db: f64) -> Option<Bytes> {
        let codec = detect_audio_codec(payload)?;
        let scaled = catch_panic(|| match codec {
            Codec::Opus => self.transcode_opus(payload, 10_f64.powf(gain_db / 20.0) as f32),
            _ => scale_aac(payload, (gain_db / AAC_STEP_DB).round() as i16),
        });
        scaled.ok()?.map(Bytes::from)
    }

    fn transcode_opus(&mut self, packet: &[u8], factor: f32) -> Option<Vec<u8>> {
        if self.opus.is_none() {
            self.opus = OpusDecoder::new().zip(OpusEncoder::new());
        }
        let (decoder, encoder) = self.opus.as_mut()?;
        let mut samples = decoder.decode_packet(packet)?;
        samples.as_flattened_mut().iter_mut().for_each(|sample| *sample *= factor);
        encoder.encode_packet(&samples)
    }
}

/// A channel's `global_gain`, and the range of it and the scale factors that are coded relative to it.
struct ChannelGain {
    /// In bits.
    position: u64,
    min_scale_factor: i16,
    max_scale_factor: i16,
}

impl ChannelGain {
    /// Returns `None` if a scale factor is outside 0 to 255.
    fn new(position: u64, body: &IcsBody) -> Option<Self> {
        let [mut scale_factor, mut min, mut max] = [body.global_gain; 3];
        for entry in body.scale_factor_data.entries.iter().flatten() {
            if let ScaleFactorEntry::Dpcm(difference) = entry {
                scale_factor = scale_factor.checked_add_signed(*difference)?;
                (min, max) = (min.min(scale_factor), max.max(scale_factor));
            }
        }
        Some(Self { position, min_scale_factor: min.into(), max_scale_factor: max.into() })
    }
}

fn scale_aac(frame: &[u8], step_count: i16) -> Option<Vec<u8>> {
    let mut output = Vec::from(remove_checksum(frame)?);
    let (header, header_bytes) = AdtsHeader::parse(&output).ok()?;
    let blocks = output.get_mut(header_bytes..)?;
    let (gains, extension_positions) = find_gain_fields(&header, blocks)?;
    for position in extension_positions.into_iter().filter(|_| step_count != 0) {
        // The type `EXT_FILL` makes a decoder skip the data.
        update_byte(blocks, position, |byte| byte & 0x0f)?;
    }
    for channel in gains {
        let ChannelGain { position, min_scale_factor, max_scale_factor } = channel;
        if step_count < -min_scale_factor {
            return None;
        }
        let change = step_count.min(0xff - max_scale_factor);
        update_byte(blocks, position, |gain| (i16::from(gain) + change) as u8)?;
    }
    Some(output)
}

/// Replaces the 8 bits from the bit at `position` on.
fn update_byte(blocks: &mut [u8], position: u64, update: impl Fn(u8) -> u8) -> Option<()> {
    let bytes = blocks.get_mut(position as usize / 8..)?.first_chunk_mut::<2>()?;
    let (word, shift) = (u16::from_be_bytes(*bytes), 8 - position % 8);
    let value = u16::from(update((word >> shift) as u8));
    *bytes = (word & !(0xff << shift) | value << shift).to_be_bytes();
    Some(())
}

/// Returns the gain of each channel that is not silent, and the bit position of each `extension_type`
/// of HE-AAC (ISO/IEC 14496-3, section 4.4.2).
fn find_gain_fields(header: &AdtsHeader, blocks: &[u8]) -> Option<(Vec<ChannelGain>, Vec<u64>)> {
    let mut extension_positions = Vec::new();
    let (object_type, rate_index) = (header.audio_object_type(), header.sampling_frequency_index);
    let (mut bits, mut gains, mut block_count) = (BitReader::new(blocks), Vec::new(), 0);
    while block_count < header.number_of_raw_data_blocks_in_frame {
        let is_pair = match Walker::new(&mut bits).next_element_keep_fill().ok()?? {
            Element::ChannelElement { kind: IdSynEle::Cce, .. } => return None,
            Element::ChannelElement { kind, .. } => kind == IdSynEle::Cpe,
            Element::Fill { payload_bytes: length @ 1.. } => {
                let position = bits.bit_position();
                if SBR_EXTENSION_TYPES.contains(&bits.read_u32(4).ok()?) {
                    extension_positions.push(position);
                }
                bits.skip(8 * length - 4).ok()?;
                continue;
            }
            element => {
                block_count += u8::from(matches!(element, Element::End));
                continue;
            }
        };
        let mut common_info = None;
        if is_pair && bits.read_bit().ok()? {
            let info = IcsInfo::parse(&mut bits, object_type, rate_index, true).ok()?;
            if bits.read_u32(2).ok()? == MID_SIDE_MASK {
                bits.skip(u32::from(info.num_window_groups) * u32::from(info.max_sfb)).ok()?;
            }
            common_info = Some(info);
        }
        for _ in 0..=u8::from(is_pair) {
            let position = bits.bit_position();
            let body = match &common_info {
                Some(info) => IcsBody::parse_with_ics_info(&mut bits, info, object_type, false),
                None => IcsBody::parse(&mut bits, object_type, rate_index, false),
            };
            let body = body.ok()?;
            if body.scale_factor_data.entries.iter().any(|group| !group.is_empty()) {
                gains.push(ChannelGain::new(position, &body)?);
            }
            let info = common_info.as_ref().or(body.ics_info.as_ref())?;
            SpectralData::parse(&mut bits, info, &body.section_data, rate_index).ok()?;
        }
    }
    Some((gains, extension_positions))
}
