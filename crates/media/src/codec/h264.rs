//! H.264 access units in Annex B format.

use h264_reader::annexb::AnnexBReader;
use h264_reader::nal::sps::{ChromaFormat, PicOrderCntType, SeqParameterSet};
use h264_reader::nal::{Nal, NalHeader, RefNal, UnitType};
use h264_reader::push::NalFragmentHandler;

const START_CODE: [u8; 4] = [0, 0, 0, 1];
/// Announces a picture of any slice type.
const ACCESS_UNIT_DELIMITER: [u8; 2] = [0x09, 0xf0];
const BASELINE_PROFILE_IDC: u8 = 66;
/// The size of the largest decoded picture buffer.
const MAX_REORDER_DEPTH: u32 = 16;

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

/// Returns what follows the start code, if `bytes` starts at a NAL unit.
pub fn strip_start_code(bytes: &[u8]) -> Option<&[u8]> {
    let zero_count = bytes.iter().take_while(|byte| **byte == 0).count();
    bytes[zero_count..].strip_prefix(&[1]).filter(|_| zero_count >= 2)
}

/// Returns whether `unit` is a slice whose `first_mb_in_slice` is not 0, which is coded as a 1 bit.
pub fn is_continuation_slice(unit: &[u8]) -> bool {
    matches!(
        get_unit_type(unit),
        Some(
            UnitType::SliceLayerWithoutPartitioningIdr
                | UnitType::SliceLayerWithoutPartitioningNonIdr
        )
    ) && unit.get(1).is_some_and(|byte| byte.leading_zeros() > 0)
}

/// Returns the offset of the start code of the first access unit delimiter.
pub fn find_delimiter(bytes: &[u8]) -> Option<usize> {
    let pattern = [0, 0, 1, ACCESS_UNIT_DELIMITER[0]];
    let offset = bytes.windows(pattern.len()).position(|window| window == pattern)?;
    Some(offset - usize::from(bytes[..offset].ends_with(&[0])))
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

    pub fn has_picture(&self) -> bool {
        self.is_keyframe() || self.has_unit(UnitType::SliceLayerWithoutPartitioningNonIdr)
    }

    /// Returns `None` unless the access unit has a valid SPS and a PPS.
    pub fn parse_format(&self) -> Option<VideoFormat> {
        let unit = self.iter_units(UnitType::SeqParameterSet).next()?;
        let sps = SeqParameterSet::from_bits(RefNal::new(unit, &[], true).rbsp_bits()).ok()?;
        self.has_unit(UnitType::PicParameterSet).then(|| VideoFormat::from(&sps))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VideoFormat {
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
        Self {
            reorder_depth: reorder_depth.min(MAX_REORDER_DEPTH),
            is_8_bit_yuv420: sps.chroma_info.chroma_format == ChromaFormat::YUV420
                && sps.chroma_info.bit_depth_luma_minus8 == 0,
        }
    }
}

/// The latest parameter sets of an encoder that does not repeat them.
#[derive(Default)]
pub struct ParameterSetCache {
    sequence_sets: Vec<Vec<u8>>,
    picture_sets: Vec<Vec<u8>>,
}

impl ParameterSetCache {
    /// Stores the parameter sets of `access_unit`, and inserts those that a keyframe lacks.
    pub fn complete_access_unit(&mut self, access_unit: &mut AccessUnit) {
        let mut insertion_index = 0;
        for (unit_type, cached) in [
            (UnitType::SeqParameterSet, &mut self.sequence_sets),
            (UnitType::PicParameterSet, &mut self.picture_sets),
        ] {
            let has_type = |unit: &Vec<u8>| get_unit_type(unit) == Some(unit_type);
            if let Some(index) = access_unit.units.iter().rposition(has_type) {
                *cached = access_unit.iter_units(unit_type).cloned().collect();
                insertion_index = index + 1;
            } else if access_unit.is_keyframe() {
                access_unit.units.splice(insertion_index..insertion_index, cached.iter().cloned());
                insertion_index += cached.len();
            }
        }
    }
}
