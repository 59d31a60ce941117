//! Opus at 48 kHz in stereo.

use opus_rs::Application;

use crate::codec::audio::parse_opus_duration_us;

pub(super) const SAMPLE_RATE: u32 = 48_000;
/// 20 ms.
pub(super) const FRAME_SAMPLES: usize = 960;
const CHANNEL_COUNT: usize = 2;
const BITRATE_BPS: i32 = 256_000;
const MAX_ENCODER_SAMPLES: usize = 3 * FRAME_SAMPLES;
const MAX_PACKET_BYTES: usize = 8_000;

pub(crate) struct OpusDecoder(Box<opus_rs::OpusDecoder>);

impl OpusDecoder {
    pub fn new() -> Option<Self> {
        opus_rs::OpusDecoder::new(SAMPLE_RATE.cast_signed(), CHANNEL_COUNT)
            .ok()
            .map(Box::new)
            .map(Self)
    }

    pub fn decode_packet(&mut self, packet: &[u8]) -> Option<Vec<[f32; 2]>> {
        let sample_count = parse_opus_duration_us(packet)? * i64::from(SAMPLE_RATE) / 1_000_000;
        let mut samples = vec![[0.0; CHANNEL_COUNT]; sample_count as usize];
        self.0.decode(packet, samples.len(), samples.as_flattened_mut()).ok()?;
        Some(samples)
    }
}

pub(super) struct OpusEncoder(Box<opus_rs::OpusEncoder>);

impl OpusEncoder {
    pub fn new() -> Option<Self> {
        let application = Application::RestrictedLowDelay;
        let mut encoder =
            opus_rs::OpusEncoder::new(SAMPLE_RATE.cast_signed(), CHANNEL_COUNT, application)
                .ok()?;
        encoder.bitrate_bps = BITRATE_BPS;
        Some(Self(Box::new(encoder)))
    }

    /// `samples` must have the duration of a packet. They are clipped.
    pub fn encode_packet(&mut self, samples: &[[f32; 2]]) -> Option<Vec<u8>> {
        if samples.len() > MAX_ENCODER_SAMPLES {
            let packets = samples.chunks(FRAME_SAMPLES).map(|chunk| self.encode_packet(chunk));
            return join_packets(&packets.collect::<Option<Vec<_>>>()?);
        }
        let clip_sample =
            |sample: &f32| if sample.is_nan() { 0.0 } else { sample.clamp(-1.0, 1.0) };
        let input = Vec::from_iter(samples.as_flattened().iter().map(clip_sample));
        let mut output = vec![0; MAX_PACKET_BYTES];
        let length = self.0.encode(&input, samples.len(), &mut output).ok()?;
        output.truncate(length);
        Some(output)
    }
}

/// Returns `None` unless `packets` have one frame each and equal TOC bytes (RFC 6716, section 3.2.5).
fn join_packets(packets: &[Vec<u8>]) -> Option<Vec<u8>> {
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
