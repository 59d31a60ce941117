//! Converts audio to the format with which an output started, because ffmpeg cannot copy a stream
//! whose codec, sample rate or channels change.

use bytes::Bytes;
use oxideav_aac::adts::AdtsHeader;
use rubato::audioadapter_buffers::direct::InterleavedSlice;
use rubato::{Fft, FixedSync, Resampler};
use symphonia_codec_aac::AacDecoder;
use symphonia_core::codecs::audio::well_known::CODEC_ID_AAC;
use symphonia_core::codecs::audio::{AudioCodecParameters, AudioDecoder, AudioDecoderOptions};
use symphonia_core::packet::Packet;
use trackmesh_protocol::panic_guard::catch_panic;

use super::aac_encoder::{self, AacEncoder};
use super::opus::{self, OpusDecoder, OpusEncoder};
use crate::codec::Codec;
use crate::codec::audio::detect_audio_codec;

const LOW_COMPLEXITY_OBJECT_TYPE: u8 = 2;
/// A frame that is further from the end of its predecessor starts a new conversion.
const MAX_TIME_ERROR_US: i64 = 60_000;
const RESAMPLER_CHUNK_SAMPLES: usize = 256;

/// What a decoder must know before the first frame.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum AudioFormat {
    Opus,
    Aac { object_type: u8, rate_index: u8, sample_rate: u32, channel_configuration: u8 },
}

impl AudioFormat {
    pub fn parse(frame: &[u8]) -> Option<Self> {
        if detect_audio_codec(frame)? == Codec::Opus {
            return Some(Self::Opus);
        }
        let (header, _) = AdtsHeader::parse(frame).ok()?;
        Some(Self::Aac {
            object_type: header.audio_object_type(),
            rate_index: header.sampling_frequency_index,
            sample_rate: header.sample_rate(),
            channel_configuration: header.channel_configuration,
        })
    }

    pub fn is_decodable(self) -> bool {
        matches!(
            self,
            Self::Opus
                | Self::Aac {
                    object_type: LOW_COMPLEXITY_OBJECT_TYPE,
                    channel_configuration: 1 | 2,
                    ..
                }
        )
    }

    fn get_sample_rate(self) -> u32 {
        match self {
            Self::Opus => opus::SAMPLE_RATE,
            Self::Aac { sample_rate, .. } => sample_rate,
        }
    }

    fn compute_duration_us(self, sample_count: usize) -> i64 {
        sample_count as i64 * 1_000_000 / i64::from(self.get_sample_rate())
    }
}

pub(crate) enum Decoder {
    Opus(OpusDecoder),
    Aac(Box<AacDecoder>),
}

impl Decoder {
    pub fn new(format: AudioFormat) -> Option<Self> {
        let AudioFormat::Aac { object_type, rate_index, channel_configuration, .. } = format else {
            return OpusDecoder::new().map(Self::Opus);
        };
        let audio_specific_config =
            [object_type << 3 | rate_index >> 1, rate_index << 7 | channel_configuration << 3];
        let mut parameters = AudioCodecParameters::new();
        parameters.for_codec(CODEC_ID_AAC).with_extra_data(audio_specific_config.into());
        let decoder =
            catch_panic(|| AacDecoder::try_new(&parameters, &AudioDecoderOptions::default()));
        Some(Self::Aac(Box::new(decoder.ok()?.ok()?)))
    }

    pub fn decode_frame(&mut self, frame: &[u8]) -> Option<Vec<[f32; 2]>> {
        let decoder = match self {
            Self::Opus(decoder) => return decoder.decode_packet(frame),
            Self::Aac(decoder) => decoder,
        };
        let (_, header_bytes) = AdtsHeader::parse(frame).ok()?;
        let packet = Packet::new(0, 0.into(), 0_u32.into(), frame.get(header_bytes..)?);
        let mut planes = Vec::<Vec<f32>>::new();
        decoder.decode(&packet).ok()?.copy_to_vecs_planar(&mut planes);
        let pairs = planes.first()?.iter().zip(planes.last()?);
        Some(pairs.map(|(left, right)| [*left, *right]).collect())
    }
}

enum Encoder {
    Opus(OpusEncoder),
    Aac(AacEncoder),
}

/// The state of consecutive frames of one track.
pub(super) struct AudioConverter {
    source: AudioFormat,
    target: AudioFormat,
    decoder: Decoder,
    resampler: Option<Fft<f32>>,
    encoder: Encoder,
    /// The samples that wait for the resampler, and those that wait for the encoder.
    source_samples: Vec<[f32; 2]>,
    target_samples: Vec<[f32; 2]>,
    /// The end of the latest frame.
    end_us: i64,
}

impl AudioConverter {
    /// `template` is a frame in the format of the output.
    pub fn new(source: AudioFormat, template: &Bytes) -> Option<Self> {
        let target = AudioFormat::parse(template)?;
        let [source_rate, target_rate] = [source, target].map(|it| it.get_sample_rate() as usize);
        let mut resampler = None;
        if source_rate != target_rate {
            let fixed = FixedSync::Both;
            resampler =
                Some(Fft::new(source_rate, target_rate, RESAMPLER_CHUNK_SAMPLES, 2, fixed).ok()?);
        }
        let encoder = match target {
            AudioFormat::Opus => Encoder::Opus(OpusEncoder::new()?),
            AudioFormat::Aac { .. } => Encoder::Aac(AacEncoder::new(template.clone())?),
        };
        let (decoder, source_samples, target_samples) = (Decoder::new(source)?, vec![], vec![]);
        Some(Self {
            source,
            target,
            decoder,
            resampler,
            encoder,
            source_samples,
            target_samples,
            end_us: 0,
        })
    }

    pub fn is_continued_by(&self, format: AudioFormat, timestamp_us: i64) -> bool {
        format == self.source && (timestamp_us - self.end_us).abs() <= MAX_TIME_ERROR_US
    }

    /// Returns the frames that `frame` completes, with their timestamps, or `None` if it is malformed.
    /// After `None`, which also stands for a library's panic, discard the converter.
    pub fn convert_frame(&mut self, timestamp_us: i64, frame: &[u8]) -> Option<Vec<(i64, Bytes)>> {
        catch_panic(|| self.transcode_frame(timestamp_us, frame)).ok()?
    }

    fn transcode_frame(&mut self, timestamp_us: i64, frame: &[u8]) -> Option<Vec<(i64, Bytes)>> {
        let samples = self.decoder.decode_frame(frame)?;
        self.end_us = timestamp_us + self.source.compute_duration_us(samples.len());
        self.source_samples.extend(samples);
        self.resample_samples()?;
        let (block_samples, encoder_delay) = match self.encoder {
            Encoder::Opus(_) => (opus::FRAME_SAMPLES, 0),
            Encoder::Aac(_) => (aac_encoder::BLOCK_SAMPLES, aac_encoder::BLOCK_SAMPLES),
        };
        let delay = encoder_delay + self.resampler.as_ref().map_or(0, Resampler::output_delay);
        let end_us = self.end_us - self.source.compute_duration_us(self.source_samples.len());
        let mut frames = Vec::new();
        while self.target_samples.len() >= block_samples {
            let time_us =
                end_us - self.target.compute_duration_us(self.target_samples.len() + delay);
            let block = Vec::from_iter(self.target_samples.drain(..block_samples));
            let payload = match &mut self.encoder {
                Encoder::Opus(encoder) => encoder.encode_packet(&block)?.into(),
                Encoder::Aac(encoder) => encoder.encode_block(&block)?,
            };
            frames.push((time_us, payload));
        }
        Some(frames)
    }

    fn resample_samples(&mut self) -> Option<()> {
        let Some(resampler) = &mut self.resampler else {
            self.target_samples.append(&mut self.source_samples);
            return Some(());
        };
        let (input_count, output_count) =
            (resampler.input_frames_next(), resampler.output_frames_next());
        while self.source_samples.len() >= input_count {
            let chunk = Vec::from_iter(self.source_samples.drain(..input_count));
            let mut resampled = vec![[0.0; 2]; output_count];
            let input = InterleavedSlice::new(chunk.as_flattened(), 2, input_count).ok()?;
            let mut output =
                InterleavedSlice::new_mut(resampled.as_flattened_mut(), 2, output_count).ok()?;
            resampler.process_into_buffer(&input, &mut output, None).ok()?;
            self.target_samples.extend(resampled);
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_during_a_conversion_only_fails_the_frame() {
        let silence = OpusEncoder::new().unwrap().encode_packet(&[[0.0; 2]; opus::FRAME_SAMPLES]);
        let packet = Bytes::from(silence.unwrap());
        let mut converter = AudioConverter::new(AudioFormat::Opus, &packet).unwrap();
        assert!(converter.convert_frame(0, &packet).is_some());
        // No input is known on which a library panics. This sample rate causes a division by zero.
        converter.source = AudioFormat::Aac {
            object_type: LOW_COMPLEXITY_OBJECT_TYPE,
            rate_index: 0,
            sample_rate: 0,
            channel_configuration: 2,
        };
        assert!(converter.convert_frame(20_000, &packet).is_none());
    }
}
