//! Encodes one rendition without B-frames, within the limits of its bitrate.

mod openh264;
mod rate_control;

use trackmesh_protocol::stage::PictureSize;
use trackmesh_protocol::time::SessionTimestamp;

use self::openh264::Codec;
pub use self::openh264::load_library;
pub use self::rate_control::BucketState;
use self::rate_control::{MAX_QUANTIZER, PicturePlan, RateControl};
use crate::display::{DisplayFormat, DisplayMessages};
use crate::picture::{Picture, PictureView};

/// The limit of level 5.2, the highest of OpenH264.
const MAX_MACROBLOCK_COUNT: u32 = 36_864;
/// A coarser keyframe can miss the luma of a black area by 8 or more.
const MAX_MASKED_QUANTIZER: u8 = 48;
/// A keyframe that is too large at the coarsest quantizer is averaged over squares with these sides.
const BLOCK_SIZES: [usize; 5] = [4, 8, 16, 64, 256];
/// The difference between two pictures is measured in one of this many rows.
const SAMPLED_ROW_INTERVAL: usize = 4;

/// A change of any field needs a new encoder.
#[derive(Clone, Copy, PartialEq)]
pub struct EncoderSettings {
    pub size: PictureSize,
    pub bitrate_bps: u64,
    pub format: DisplayFormat,
}

pub struct EncoderInput<'a> {
    pub picture: PictureView<'a>,
    pub timestamp: SessionTimestamp,
    /// The mean interval between the source's pictures.
    pub interval_us: u64,
    /// At most `EncoderSettings::bitrate_bps`.
    pub bitrate_bps: u64,
    pub messages: &'a DisplayMessages,
    pub has_hidden_area: bool,
    /// Neither this picture nor a later one may be predicted from an earlier one.
    pub needs_keyframe: bool,
}

pub struct Encoder {
    pub settings: EncoderSettings,
    codec: Codec,
    rate_control: RateControl,
    needs_keyframe: bool,
    unsent_messages: DisplayMessages,
    /// The sampled rows of the latest picture that was sent.
    reference_luma: Vec<u8>,
}

impl Encoder {
    pub fn supports_size(size: PictureSize) -> bool {
        size.width.div_ceil(16) * size.height.div_ceil(16) <= MAX_MACROBLOCK_COUNT
    }

    pub fn new(settings: EncoderSettings, bucket: BucketState) -> anyhow::Result<Self> {
        Ok(Self {
            settings,
            codec: Codec::new(settings)?,
            rate_control: RateControl::new(settings.size, bucket),
            needs_keyframe: true,
            unsent_messages: DisplayMessages::default(),
            reference_luma: Vec::new(),
        })
    }

    pub fn get_bucket_state(&self) -> BucketState {
        self.rate_control.get_bucket_state()
    }

    /// Returns an access unit and whether it is an IDR picture, or `None` if the picture is left out.
    pub fn encode_picture(
        &mut self,
        input: &EncoderInput,
    ) -> anyhow::Result<Option<(Vec<u8>, bool)>> {
        self.needs_keyframe |= input.needs_keyframe;
        self.unsent_messages.merge_messages(input.messages);
        let iter_rows = || input.picture.iter_rows(0).step_by(SAMPLED_ROW_INTERVAL);
        let difference = compute_difference(iter_rows(), &self.reference_luma, self.settings.size);
        self.rate_control.set_bitrate(input.bitrate_bps);
        self.rate_control.start_picture(input.timestamp, input.interval_us, difference);
        let payload = loop {
            match self.rate_control.plan_picture(self.needs_keyframe) {
                PicturePlan::Skip => return Ok(None),
                PicturePlan::Keyframe { quantizer } => {
                    self.needs_keyframe = true;
                    break self.encode_keyframe(input, quantizer)?;
                }
                PicturePlan::Predicted { quantizer } => {
                    let payload = self.call_codec(input.picture, input, quantizer)?;
                    let bytes = payload.as_ref().map(Vec::len);
                    if self.rate_control.admit_predicted_picture(bytes)
                        && let Some(payload) = payload
                    {
                        break payload;
                    }
                    // The discarded picture is the codec's reference.
                    self.needs_keyframe = true;
                }
            }
        };
        self.unsent_messages = DisplayMessages::default();
        self.reference_luma.clear();
        iter_rows().for_each(|row| self.reference_luma.extend_from_slice(row));
        Ok(Some((payload, std::mem::take(&mut self.needs_keyframe))))
    }

    /// Repeats the keyframe with a coarser quantizer, and then with less detail, until it fits.
    fn encode_keyframe(
        &mut self,
        input: &EncoderInput,
        mut quantizer: u8,
    ) -> anyhow::Result<Vec<u8>> {
        let max_quantizer =
            if input.has_hidden_area { MAX_MASKED_QUANTIZER } else { MAX_QUANTIZER };
        let (mut block_sizes, mut averaged) = (BLOCK_SIZES.iter(), None::<Picture>);
        loop {
            quantizer = quantizer.min(max_quantizer);
            let picture = averaged.as_ref().map_or(input.picture, Picture::get_view);
            let payload = self.call_codec(picture, input, quantizer)?;
            let bytes = payload.as_ref().map(Vec::len);
            match (self.rate_control.find_coarser_quantizer(quantizer, bytes), payload) {
                (Some(coarser), _) if quantizer < max_quantizer => quantizer = coarser,
                (Some(_), _) if let Some(block_size) = block_sizes.next() => {
                    let averaged = averaged.get_or_insert_default();
                    averaged.copy_from(input.picture, 0);
                    averaged.average_blocks(*block_size);
                }
                (_, Some(payload)) => {
                    self.rate_control.record_keyframe(quantizer, payload.len());
                    return Ok(payload);
                }
                (_, None) => {
                    anyhow::bail!("cannot encode a picture of size={}", self.settings.size)
                }
            }
        }
    }

    /// Returns `None` if the picture overflows the codec's buffer.
    fn call_codec(
        &mut self,
        picture: PictureView,
        input: &EncoderInput,
        quantizer: u8,
    ) -> anyhow::Result<Option<Vec<u8>>> {
        let messages = self.unsent_messages.encode_units(self.needs_keyframe);
        let (timestamp, is_keyframe) = (input.timestamp, self.needs_keyframe);
        self.codec.encode_picture(picture, timestamp, quantizer, is_keyframe, &messages)
    }
}

/// Returns the mean absolute difference between the samples of `rows` and of `reference`.
fn compute_difference<'a>(
    rows: impl Iterator<Item = &'a [u8]>,
    reference: &[u8],
    size: PictureSize,
) -> f64 {
    let sums = rows.zip(reference.chunks(size.width as usize)).map(|(row, reference)| {
        // An overflow check would prevent vectorization.
        row.iter().zip(reference).map(|(a, b)| u32::from(a.abs_diff(*b))).fold(0, u32::wrapping_add)
    });
    f64::from(sums.sum::<u32>()) / reference.len().max(1) as f64
}
