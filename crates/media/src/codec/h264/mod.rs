//! H.264 access units in Annex B format.

mod attenuation;
mod black;
mod parameter_sets;

use h264_reader::annexb::AnnexBReader;
use h264_reader::nal::sei::{HeaderType, SeiReader};
use h264_reader::nal::sps::{ChromaFormat, PicOrderCntType, SeqParameterSet};
use h264_reader::nal::{Nal, NalHeader, RefNal, UnitType};
use h264_reader::push::NalFragmentHandler;
use h264_reader::rbsp::BitRead;

pub use self::parameter_sets::{ParameterSetCache, PictureOrder};

const START_CODE: [u8; 4] = [0, 0, 0, 1];
/// Announces a picture of any slice type.
const ACCESS_UNIT_DELIMITER: [u8; 2] = [0x09, 0xf0];
const BASELINE_PROFILE_IDC: u8 = 66;
/// The size of the largest decoded picture buffer.
const MAX_REORDER_DEPTH: u32 = 16;
/// The width of 8K, the largest picture of level 6.
const MAX_PICTURE_PIXELS: u32 = 8192;
/// The index of `level_idc` in an SPS with its NAL header.
const LEVEL_INDEX: usize = 3;
const HIGHEST_LEVEL_IDC: u8 = 62;
const MAX_TRAILING_BYTES: usize = 16;

/// The NAL units of one picture, without start codes.
#[derive(Clone, Debug, Default)]
pub struct AccessUnit {
    units: Vec<Vec<u8>>,
}

#[derive(Default)]
struct UnitCollector {
    units: Vec<Vec<u8>>,
    current: Vec<u8>,
}

impl NalFragmentHandler for UnitCollector {
    fn nal_fragment(&mut self, fragments: &[&[u8]], is_last: bool) {
        fragments.iter().for_each(|fragment| self.current.extend_from_slice(fragment));
        if is_last {
            self.units.push(std::mem::take(&mut self.current));
        }
    }
}

fn get_unit_type(unit: &[u8]) -> Option<UnitType> {
    Some(NalHeader::new(*unit.first()?).ok()?.nal_unit_type())
}

fn is_slice(unit: &[u8]) -> bool {
    matches!(
        get_unit_type(unit),
        Some(
            UnitType::SliceLayerWithoutPartitioningIdr
                | UnitType::SliceLayerWithoutPartitioningNonIdr
        )
    )
}

/// `unit` must not be empty.
fn parse_unit(unit: &[u8]) -> RefNal<'_> {
    RefNal::new(unit, &[], true)
}

/// Parses an SPS as decoders do: its level may be too low for its pictures, and bytes may follow
/// its stop bit. The result has the highest level.
pub fn parse_sequence_set(unit: &[u8]) -> Option<SeqParameterSet> {
    let mut unit = unit.to_vec();
    *unit.get_mut(LEVEL_INDEX)? = HIGHEST_LEVEL_IDC;
    let mut lengths = (LEVEL_INDEX..=unit.len()).rev().take(MAX_TRAILING_BYTES + 1);
    lengths
        .find_map(|length| SeqParameterSet::from_bits(parse_unit(&unit[..length]).rbsp_bits()).ok())
}

/// Returns what follows the start code, if `bytes` starts at a NAL unit.
pub fn strip_start_code(bytes: &[u8]) -> Option<&[u8]> {
    let zero_count = bytes.iter().take_while(|byte| **byte == 0).count();
    bytes[zero_count..].strip_prefix(&[1]).filter(|_| zero_count >= 2)
}

/// What a NAL unit says about the boundaries of access units (H.264, section 7.4.1.2.3).
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum UnitPosition {
    /// Precedes all slices of its picture.
    BeforePicture,
    /// Precedes a slice, which need not be the first of its picture.
    BeforeSlice,
    FirstSlice,
    LaterSlice,
    Other,
}

impl UnitPosition {
    /// `unit` needs only its first 2 bytes.
    pub fn from_unit(unit: &[u8]) -> Self {
        match get_unit_type(unit) {
            Some(UnitType::AccessUnitDelimiter | UnitType::SEI) => Self::BeforePicture,
            Some(
                UnitType::SeqParameterSet
                | UnitType::PicParameterSet
                | UnitType::PrefixNALUnit
                | UnitType::SubsetSeqParameterSet,
            ) => Self::BeforeSlice,
            _ if !is_slice(unit) => Self::Other,
            _ => match parse_unit(unit).rbsp_bits().read_bit("first_mb_in_slice") {
                Ok(true) => Self::FirstSlice,
                _ => Self::LaterSlice,
            },
        }
    }
}

impl AccessUnit {
    /// Omits invalid units, delimiters, and the filler with which encoders pad a constant bitrate.
    pub fn parse(bytes: &[u8]) -> Self {
        let mut reader = AnnexBReader::for_fragment_handler(UnitCollector::default());
        reader.push(bytes);
        reader.reset();
        let mut units = reader.into_fragment_handler().units;
        units.retain(|unit| {
            !matches!(
                get_unit_type(unit),
                None | Some(UnitType::AccessUnitDelimiter | UnitType::FillerData)
            )
        });
        Self { units }
    }

    /// Starts with a delimiter, which MPEG-TS requires.
    pub fn to_annex_b(&self) -> Vec<u8> {
        let mut parts = vec![&[][..], &ACCESS_UNIT_DELIMITER];
        parts.extend(self.units.iter().map(Vec::as_slice));
        parts.join(&START_CODE[..])
    }

    fn iter_units(&self, unit_type: UnitType) -> impl Iterator<Item = &Vec<u8>> {
        self.units.iter().filter(move |unit| get_unit_type(unit) == Some(unit_type))
    }

    fn has_unit(&self, unit_type: UnitType) -> bool {
        self.iter_units(unit_type).next().is_some()
    }

    /// Returns whether this is an IDR picture, after which no picture refers to an earlier one.
    pub fn is_keyframe(&self) -> bool {
        self.has_unit(UnitType::SliceLayerWithoutPartitioningIdr)
    }

    /// Returns whether a decoder can start here, as with intra refresh or an open GOP. Later
    /// pictures may still be predicted from earlier ones.
    pub fn is_recovery_point(&self) -> bool {
        let mut scratch = Vec::new();
        self.has_picture()
            && self.iter_units(UnitType::SEI).any(|unit| {
                let mut reader =
                    SeiReader::from_rbsp_bytes(parse_unit(unit).rbsp_bytes(), &mut scratch);
                std::iter::from_fn(|| Some(reader.next().ok()??.payload_type))
                    .any(|payload_type| payload_type == HeaderType::RecoveryPoint)
            })
    }

    pub fn has_picture(&self) -> bool {
        self.find_first_slice().is_some()
    }

    fn find_first_slice(&self) -> Option<&[u8]> {
        self.units.iter().map(Vec::as_slice).find(|unit| is_slice(unit))
    }

    /// Returns `None` unless the access unit has a valid SPS and a PPS. Among several, it takes the
    /// SPS that its picture uses.
    pub fn parse_format(&self) -> Option<VideoFormat> {
        let mut sets = self.iter_units(UnitType::SeqParameterSet);
        let (mut unit, mut cache) = (sets.next()?.as_slice(), ParameterSetCache::default());
        if sets.next().is_some() {
            cache.store_sets(self);
            unit = cache.list_active_sets(self).first().copied().unwrap_or(unit);
        }
        let sps = parse_sequence_set(unit)?;
        self.has_unit(UnitType::PicParameterSet).then(|| VideoFormat::from(&sps))
    }
}

/// In pixels, at most `MAX_PICTURE_PIXELS` each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PictureSize {
    width: u32,
    height: u32,
}

impl Default for PictureSize {
    fn default() -> Self {
        Self { width: 1280, height: 720 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VideoFormat {
    /// The default if the SPS has an invalid or larger size.
    pub size: PictureSize,
    /// The most frames that precede a frame in decode order and follow it in presentation order.
    pub reorder_depth: u32,
    pub is_8_bit_yuv420: bool,
}

impl From<&SeqParameterSet> for VideoFormat {
    fn from(sps: &SeqParameterSet) -> Self {
        let vui = sps.vui_parameters.as_ref();
        let reorder_depth = match vui.and_then(|vui| vui.bitstream_restrictions.as_ref()) {
            Some(restrictions) => restrictions.max_num_reorder_frames,
            None if u8::from(sps.profile_idc) == BASELINE_PROFILE_IDC => 0,
            None if matches!(sps.pic_order_cnt, PicOrderCntType::TypeTwo) => 0,
            None => sps.max_num_ref_frames,
        };
        let size = match sps.pixel_dimensions() {
            Ok((width @ 1..=MAX_PICTURE_PIXELS, height @ 1..=MAX_PICTURE_PIXELS)) => {
                PictureSize { width, height }
            }
            _ => PictureSize::default(),
        };
        Self {
            size,
            reorder_depth: reorder_depth.min(MAX_REORDER_DEPTH),
            is_8_bit_yuv420: sps.chroma_info.chroma_format == ChromaFormat::YUV420
                && sps.chroma_info.bit_depth_luma_minus8 == 0,
        }
    }
}
