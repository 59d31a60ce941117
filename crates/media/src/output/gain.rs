//! Applies `gain` edits to audio frames, whose codec and duration stay the same.

use bytes::Bytes;
use opus_rs::{Application, OpusDecoder, OpusEncoder};
use oxideav_aac::adts::AdtsHeader;
use oxideav_aac::ics_body::IcsBody;
use oxideav_aac::ics_info::IcsInfo;
use oxideav_aac::raw_data_block::{Element, IdSynEle, Walker};
use oxideav_aac::scale_factor_data::ScaleFactorEntry;
use oxideav_aac::spectral_data::SpectralData;
use oxideav_core::bits::BitReader;

use crate::codec::Codec;
use crate::codec::audio::{detect_audio_codec, parse_opus_duration_us};

/// One step of AAC's `global_gain` is a factor of 2^(1/4).
const AAC_STEP_DB: f64 = 1.505;
/// The `ms_mask_present` after which each band has a flag.
const MID_SIDE_MASK: u32 = 1;
/// The `extension_type` values of HE-AAC, whose high band does not follow `global_gain`.
const SBR_EXTENSION_TYPES: [u32; 2] = [13, 14];
const OPUS_SAMPLE_RATE: i32 = 48_000;
const OPUS_CHANNEL_COUNT: usize = 2;
const OPUS_BITRATE_BPS: i32 = 256_000;
/// 20 ms.
const OPUS_FRAME_SAMPLES: usize = 960;
const MAX_OPUS_ENCODER_SAMPLES: usize = 3 * OPUS_FRAME_SAMPLES;
const MAX_OPUS_PACKET_BYTES: usize = 8_000;

/// The state of consecutive frames of one track.
#[derive(Default)]
pub(super) struct GainFilter {
    opus: Option<Box<(OpusDecoder, OpusEncoder)>>,
}

impl GainFilter {
    /// Returns `None` if the frame is malformed, HE-AAC, AAC with a CRC, or AAC whose scale factors
    /// cannot fall by `gain_db`.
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
        if sample_count <= MAX_OPUS_ENCODER_SAMPLES {
            return encode_opus(encoder, &samples);
        }
        let chunks = samples.chunks(OPUS_FRAME_SAMPLES * OPUS_CHANNEL_COUNT);
        let packets = chunks.map(|chunk| encode_opus(encoder, chunk));
        join_opus_packets(&packets.collect::<Option<Vec<_>>>()?)
    }
}

fn encode_opus(encoder: &mut OpusEncoder, samples: &[f32]) -> Option<Vec<u8>> {
    let mut output = vec![0; MAX_OPUS_PACKET_BYTES];
    let length = encoder.encode(samples, samples.len() / OPUS_CHANNEL_COUNT, &mut output).ok()?;
    output.truncate(length);
    Some(output)
}

/// Returns `None` unless `packets` have one frame each and equal TOC bytes (RFC 6716, section 3.2.5).
fn join_opus_packets(packets: &[Vec<u8>]) -> Option<Vec<u8>> {
    const CODE_MASK: u8 = 3;
    const VBR_FLAG: u8 = 0x80;
    let toc = *packets.first()?.first().filter(|toc| *toc & CODE_MASK == 0)?;
    let frames = packets.iter().map(|it| it.strip_prefix(&[toc])).collect::<Option<Vec<_>>>()?;
    let mut output = vec![toc | CODE_MASK, VBR_FLAG | frames.len() as u8];
    for frame in &frames[..frames.len() - 1] {
        match frame.len().checked_sub(252) {
            None => output.push(frame.len() as u8),
            Some(excess) => output.extend([252 + (excess % 4) as u8, (excess / 4) as u8]),
        }
    }
    output.extend(frames.concat());
    Some(output)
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
    let (header, header_bytes) =
        AdtsHeader::parse(frame).ok().filter(|it| it.0.protection_absent)?;
    let mut output = frame.to_vec();
    for channel in find_channel_gains(&header, frame.get(header_bytes..)?)? {
        let ChannelGain { position, min_scale_factor, max_scale_factor } = channel;
        if step_count < -min_scale_factor {
            return None;
        }
        let bytes =
            output.get_mut(header_bytes + position as usize / 8..)?.first_chunk_mut::<2>()?;
        let (word, shift) = (u16::from_be_bytes(*bytes), 8 - position % 8);
        let gain = (word >> shift & 0xff).cast_signed();
        let scaled = gain + step_count.min(0xff - max_scale_factor);
        *bytes = (word & !(0xff << shift) | scaled.cast_unsigned() << shift).to_be_bytes();
    }
    Some(output)
}

/// Returns the gain of each channel that is not silent (ISO/IEC 14496-3, section 4.4.2).
fn find_channel_gains(header: &AdtsHeader, blocks: &[u8]) -> Option<Vec<ChannelGain>> {
    let (object_type, rate_index) = (header.audio_object_type(), header.sampling_frequency_index);
    let (mut bits, mut gains, mut block_count) = (BitReader::new(blocks), Vec::new(), 0);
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
    Some(gains)
}
