//! Applies `gain` edits to audio frames, whose codec and duration stay the same.

use bytes::Bytes;
use opus_rs::{Application, OpusDecoder, OpusEncoder};
use oxideav_aac::adts::AdtsHeader;
use oxideav_aac::ics_body::IcsBody;
use oxideav_aac::ics_info::IcsInfo;
use oxideav_aac::raw_data_block::{Element, IdSynEle, Walker};
use oxideav_aac::spectral_data::SpectralData;
use oxideav_core::bits::BitReader;

use crate::codec::Codec;
use crate::codec::audio::{detect_audio_codec, parse_opus_duration_us};

/// One step of AAC's `global_gain` is a factor of 2^(1/4).
const AAC_STEP_DB: f64 = 1.505;
/// Is inaudible, and keeps the scale factors, which are coded relative to it, above 0.
const MIN_GLOBAL_GAIN: i16 = 64;
/// The `ms_mask_present` after which each band has a flag.
const MID_SIDE_MASK: u32 = 1;
/// The `extension_type` values of HE-AAC, whose high band does not follow `global_gain`.
const SBR_EXTENSION_TYPES: [u32; 2] = [13, 14];
const OPUS_SAMPLE_RATE: i32 = 48_000;
const OPUS_CHANNEL_COUNT: usize = 2;
const OPUS_BITRATE_BPS: i32 = 256_000;
const MAX_OPUS_PACKET_BYTES: usize = 8_000;

/// The state of consecutive frames of one track.
#[derive(Default)]
pub(super) struct GainFilter {
    opus: Option<Box<(OpusDecoder, OpusEncoder)>>,
}

impl GainFilter {
    /// Returns `None` if the frame is malformed, HE-AAC, or AAC with a CRC.
    pub fn apply_gain(&mut self, payload: &[u8], gain_db: f64) -> Option<Bytes> {
        match detect_audio_codec(payload)? {
            Codec::Opus => self.transcode_opus(payload, 10_f64.powf(gain_db / 20.0) as f32),
            _ => scale_aac(payload, (gain_db / AAC_STEP_DB).round() as i16),
        }
        .map(Bytes::from)
    }

    fn transcode_opus(&mut self, packet: &[u8], factor: f32) -> Option<Vec<u8>> {
        if self.opus.is_none() {
            let decoder = OpusDecoder::new(OPUS_SAMPLE_RATE, OPUS_CHANNEL_COUNT).ok()?;
            let mut encoder = OpusEncoder::new(
                OPUS_SAMPLE_RATE,
                OPUS_CHANNEL_COUNT,
                Application::RestrictedLowDelay,
            )
            .ok()?;
            encoder.bitrate_bps = OPUS_BITRATE_BPS;
            self.opus = Some(Box::new((decoder, encoder)));
        }
        let (decoder, encoder) = self.opus.as_deref_mut()?;
        let sample_count =
            (parse_opus_duration_us(packet)? * i64::from(OPUS_SAMPLE_RATE) / 1_000_000) as usize;
        let mut samples = vec![0.0; sample_count * OPUS_CHANNEL_COUNT];
        decoder.decode(packet, sample_count, &mut samples).ok()?;
        samples.iter_mut().for_each(|sample| *sample = (*sample * factor).clamp(-1.0, 1.0));
        let mut output = vec![0; MAX_OPUS_PACKET_BYTES];
        let length = encoder.encode(&samples, sample_count, &mut output).ok()?;
        output.truncate(length);
        Some(output)
    }
}

fn scale_aac(frame: &[u8], step_count: i16) -> Option<Vec<u8>> {
    let (header, header_bytes) =
        AdtsHeader::parse(frame).ok().filter(|it| it.0.protection_absent)?;
    let mut output = frame.to_vec();
    for position in find_gain_positions(&header, frame.get(header_bytes..)?)? {
        let bytes =
            output.get_mut(header_bytes + position as usize / 8..)?.first_chunk_mut::<2>()?;
        let (word, shift) = (u16::from_be_bytes(*bytes), 8 - position % 8);
        let gain = (word >> shift & 0xff).cast_signed();
        let scaled = gain.saturating_add(step_count).clamp(gain.min(MIN_GLOBAL_GAIN), 0xff);
        *bytes = (word & !(0xff << shift) | scaled.cast_unsigned() << shift).to_be_bytes();
    }
    Some(output)
}

/// Returns the bit position of each channel's `global_gain` (ISO/IEC 14496-3, section 4.4.2).
fn find_gain_positions(header: &AdtsHeader, blocks: &[u8]) -> Option<Vec<u64>> {
    let (object_type, rate_index) = (header.audio_object_type(), header.sampling_frequency_index);
    let (mut bits, mut positions, mut block_count) = (BitReader::new(blocks), Vec::new(), 0);
    while block_count < header.number_of_raw_data_blocks_in_frame {
        let is_pair = match Walker::new(&mut bits).next_element_keep_fill().ok()?? {
            Element::ChannelElement { kind: IdSynEle::Cce, .. } => return None,
            Element::ChannelElement { kind, .. } => kind == IdSynEle::Cpe,
            Element::Fill { payload_bytes: length @ 1.. } => {
                bits.read_u32(4).ok().filter(|it| !SBR_EXTENSION_TYPES.contains(it))?;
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
            positions.push(bits.bit_position());
            let body = match &common_info {
                Some(info) => IcsBody::parse_with_ics_info(&mut bits, info, object_type, false),
                None => IcsBody::parse(&mut bits, object_type, rate_index, false),
            };
            let body = body.ok()?;
            let info = common_info.as_ref().or(body.ics_info.as_ref())?;
            SpectralData::parse(&mut bits, info, &body.section_data, rate_index).ok()?;
        }
    }
    Some(positions)
}
