//! Chooses each picture's type and quantizer. OpenH264's own rate control has no upper limit.
//!
//! One token bucket limits every picture. It fills at `FILL_RATIO` of the bitrate up to
//! `CAPACITY_S` of it, so that no second has more than their sum, 1.15 times the bitrate.

use trackmesh_protocol::limits::MAX_FRAME_BYTES;
use trackmesh_protocol::stage::PictureSize;
use trackmesh_protocol::time::SessionTimestamp;

const FILL_RATIO: f64 = 0.95;
const CAPACITY_S: f64 = 0.2;
/// The quantizer steers the bucket to this share of its capacity, which leaves room for a keyframe.
const TARGET_LEVEL: f64 = 0.7;
/// The time constant with which it does so.
const RECOVERY_TIME_S: f64 = 0.5;
/// A keyframe waits until the bucket has this share of its capacity.
const MIN_KEYFRAME_LEVEL: f64 = 0.35;
/// A keyframe takes at most this share of the bucket's bytes, which leaves room for the next picture.
const MAX_KEYFRAME_SHARE: f64 = 0.88;
/// A keyframe's quantizer is at most this far below that of the predicted pictures.
const MAX_KEYFRAME_REFINEMENT: f64 = 3.0;
/// The bucket must hold this multiple of a predicted picture's estimated size. A picture that does
/// not fit is replaced with a keyframe, because the codec cannot encode it again.
const QUANTIZER_HEADROOM: f64 = 1.4;
/// Without this multiple even at `MAX_QUANTIZER`, the picture is skipped.
const SKIP_HEADROOM: f64 = 1.3;
/// The weight of each picture in the mean size, and in the quantizer.
const SMOOTHING_FACTOR: f64 = 0.3;
/// From one picture to the next, with a full bucket.
const MAX_QUANTIZER_DECREASE: f64 = 4.0;
/// The MPEG-TS output turns black if an edit finds no picture within 400 ms.
const MAX_PICTURE_INTERVAL_S: f64 = 0.2;
pub const MAX_FRAME_RATE: f64 = 60.0;
/// Timestamps that are arrival times can put this many pictures closer than that rate allows.
const MAX_PICTURE_BURST: f64 = 8.0;
const MIN_QUANTIZER: u8 = 12;
pub const MAX_QUANTIZER: u8 = 51;
/// About this increase of the quantizer halves the size of a picture.
const HALVING_STEP: f64 = 6.0;
/// The size of a keyframe of camera video at quantizer 30.
const TYPICAL_BYTES_PER_PIXEL: f64 = 0.06;
/// Below this mean luma difference, a predicted picture mostly refines its reference.
const STILL_DIFFERENCE: f64 = 1.0;
/// From this difference on, a predicted picture may be as large as a keyframe.
const CUT_DIFFERENCE: f64 = 12.0;

pub enum PicturePlan {
    Skip,
    Keyframe { quantizer: u8 },
    Predicted { quantizer: u8 },
}

/// The size of an encoded picture, from which those of later ones are estimated.
#[derive(Clone, Copy)]
struct Sample {
    bytes: f64,
    quantizer: f64,
}

impl Sample {
    fn estimate_bytes(self, quantizer: f64) -> f64 {
        self.bytes * ((self.quantizer - quantizer) / HALVING_STEP).exp2()
    }

    /// Returns the quantizer at which the picture would have `bytes`.
    fn estimate_quantizer(self, bytes: f64) -> f64 {
        self.quantizer + HALVING_STEP * (self.bytes / bytes.max(1.0)).log2()
    }
}

/// The predicted pictures since a cut.
#[derive(Clone, Copy)]
struct PredictedSizes {
    latest: Sample,
    /// An exponential moving average.
    mean: Sample,
    /// Of `latest`.
    difference: f64,
}

/// What an output has spent, which also limits its later encoders.
#[derive(Clone, Copy)]
pub struct BucketState {
    available_bytes: f64,
    timestamp: SessionTimestamp,
    sent_at: SessionTimestamp,
    picture_credit: f64,
}

impl Default for BucketState {
    /// The bucket is full at the first `set_bitrate`.
    fn default() -> Self {
        let timestamp = SessionTimestamp(0);
        let (available_bytes, picture_credit) = (f64::INFINITY, MAX_PICTURE_BURST);
        Self { available_bytes, timestamp, sent_at: timestamp, picture_credit }
    }
}

pub struct RateControl {
    fill_bytes_per_s: f64,
    capacity_bytes: f64,
    available_bytes: f64,
    /// Of the current picture, like the next three fields.
    timestamp: SessionTimestamp,
    interval_s: f64,
    /// The mean absolute luma difference from the latest picture that was sent.
    difference: f64,
    quantizer: f64,
    sent_at: SessionTimestamp,
    /// How many pictures `MAX_FRAME_RATE` allows now.
    picture_credit: f64,
    keyframe: Sample,
    predicted: Option<PredictedSizes>,
    /// Refining a still picture beyond this quantizer would overflow the bucket.
    min_still_quantizer: f64,
}

fn round_quantizer(quantizer: f64) -> u8 {
    (quantizer.round() as u8).clamp(MIN_QUANTIZER, MAX_QUANTIZER)
}

impl RateControl {
    pub fn new(size: PictureSize, bucket: BucketState) -> Self {
        let BucketState { available_bytes, timestamp, sent_at, picture_credit } = bucket;
        let bytes = TYPICAL_BYTES_PER_PIXEL * f64::from(size.width * size.height);
        Self {
            fill_bytes_per_s: 0.0,
            capacity_bytes: 0.0,
            available_bytes,
            timestamp,
            interval_s: 0.0,
            difference: 0.0,
            quantizer: 0.0,
            sent_at,
            picture_credit,
            keyframe: Sample { bytes, quantizer: 30.0 },
            predicted: None,
            min_still_quantizer: 0.0,
        }
    }

    pub fn get_bucket_state(&self) -> BucketState {
        let Self { available_bytes, timestamp, sent_at, picture_credit, .. } = *self;
        BucketState { available_bytes, timestamp, sent_at, picture_credit }
    }

    /// Must precede `start_picture`, which limits the bucket to its new capacity.
    pub fn set_bitrate(&mut self, bitrate_bps: u64) {
        let bytes_per_s = bitrate_bps.max(1) as f64 / 8.0;
        self.fill_bytes_per_s = FILL_RATIO * bytes_per_s;
        self.capacity_bytes = (CAPACITY_S * bytes_per_s).min(MAX_FRAME_BYTES as f64);
    }

    pub fn start_picture(
        &mut self,
        timestamp: SessionTimestamp,
        interval_us: u64,
        difference: f64,
    ) {
        self.interval_s = (interval_us as f64 / 1e6).max(1.0 / MAX_FRAME_RATE);
        // A timestamp can step back at an IDR picture.
        let elapsed_us = timestamp.0.checked_sub(self.timestamp.0).unwrap_or(interval_us);
        let elapsed_s = elapsed_us as f64 / 1e6;
        self.available_bytes =
            (self.available_bytes + elapsed_s * self.fill_bytes_per_s).min(self.capacity_bytes);
        self.picture_credit =
            (self.picture_credit + elapsed_s * MAX_FRAME_RATE).min(MAX_PICTURE_BURST);
        (self.timestamp, self.difference) = (timestamp, difference);
        // Earlier sizes say nothing about a cut, or about motion after still pictures.
        self.predicted.take_if(|it| difference > 4.0 * it.difference.max(STILL_DIFFERENCE / 2.0));
        if difference >= STILL_DIFFERENCE {
            self.min_still_quantizer = 0.0;
        }
    }

    pub fn plan_picture(&mut self, needs_keyframe: bool) -> PicturePlan {
        if self.picture_credit < 1.0 {
            return PicturePlan::Skip;
        }
        let pause_s = self.timestamp.0.abs_diff(self.sent_at.0) as f64 / 1e6;
        let may_skip = pause_s + 1.1 * self.interval_s <= MAX_PICTURE_INTERVAL_S;
        if needs_keyframe {
            if may_skip && self.available_bytes < MIN_KEYFRAME_LEVEL * self.capacity_bytes {
                return PicturePlan::Skip;
            }
            let fitting = self.keyframe.estimate_quantizer(0.9 * self.compute_keyframe_limit());
            let finest = if self.predicted.is_some() {
                self.quantizer - MAX_KEYFRAME_REFINEMENT
            } else {
                0.0
            };
            return PicturePlan::Keyframe { quantizer: round_quantizer(fitting.max(finest)) };
        }
        let estimate = self.estimate_predicted_picture();
        let is_saturated = estimate.estimate_quantizer(self.available_bytes / SKIP_HEADROOM)
            > MAX_QUANTIZER.into();
        // A picture after a skipped one differs more from its reference, so a guess does not suffice.
        if may_skip && is_saturated && self.predicted.is_some() {
            return PicturePlan::Skip;
        }
        let mean_bytes = (self.interval_s * self.fill_bytes_per_s).min(self.capacity_bytes / 2.0);
        let surplus_bytes = self.available_bytes - TARGET_LEVEL * self.capacity_bytes;
        let target_bytes =
            mean_bytes + surplus_bytes * (self.interval_s / RECOVERY_TIME_S).min(1.0);
        let mean = self.predicted.map_or(estimate, |it| it.mean);
        let step = (mean.estimate_quantizer(target_bytes) - self.quantizer) * SMOOTHING_FACTOR;
        // The size of a refinement cannot be estimated, so it needs room.
        let min_step = -MAX_QUANTIZER_DECREASE * self.available_bytes / self.capacity_bytes;
        self.quantizer = (self.quantizer + step.max(min_step))
            .max(estimate.estimate_quantizer(self.available_bytes / QUANTIZER_HEADROOM))
            .max(self.min_still_quantizer)
            .clamp(MIN_QUANTIZER.into(), MAX_QUANTIZER.into());
        PicturePlan::Predicted { quantizer: round_quantizer(self.quantizer) }
    }

    fn estimate_predicted_picture(&self) -> Sample {
        let (sample, growth) = match self.predicted {
            Some(it) => (it.latest, ((self.difference + 1.0) / (it.difference + 1.0)).max(1.0)),
            None => (self.keyframe, ((self.difference + 1.0) / CUT_DIFFERENCE).min(1.0)),
        };
        Sample { bytes: sample.bytes * growth, ..sample }
    }

    /// Returns whether the planned picture fits. `bytes` is `None` if it was too large to encode.
    pub fn admit_predicted_picture(&mut self, bytes: Option<usize>) -> bool {
        let bytes = bytes.map_or(2.0 * self.capacity_bytes, |bytes| bytes as f64);
        let sample = Sample { bytes, quantizer: round_quantizer(self.quantizer).into() };
        let previous_bytes =
            self.predicted.map_or(bytes, |it| it.mean.estimate_bytes(sample.quantizer));
        let mean = Sample {
            bytes: previous_bytes + SMOOTHING_FACTOR * (bytes - previous_bytes),
            ..sample
        };
        self.predicted = Some(PredictedSizes { latest: sample, mean, difference: self.difference });
        let fits = bytes <= self.available_bytes;
        if self.difference < STILL_DIFFERENCE && bytes > 0.6 * self.capacity_bytes {
            self.min_still_quantizer = sample.quantizer + f64::from(u8::from(!fits));
        }
        if fits {
            self.record_picture(bytes);
        }
        fits
    }

    /// Returns the quantizer of the next attempt, unless a keyframe with `bytes` fits.
    pub fn find_coarser_quantizer(&self, quantizer: u8, bytes: Option<usize>) -> Option<u8> {
        let limit_bytes = self.compute_keyframe_limit();
        let bytes = bytes.map_or(4.0 * limit_bytes.max(1.0), |bytes| bytes as f64);
        let sample = Sample { bytes, quantizer: quantizer.into() };
        (bytes > limit_bytes).then(|| round_quantizer(sample.estimate_quantizer(0.8 * limit_bytes)))
    }

    pub fn record_keyframe(&mut self, quantizer: u8, bytes: usize) {
        self.keyframe = Sample { bytes: bytes as f64, quantizer: quantizer.into() };
        self.quantizer = self.quantizer.max(self.keyframe.quantizer);
        self.record_picture(self.keyframe.bytes);
    }

    fn compute_keyframe_limit(&self) -> f64 {
        MAX_KEYFRAME_SHARE * self.available_bytes
    }

    fn record_picture(&mut self, bytes: f64) {
        self.available_bytes = (self.available_bytes - bytes).max(0.0);
        self.picture_credit -= 1.0;
        self.sent_at = self.timestamp;
    }
}
