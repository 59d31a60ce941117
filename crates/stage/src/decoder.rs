//! Decodes access units to pictures, in decode order.

use anyhow::{Context, anyhow, ensure};
use h264_reader::nal::sps::{ChromaFormat, FrameMbsFlags, VideoSignalType};
use h264_reader::nal::{Nal, RefNal, UnitType, WritableNal};
use openh264::decoder::{DecodedYUV, DecoderConfig, Flush};
use openh264::nal_units;
use trackmesh_media::codec::h264::{AccessUnit, parse_sequence_set};

/// OpenH264 reorders the pictures of the Main and High profiles by a heuristic, which holds one
/// even without B-frames, and its flush leaks picture buffers. It decodes a stream that declares
/// this profile with the same tools, and returns each picture at once.
const SCALABLE_BASELINE_PROFILE_IDC: u8 = 83;
const BASELINE_PROFILE_IDC: u8 = 66;
/// The highest level of OpenH264. The declared one may be too low for the pictures.
const MAX_LEVEL_IDC: u8 = 52;
const START_CODE: [u8; 3] = [0, 0, 1];

/// What a player needs beside the samples to show a picture.
#[derive(Clone, Default, PartialEq)]
pub struct DisplayFormat {
    pub signal_type: Option<VideoSignalType>,
    /// The width and the height of one pixel.
    pub sample_aspect_ratio: Option<(u16, u16)>,
}

impl DisplayFormat {
    pub fn get_black_luma(&self) -> u8 {
        if self.signal_type.as_ref().is_some_and(|it| it.video_full_range_flag) { 0 } else { 16 }
    }
}

pub struct Decoder {
    codec: openh264::decoder::Decoder,
    /// `max_num_reorder_frames`, or 0 if the stream does not declare it.
    pub declared_reorder_depth: usize,
    pub display_format: DisplayFormat,
}

impl Decoder {
    pub fn new() -> anyhow::Result<Self> {
        let config = DecoderConfig::new().flush_after_decode(Flush::NoFlush);
        let codec = openh264::decoder::Decoder::with_api_config(crate::load_library()?, config)?;
        Ok(Self { codec, declared_reorder_depth: 0, display_format: DisplayFormat::default() })
    }

    /// Returns a decoder that can continue with `recovery_point`. Until the stream has recovered,
    /// its pictures are partly black. See `AccessUnit::build_black_references` for `references`.
    pub fn with_black_references(
        recovery_point: &AccessUnit,
        references: Option<u64>,
    ) -> anyhow::Result<Self> {
        let references = recovery_point.build_black_references(references);
        let mut decoder = Self::new()?;
        for picture in references.context("decoding cannot start at this H.264 recovery point")? {
            decoder.decode_picture(&picture.to_annex_b())?;
        }
        Ok(decoder)
    }

    /// Returns `None` if `access_unit` has no picture.
    pub fn decode_picture(&mut self, access_unit: &[u8]) -> anyhow::Result<Option<DecodedYUV<'_>>> {
        let mut input = Vec::with_capacity(access_unit.len());
        for unit in nal_units(access_unit).filter_map(|unit| unit.strip_prefix(&START_CODE)) {
            let length = unit.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1);
            if length == 0 {
                continue;
            }
            let nal = RefNal::new(&unit[..length], &[], true);
            input.extend(START_CODE);
            if nal.header().is_ok_and(|header| header.nal_unit_type() == UnitType::SeqParameterSet)
            {
                self.convert_sequence_set(&unit[..length], &mut input)?;
            } else {
                input.extend(&unit[..length]);
            }
        }
        self.codec.decode(&input).map_err(|error| {
            anyhow!("the H.264 stream is damaged: decoder_state={:#x}", error.native_code())
        })
    }

    fn convert_sequence_set(&mut self, unit: &[u8], output: &mut Vec<u8>) -> anyhow::Result<()> {
        let mut sps = parse_sequence_set(unit).context("invalid H.264 SPS")?;
        sps.level_idc = MAX_LEVEL_IDC;
        let profile_idc = u8::from(sps.profile_idc);
        ensure!(
            sps.chroma_info.chroma_format == ChromaFormat::YUV420
                && sps.chroma_info.bit_depth_luma_minus8 == 0
                && sps.frame_mbs_flags == FrameMbsFlags::Frames,
            "the H.264 stream with profile_idc={profile_idc} is not progressive 8-bit 4:2:0"
        );
        // OpenH264 ignores this flag, and would return wrong pixels.
        ensure!(
            !sps.chroma_info.qpprime_y_zero_transform_bypass_flag,
            "the H.264 stream with profile_idc={profile_idc} is lossless, which is not supported"
        );
        let vui = sps.vui_parameters.take();
        let restrictions = vui.as_ref().and_then(|vui| vui.bitstream_restrictions.as_ref());
        self.declared_reorder_depth =
            restrictions.map_or(0, |restrictions| restrictions.max_num_reorder_frames as usize);
        self.display_format = DisplayFormat {
            sample_aspect_ratio: vui.as_ref().and_then(|vui| vui.aspect_ratio_info.as_ref()?.get()),
            signal_type: vui.and_then(|vui| vui.video_signal_type),
        };
        if profile_idc != BASELINE_PROFILE_IDC {
            sps.profile_idc = SCALABLE_BASELINE_PROFILE_IDC.into();
        }
        let header = RefNal::new(unit, &[], true).header().ok().context("invalid NAL header")?;
        Ok(sps.write_with_header(header, output)?)
    }
}
