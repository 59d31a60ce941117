//! Decodes access units to pictures, in decode order.

mod backend;
mod builtin;
mod libavcodec;
mod recovery;

use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use h264_reader::nal::sps::{ChromaFormat, FrameMbsFlags, SeqParameterSet};
use h264_reader::nal::{NalHeader, UnitType};
use trackmesh_media::codec::h264::{
    AccessUnit, ParameterSetCache, VideoFormat, parse_sequence_set, strip_start_code,
};

use self::backend::Codec;
pub use self::backend::{DecodedPicture, DecoderBackend};
pub use self::recovery::Recovery;
use crate::display::{DisplayFormat, DisplayMessages};

const START_CODE: [u8; 3] = [0, 0, 1];
const INVALID_SPS_MESSAGE: &str =
    "the H.264 stream has an invalid SPS, or more pixels than 8192x4352";

/// A picture with what its access unit says about showing it.
pub struct SourcePicture {
    pub samples: DecodedPicture,
    pub format: DisplayFormat,
    pub messages: DisplayMessages,
}

pub enum DecoderOutput {
    NoPicture,
    /// The picture was not required.
    Omitted,
    Picture(SourcePicture),
}

/// How many pictures can precede one in decode order and follow it in presentation order.
#[derive(Clone, Copy)]
pub enum ReorderDepth {
    Declared(usize),
    /// The SPS does not say, but allows this many.
    AtMost(usize),
}

pub struct Decoder {
    codec: Codec,
    /// That of the latest decoded picture.
    sps: Option<SeqParameterSet>,
    sets: ParameterSetCache,
    /// The `frame_num` that shows that no reference picture was lost.
    next_frame_number: Option<u32>,
    messages: DisplayMessages,
    /// Whether `sets` may have changed since `codec` got them.
    has_unsent_sets: bool,
    /// Those of the latest picture of the built-in decoder. `None` where each is a missing macroblock.
    zero_pixels: Option<BTreeSet<[usize; 2]>>,
}

impl Decoder {
    pub fn new(backend: DecoderBackend) -> anyhow::Result<Self> {
        Ok(Self {
            codec: backend.create_codec()?,
            sps: None,
            sets: ParameterSetCache::default(),
            next_frame_number: None,
            messages: DisplayMessages::default(),
            has_unsent_sets: true,
            zero_pixels: Some(BTreeSet::new()),
        })
    }

    /// Returns a decoder that can continue with `recovery_point`. Until the stream has recovered,
    /// its pictures are partly black. See `AccessUnit::build_black_references` for `references`.
    pub fn with_black_references(
        backend: DecoderBackend,
        recovery_point: &AccessUnit,
        references: Option<u64>,
    ) -> anyhow::Result<Self> {
        let references = recovery_point.build_black_references(references);
        let mut decoder = Self::new(backend)?;
        for picture in references.context("decoding cannot start at this H.264 recovery point")? {
            decoder.decode_picture(&picture, false)?;
        }
        Ok(decoder)
    }

    pub fn get_reorder_depth(&self) -> ReorderDepth {
        let Some(sps) = &self.sps else { return ReorderDepth::Declared(0) };
        let depth = VideoFormat::from(sps).reorder_depth as usize;
        match sps.vui_parameters.as_ref().and_then(|vui| vui.bitstream_restrictions.as_ref()) {
            Some(_) => ReorderDepth::Declared(depth),
            None => ReorderDepth::AtMost(depth),
        }
    }

    /// Unless `is_required`, the picture is decoded only if later ones may refer to it.
    pub fn decode_picture(
        &mut self,
        access_unit: &AccessUnit,
        is_required: bool,
    ) -> anyhow::Result<DecoderOutput> {
        self.check_frame_number(access_unit)?;
        self.messages.start_picture(access_unit.is_keyframe());
        self.has_unsent_sets |= access_unit.is_keyframe();
        let (bytes, mut slices) = (access_unit.to_annex_b(), Vec::new());
        for unit in openh264::nal_units(&bytes).filter_map(strip_start_code) {
            let Some(header) = unit.first().and_then(|it| NalHeader::new(*it).ok()) else {
                continue;
            };
            match header.nal_unit_type() {
                UnitType::SeqParameterSet => {
                    // `sets` ignores an invalid one, and would keep an earlier one with its ID.
                    parse_sequence_set(unit).context(INVALID_SPS_MESSAGE)?;
                    self.has_unsent_sets = true;
                }
                UnitType::PicParameterSet => self.has_unsent_sets = true,
                UnitType::SliceLayerWithoutPartitioningIdr
                | UnitType::SliceLayerWithoutPartitioningNonIdr
                    if is_required || header.nal_ref_idc() > 0 =>
                {
                    slices.extend([&START_CODE, unit]);
                    if matches!(self.codec, Codec::Builtin(_)) && self.sets.is_cabac_slice(unit) {
                        slices.push(&builtin::CABAC_SUFFIX);
                    }
                }
                UnitType::SEI => self.messages.record_unit(unit),
                _ => {}
            }
        }
        if !access_unit.has_picture() {
            return Ok(DecoderOutput::NoPicture);
        }
        if slices.is_empty() {
            return Ok(DecoderOutput::Omitted);
        }
        // A stream may also carry unused sets, and `rust_h264` sizes its buffer by the last SPS.
        let mut input = Vec::new();
        if std::mem::take(&mut self.has_unsent_sets) {
            let sets = self.sets.list_active_sets(access_unit);
            self.sps = sets.first().map(|unit| parse_supported_format(unit)).transpose()?;
            input.extend(sets.into_iter().flat_map(|unit| [&START_CODE, unit]));
        }
        let sps =
            self.sps.as_ref().context("the H.264 stream has a picture before its SPS or PPS")?;
        input.extend(slices);
        let samples = self.codec.decode_picture(&input.concat(), sps);
        let format = DisplayFormat::from(sps);
        let samples = samples
            .and_then(|samples| self.check_macroblocks(access_unit, &samples).map(|()| samples))
            .context("the H.264 stream is damaged")?;
        if !is_required {
            return Ok(DecoderOutput::Omitted);
        }
        let messages = self.messages.clone();
        Ok(DecoderOutput::Picture(SourcePicture { samples, format, messages }))
    }

    /// The built-in decoder leaves a missing macroblock zero, which is also the green of an unfilled
    /// capture buffer. Unlike the former, the latter changes with weaker colors and gray references.
    fn check_macroblocks(
        &mut self,
        access_unit: &AccessUnit,
        samples: &DecodedPicture,
    ) -> anyhow::Result<()> {
        if !matches!(self.codec, Codec::Builtin(_)) {
            return Ok(());
        }
        let pixels = builtin::list_zero_pixels(samples.get_view());
        let is_new = |pixel: &&_| self.zero_pixels.as_ref().is_none_or(|it| !it.contains(*pixel));
        if let Some([x, y]) = pixels.iter().find(is_new)
            && (self.zero_pixels.is_none() || self.decode_attenuated_copy(access_unit).is_none())
        {
            bail!("the frame lacks the macroblock at x={x}, y={y}");
        }
        self.zero_pixels = Some(pixels);
        Ok(())
    }

    fn decode_attenuated_copy(&self, access_unit: &AccessUnit) -> Option<DecoderOutput> {
        let copy = self.sets.attenuate_chroma(access_unit)?;
        let decoder = match copy.is_keyframe() {
            true => Self::new(DecoderBackend::Builtin),
            false => Self::with_black_references(DecoderBackend::Builtin, &copy, None),
        };
        Self { zero_pixels: None, ..decoder.ok()? }.decode_picture(&copy, true).ok()
    }

    /// Both codecs would predict from an older picture in place of a lost one. An SPS that allows
    /// gaps in `frame_num` does not show whether a gap is a loss, so each counts as one.
    fn check_frame_number(&mut self, access_unit: &AccessUnit) -> anyhow::Result<()> {
        self.sets.store_sets(access_unit);
        if !access_unit.has_picture() {
            return Ok(());
        }
        let order = self.sets.parse_picture_order(access_unit);
        let next = order.map(|order| order.successor_frame_number);
        let expected = std::mem::replace(&mut self.next_frame_number, next);
        if let Some((order, expected)) = order.zip(expected).filter(|_| !access_unit.is_keyframe())
        {
            let frame_num = order.frame_number;
            ensure!(
                frame_num == expected,
                "the H.264 stream lacks a reference picture before frame_num={frame_num}"
            );
        }
        Ok(())
    }
}

fn parse_supported_format(unit: &[u8]) -> anyhow::Result<SeqParameterSet> {
    let sps = parse_sequence_set(unit).context(INVALID_SPS_MESSAGE)?;
    let chroma = &sps.chroma_info;
    ensure!(
        sps.frame_mbs_flags == FrameMbsFlags::Frames,
        "the H.264 stream is interlaced, not progressive 8-bit 4:2:0; deinterlace it in the encoder"
    );
    let bit_depth = 8 + chroma.bit_depth_luma_minus8.max(chroma.bit_depth_chroma_minus8);
    ensure!(
        chroma.chroma_format == ChromaFormat::YUV420 && bit_depth == 8,
        "the H.264 stream with chroma_format={:?} and bit_depth={bit_depth} is not progressive \
         8-bit 4:2:0; set the encoder's pixel format to yuv420p or NV12",
        chroma.chroma_format,
    );
    ensure!(
        !chroma.qpprime_y_zero_transform_bypass_flag,
        "the H.264 stream is lossless, which is not supported; set a bitrate in the encoder"
    );
    Ok(sps)
}
