//! Carries out jobs: puts decoded pictures in presentation order, and encodes their outputs.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context, ensure};
use fast_image_resize::Resizer;
use trackmesh_media::codec::h264::AccessUnit;
use trackmesh_protocol::stage::{StageJob, StageOutput, StagePicture};
use trackmesh_protocol::time::SessionTimestamp;

use crate::decoder::{Decoder, DisplayFormat};
use crate::encoder::{Encoder, EncoderSettings};
use crate::hidden_area::HiddenArea;
use crate::mask_refresh::{MaskRefresh, Refresh};
use crate::picture::Picture;
use crate::recovery::Recovery;

/// The size of the largest decoded picture buffer.
const MAX_REORDER_DEPTH: usize = 16;
/// Suffices for a hierarchy of 15 B-frames. A wrong timestamp also looks like reordering, and a
/// greater depth would then make every later picture miss its deadline.
const MAX_OBSERVED_REORDER_DEPTH: usize = 4;
/// The observed depth is reset after this many pictures in presentation order.
const REORDER_MEMORY_COUNT: usize = 900;
/// The frame rate is the mean over this many pictures.
const RECENT_PICTURE_COUNT: usize = 16;
const DEFAULT_FRAME_RATE: f32 = 30.0;
const MAX_MASK_DIVISOR: u32 = 4;

/// A picture without its hidden regions.
struct PendingPicture {
    picture: Picture,
    hidden_area: HiddenArea,
    display_format: DisplayFormat,
    outputs: Vec<StageOutput>,
}

#[derive(Default)]
pub struct Transcoder {
    /// `None` until an IDR picture or a recovery point.
    decoder: Option<Decoder>,
    /// While the pictures are incomplete, and so have no outputs.
    recovery: Option<Recovery>,
    /// The decoded pictures that a later job's picture may precede; `None` if one has no output.
    reorder_buffer: BTreeMap<SessionTimestamp, Option<PendingPicture>>,
    /// The least depth that the order of timestamps has required so far.
    observed_reorder_depth: usize,
    /// The pictures since the latest one that preceded an earlier job's.
    ordered_picture_count: usize,
    mask_refresh: MaskRefresh,
    /// The latest pictures that left `reorder_buffer`, in ascending order.
    recent_timestamps: VecDeque<SessionTimestamp>,
    /// By rendition, like `encoders`.
    keyframe_requests: BTreeMap<u8, SessionTimestamp>,
    encoders: BTreeMap<u8, Encoder>,
    /// Reduces an output's size until its masks are still, if their keyframes do not fit its bitrate.
    mask_divisors: BTreeMap<u8, u32>,
    resizer: Resizer,
}

impl Transcoder {
    /// Returns the pictures that no later job can precede.
    pub fn process_job(&mut self, job: StageJob) -> anyhow::Result<Vec<StagePicture>> {
        let mut pictures = Vec::new();
        self.transcode_picture(job, &mut pictures).inspect_err(|_| *self = Self::default())?;
        Ok(pictures)
    }

    fn transcode_picture(
        &mut self,
        job: StageJob,
        pictures: &mut Vec<StagePicture>,
    ) -> anyhow::Result<()> {
        if job.is_flush {
            let later = self.reorder_buffer.keys().filter(|other| **other > job.timestamp);
            return self.release_pictures(later.count(), pictures);
        }
        if job.is_idr {
            self.release_pictures(0, pictures)?;
            self.recent_timestamps.retain(|timestamp| *timestamp < job.timestamp);
            let access_unit = AccessUnit::parse(&job.payload);
            if !access_unit.is_keyframe() && access_unit.is_recovery_point() {
                (self.recovery, self.decoder) = Some(Recovery::start(&access_unit)?).unzip();
            } else if self.recovery.take().is_some() || self.decoder.is_none() {
                self.decoder = Some(Decoder::new()?);
            }
        } else if let (Some(recovery), Some(decoder)) = (&mut self.recovery, &mut self.decoder) {
            recovery.advance(&AccessUnit::parse(&job.payload), decoder)?;
            self.recovery.take_if(|recovery| recovery.is_complete());
        }
        for output in &job.outputs {
            if let Some(timestamp) = output.keyframe_from {
                self.keyframe_requests.insert(output.rendition, timestamp);
            }
        }
        let decoder = self.decoder.as_mut().context("decoding starts at an IDR picture")?;
        if self.recovery.as_ref().is_some_and(Recovery::has_failed) {
            return Ok(());
        }
        let result = decoder.decode_picture(&job.payload);
        if result.is_err() && self.recovery.as_mut().is_some_and(Recovery::record_failure) {
            return Ok(());
        }
        let Some(decoded) = result? else {
            // Later frames would be predicted from the previous group, which an edit may hide.
            ensure!(!job.is_idr, "the IDR frame at timestamp={} has no picture", job.timestamp);
            return Ok(());
        };
        let pending = (!job.outputs.is_empty() && self.recovery.is_none())
            .then(|| Picture::copy_from(&decoded).rotate(job.quarter_turns));
        let pending = pending.map(|mut picture| {
            let display_format = decoder.display_format.clone();
            let hidden_area = HiddenArea::new(picture.size, &job.masks, &job.crops);
            picture.fill_black(&hidden_area, display_format.get_black_luma());
            PendingPicture { picture, hidden_area, display_format, outputs: job.outputs }
        });
        let newest = self.reorder_buffer.keys().next_back().or(self.recent_timestamps.back());
        self.ordered_picture_count =
            if newest > Some(&job.timestamp) { 0 } else { self.ordered_picture_count + 1 };
        if self.ordered_picture_count == REORDER_MEMORY_COUNT {
            self.observed_reorder_depth = 0;
        }
        if self.recent_timestamps.back() < Some(&job.timestamp) {
            self.reorder_buffer.insert(job.timestamp, pending);
        } else if self.recent_timestamps.back() != Some(&job.timestamp) {
            let later = self.recent_timestamps.iter().filter(|other| **other > job.timestamp);
            self.observed_reorder_depth = (self.reorder_buffer.len() + later.count())
                .clamp(self.observed_reorder_depth, MAX_OBSERVED_REORDER_DEPTH);
        }
        let depth = decoder.declared_reorder_depth.max(self.observed_reorder_depth);
        self.release_pictures(depth.min(MAX_REORDER_DEPTH), pictures)
    }

    fn release_pictures(
        &mut self,
        remaining_count: usize,
        pictures: &mut Vec<StagePicture>,
    ) -> anyhow::Result<()> {
        while self.reorder_buffer.len() > remaining_count
            && let Some((timestamp, pending)) = self.reorder_buffer.pop_first()
        {
            if self.recent_timestamps.len() == RECENT_PICTURE_COUNT {
                self.recent_timestamps.pop_front();
            }
            self.recent_timestamps.push_back(timestamp);
            let outputs = pending.as_ref().map_or(&[][..], |pending| &pending.outputs);
            self.encoders
                .retain(|rendition, _| outputs.iter().any(|it| it.rendition == *rendition));
            if let Some(pending) = pending {
                self.encode_outputs(timestamp, pending, pictures)?;
            }
        }
        Ok(())
    }

    fn encode_outputs(
        &mut self,
        timestamp: SessionTimestamp,
        PendingPicture { picture, hidden_area, display_format, outputs }: PendingPicture,
        pictures: &mut Vec<StagePicture>,
    ) -> anyhow::Result<()> {
        let frame_rate = self.estimate_frame_rate();
        let refresh = self.mask_refresh.record_picture(timestamp, hidden_area);
        let mut scaled: Option<Picture> = None;
        if refresh == Refresh::Idle {
            self.mask_divisors.clear();
        }
        for mut output @ StageOutput { rendition, bitrate_bps, .. } in outputs {
            let divisor = self.mask_divisors.entry(rendition).or_insert(1);
            if refresh != Refresh::Idle
                && self.encoders.get(&rendition).is_some_and(Encoder::needs_smaller_size)
            {
                *divisor = MAX_MASK_DIVISOR.min(2 * *divisor);
            }
            output.size_divisor = output.size_divisor.max(1).saturating_mul(*divisor);
            let size = picture.compute_output_size(&output);
            // The previous output is smaller than the source, and so is faster to scale.
            let larger = scaled.take().filter(|previous| previous.size.width >= size.width);
            if size != picture.size {
                let source = larger.as_ref().unwrap_or(&picture);
                scaled = Some(source.scale_to(size, &mut self.resizer)?);
            }
            let settings = EncoderSettings {
                size,
                mask_divisor: *divisor,
                bitrate_bps,
                display_format: display_format.clone(),
            };
            let mut encoder = match self.encoders.remove(&rendition) {
                Some(encoder) if encoder.settings == settings => encoder,
                Some(encoder) if encoder.settings.mask_divisor < settings.mask_divisor => {
                    encoder.reduce_size(settings, frame_rate)?
                }
                _ => Encoder::new(settings, frame_rate)?,
            };
            let mut request = self
                .keyframe_requests
                .extract_if(rendition..=rendition, |_, first| *first <= timestamp);
            let input = scaled.as_ref().unwrap_or(&picture);
            let force_keyframe = request.next().is_some();
            let (payload, keyframe) =
                encoder.encode_picture(input, timestamp, frame_rate, force_keyframe, refresh)?;
            self.encoders.insert(rendition, encoder);
            pictures.push(StagePicture { rendition, timestamp, keyframe, payload });
        }
        Ok(())
    }

    fn estimate_frame_rate(&self) -> f32 {
        let timestamps = &self.recent_timestamps;
        match (timestamps.front(), timestamps.back()) {
            (Some(first), Some(last)) if first < last => {
                ((timestamps.len() - 1) as f32 * 1e6 / (last.0 - first.0) as f32).clamp(1.0, 60.0)
            }
            _ => DEFAULT_FRAME_RATE,
        }
    }
}
