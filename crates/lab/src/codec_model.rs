//! Replaces the codecs of the media stage in both engines. See `journal/codec-model.md`.
//!
//! The host decides what to decode and encode, as with real video. The model answers each job with
//! pictures of the real stage's sizes, and says how long the real stage would have taken.

mod picture;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand_distr::StandardNormal;
use trackmesh_protocol::stage::{StageJob, StageOutput, StagePicture, StageResult};
use trackmesh_protocol::time::to_microseconds;

pub use self::picture::{SOURCE_SIZE, SyntheticPicture};
use crate::random::{Random, derive_random};

/// The median time to decode a picture, and to pass the job and its result through the pipes.
const DECODING_TIME: Duration = Duration::from_millis(8);
/// The median time to scale a picture, and the least from one result to the next.
const SCALING_TIME: Duration = Duration::from_millis(1);
/// The outputs are encoded in parallel, so only the largest counts.
const ENCODING_TIME_PER_PIXEL: Duration = Duration::from_nanos(17);
/// 1080p at 3 Mbps took no longer than the three default renditions together.
const MAX_COUNTED_PIXELS: u32 = 1280 * 720;
/// Of a job's time and of a picture's size: the standard deviation of the logarithm.
const LOGARITHMIC_DEVIATION: f64 = 0.3;
/// The share of an output's bitrate that the rate control uses.
const BITRATE_SHARE: f64 = 0.95;
/// The typical size of a keyframe, in seconds of the bitrate.
const KEYFRAME_SECONDS: f64 = 0.14;
/// The largest picture, in seconds of the bitrate.
const MAX_PICTURE_SECONDS: f64 = 0.185;
/// The time constant with which the rate control recovers the bytes that exceeded the bitrate.
const RECOVERY_SECONDS: f64 = 0.5;

/// The stage of one encoder's stream.
#[derive(Default)]
pub struct CodecModel {
    /// Multiplies the time of each job, if the machine lacks CPU time.
    pub slowdown: Option<f64>,
    /// The latest input, unless the decoder needs an IDR picture.
    decoded: Option<SyntheticPicture>,
    /// By rendition.
    encoders: BTreeMap<u8, Encoder>,
    decoder_idle_at_us: Option<i64>,
    encoders_idle_at_us: Option<i64>,
}

struct Encoder {
    previous: SyntheticPicture,
    bitrate_bps: u64,
    /// The level of the rate control's leaky bucket.
    excess_bytes: f64,
}

impl CodecModel {
    /// Returns the result of `job`, and the time at which the real stage would have it. That stage
    /// decodes one job while it encodes the previous one. `now_us` is on any monotonic clock.
    pub fn process_job(&mut self, now_us: i64, job: &StageJob) -> (StageResult, i64) {
        let (result, decoding_time, encoding_time) = self.transcode_picture(job);
        let [decoding_time, encoding_time] = [decoding_time, encoding_time]
            .map(|time| self.slowdown.map_or(time, |factor| time.mul_f64(factor)));
        let decoded_us = self.decoder_idle_at_us.map_or(now_us, |it| now_us.max(it))
            + to_microseconds(decoding_time);
        let finished_us = self.encoders_idle_at_us.map_or(decoded_us, |it| decoded_us.max(it))
            + to_microseconds(encoding_time);
        (self.decoder_idle_at_us, self.encoders_idle_at_us) = (Some(decoded_us), Some(finished_us));
        (result, finished_us)
    }

    /// Returns the result of `job`, its decoding time and its encoding time.
    fn transcode_picture(&mut self, job: &StageJob) -> (StageResult, Duration, Duration) {
        // Synthetic streams have no B-frames, so no picture waits for a flush.
        if job.is_flush {
            return (Ok(Vec::new()), Duration::ZERO, SCALING_TIME);
        }
        let source = match self.decode_picture(job) {
            Ok(source) => source,
            Err(error) => {
                (self.decoded, self.encoders) = Default::default();
                return (Err(error), DECODING_TIME, SCALING_TIME);
            }
        };
        let random = &mut derive_random(source.capture_time_us as u64, "codecs", source.track);
        self.encoders.retain(|index, _| job.outputs.iter().any(|it| it.rendition == *index));
        let pictures = job.outputs.iter().map(|it| self.encode_picture(job, source, it, random));
        let pictures = pictures.collect();
        let sizes = self.encoders.values().map(|encoder| encoder.previous.size);
        let pixel_count = sizes.map(|size| size.width * size.height).max().unwrap_or(0);
        let encoding_time =
            SCALING_TIME + ENCODING_TIME_PER_PIXEL * pixel_count.min(MAX_COUNTED_PIXELS);
        let factor = draw_factor(random);
        (Ok(pictures), DECODING_TIME.mul_f64(factor), encoding_time.mul_f64(factor))
    }

    fn decode_picture(&mut self, job: &StageJob) -> Result<SyntheticPicture, String> {
        let picture = SyntheticPicture::decode_payload(&job.payload)
            .ok_or("the codec model decodes only the lab's synthetic pictures")?;
        let decoded_frame = self.decoded.replace(picture).map(|decoded| decoded.frame);
        match picture.reference_frame {
            Some(frame) if Some(frame) != decoded_frame => {
                Err(format!("frame={} lacks its reference_frame={frame}", picture.frame))
            }
            _ => Ok(picture),
        }
    }

    fn encode_picture(
        &mut self,
        job: &StageJob,
        source: SyntheticPicture,
        output: &StageOutput,
        random: &mut Random,
    ) -> StagePicture {
        let (rendition, bitrate_bps) = (output.rendition, output.bitrate_bps);
        let size = output.compute_size(source.size);
        let encoder = (self.encoders.remove(&rendition))
            .filter(|encoder| encoder.previous.size == size && encoder.bitrate_bps == bitrate_bps);
        let excess_bytes = encoder.as_ref().map_or(0.0, |encoder| encoder.excess_bytes);
        let is_requested = output.keyframe_from.is_some_and(|first| first <= job.timestamp);
        let picture = SyntheticPicture {
            rendition,
            size,
            reference_frame: encoder.filter(|_| !is_requested).map(|it| it.previous.frame),
            is_transcoded: true,
            hidden_region_count: (job.masks.len() + job.crops.len()).try_into().unwrap_or(u8::MAX),
            ..source
        };
        let keyframe = picture.reference_frame.is_none();
        let bytes_per_second = BITRATE_SHARE * output.compute_current_bitrate_bps() as f64 / 8.0;
        let interval_s = f64::from(source.frame_interval_us) / 1e6;
        let budget_bytes = bytes_per_second * interval_s;
        let median_bytes = if keyframe {
            (KEYFRAME_SECONDS * bytes_per_second - excess_bytes).max(budget_bytes)
        } else {
            budget_bytes - excess_bytes * (interval_s / RECOVERY_SECONDS).min(1.0)
        };
        let length =
            (median_bytes * draw_factor(random)).min(MAX_PICTURE_SECONDS * bytes_per_second);
        let payload = picture.encode_payload(length as usize);
        let excess_bytes = excess_bytes + payload.len() as f64 - budget_bytes;
        self.encoders.insert(rendition, Encoder { previous: picture, bitrate_bps, excess_bytes });
        StagePicture { rendition, timestamp: job.timestamp, keyframe, payload }
    }
}

/// Returns a log-normal factor with a median of 1.
fn draw_factor(random: &mut Random) -> f64 {
    (LOGARITHMIC_DEVIATION * random.sample::<f64, _>(StandardNormal)).exp()
}

#[cfg(test)]
mod tests;
