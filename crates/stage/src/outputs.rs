//! The second half of a job: blackens what is hidden, scales, and encodes the outputs in parallel.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use trackmesh_protocol::stage::{PictureSize, StageOutput, StagePicture};

use crate::encoder::{BucketState, Encoder, EncoderInput, EncoderSettings};
use crate::mask_tracker::MaskTracker;
use crate::picture::Picture;
use crate::scaler::Scaler;
use crate::source::{ReleasedPicture, SourceResult};

#[derive(Default)]
pub struct OutputSet {
    /// The outputs of the latest picture, each with its rendition, from the largest one.
    encoders: Vec<(u8, Encoder)>,
    /// By rendition, from before its encoder was last taken out of `encoders`.
    buckets: BTreeMap<u8, BucketState>,
    /// By index in `encoders`, unless the output has the size of the one before it.
    scaled_pictures: Vec<Picture>,
    /// The source, if it is rotated or has hidden regions.
    edited_picture: Picture,
    mask_tracker: MaskTracker,
    scaler: Scaler,
}

impl OutputSet {
    /// Completes the job that gave `pictures`. After a failure, each output starts with a keyframe.
    pub fn encode_pictures(&mut self, pictures: SourceResult) -> anyhow::Result<Vec<StagePicture>> {
        let encoded = pictures.and_then(|pictures| {
            let mut encoded = Vec::new();
            for picture in pictures {
                match picture {
                    Some(picture) => encoded.extend(self.encode_picture(picture)?),
                    None => self.discard_pictures(),
                }
            }
            Ok(encoded)
        });
        encoded.inspect_err(|_| self.discard_pictures())
    }

    fn take_encoders(&mut self) -> Vec<(u8, Encoder)> {
        self.buckets.extend(self.encoders.iter().map(|it| (it.0, it.1.get_bucket_state())));
        std::mem::take(&mut self.encoders)
    }

    /// Keeps only what each output has spent of its bitrate.
    fn discard_pictures(&mut self) {
        self.take_encoders();
        *self = Self { buckets: std::mem::take(&mut self.buckets), ..Self::default() };
    }

    fn encode_picture(
        &mut self,
        ReleasedPicture { picture: source, job, interval_us }: ReleasedPicture,
    ) -> anyhow::Result<Vec<StagePicture>> {
        let mut previous_encoders = self.take_encoders();
        let mut view = source.samples.get_view();
        let has_hidden_area = !job.masks.is_empty() || !job.crops.is_empty();
        let is_edited = has_hidden_area || job.quarter_turns != 0;
        if is_edited {
            self.edited_picture.copy_from(view, job.quarter_turns);
        }
        let source_size = if is_edited { self.edited_picture.size } else { view.size };
        let hides_more = self.mask_tracker.record_picture(&job, source_size);
        if is_edited {
            let area = self.mask_tracker.get_hidden_area();
            self.edited_picture.fill_black(area, source.format.get_black_luma());
            view = self.edited_picture.get_view();
        }

        let sizes = job.outputs.iter().map(|it| (it, compute_encodable_size(it, source_size)));
        let mut outputs = Vec::from_iter(sizes);
        outputs.sort_by_key(|(_, size)| Reverse(size.width));
        self.scaled_pictures.resize_with(outputs.len(), Picture::default);
        let mut inputs = Vec::new();
        for ((output, size), scaled) in outputs.into_iter().zip(&mut self.scaled_pictures) {
            // Each output is reduced from the previous one, which is faster than from the source.
            if size != view.size {
                self.scaler.scale_picture(view, size, scaled)?;
                view = scaled.get_view();
            }
            let format = source.format.adapt_to_size(source_size, size);
            let settings = EncoderSettings { size, bitrate_bps: output.bitrate_bps, format };
            let previous = previous_encoders
                .extract_if(.., |it| it.0 == output.rendition && it.1.settings == settings)
                .next();
            let bucket = self.buckets.get(&output.rendition).copied().unwrap_or_default();
            let encoder = previous.map_or_else(|| Encoder::new(settings, bucket), |it| Ok(it.1))?;
            self.encoders.push((output.rendition, encoder));
            inputs.push(EncoderInput {
                picture: view,
                timestamp: job.timestamp,
                interval_us,
                bitrate_bps: output.compute_current_bitrate_bps(),
                messages: &source.messages,
                has_hidden_area,
                needs_keyframe: hides_more || output.keyframe_from.is_some(),
            });
        }

        let encode_output = |((rendition, encoder), input): (&mut (u8, Encoder), EncoderInput)| {
            let (payload, keyframe) = encoder.encode_picture(&input)?.unwrap_or_default();
            Ok(StagePicture { rendition: *rendition, timestamp: job.timestamp, keyframe, payload })
        };
        let mut tasks = self.encoders.iter_mut().zip(inputs);
        let largest_task = tasks.next();
        std::thread::scope(|scope| {
            // The usual smaller outputs together take less time than the largest one.
            let thread = (tasks.len() > 0)
                .then(|| scope.spawn(move || Vec::from_iter(tasks.map(encode_output))));
            let largest = largest_task.map(encode_output);
            let others = thread.map(|thread| thread.join().expect("an encoder panicked"));
            largest.into_iter().chain(others.into_iter().flatten()).collect()
        })
    }
}

/// Halves a size that exceeds the encoder's limit.
fn compute_encodable_size(output: &StageOutput, source_size: PictureSize) -> PictureSize {
    let size = output.compute_size(source_size);
    if Encoder::supports_size(size) {
        return size;
    }
    let size_divisor = 2 * output.size_divisor.max(1);
    compute_encodable_size(&StageOutput { size_divisor, ..*output }, source_size)
}
