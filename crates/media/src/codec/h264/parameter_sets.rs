//! The parameter sets of one H.264 stream, which an encoder may send once and at any position.

use std::collections::BTreeMap;

use h264_reader::Context;
use h264_reader::nal::pps::PicParameterSet;
use h264_reader::nal::slice::{
    DecRefPicMarking, MemoryManagementControlOperation, PicOrderCountLsb, SliceHeader,
};
use h264_reader::nal::sps::PicOrderCntType;
use h264_reader::nal::{Nal, UnitType};
use h264_reader::rbsp::BitRead;

use super::attenuation::build_attenuating_set;
use super::{AccessUnit, get_unit_type, is_slice, parse_sequence_set, parse_unit};

/// Exceeds a parameter set with all scaling lists, and bounds the cache.
const MAX_UNIT_BYTES: usize = 4096;
const MAX_PICTURE_SET_ID: u32 = 255;

/// What a picture's headers say about its time.
#[derive(Clone, Copy, Default)]
pub struct PictureOrder {
    /// `pic_order_cnt_lsb` and its modulus, if the stream codes them.
    pub count: Option<(i64, i64)>,
    pub frame_interval_us: Option<i64>,
    pub frame_number: u32,
    pub frame_number_modulus: u32,
    pub is_reference: bool,
    /// The short-term references that its marking removes. Bit 0 is the previous `frame_num`.
    pub removed_references: u64,
    pub max_reference_count: u32,
    /// The values of `frame_num` that the next frame or field may have, unless the SPS allows any.
    pub next_frame_numbers: Option<[u32; 2]>,
    /// The `frame_num` of the next picture of a progressive stream that lacks no reference.
    pub successor_frame_number: u32,
}

#[derive(Default)]
pub struct ParameterSetCache {
    /// NAL units by ID.
    sequence_sets: BTreeMap<u32, Vec<u8>>,
    /// NAL units by ID, each with the ID of its SPS.
    picture_sets: BTreeMap<u32, (u32, Vec<u8>)>,
    /// The sets that are valid together.
    context: Context,
    /// Whether sets that came without a picture have not been passed on yet.
    has_unsent_sets: bool,
}

/// Returns the Exp-Golomb value at `index` of a NAL unit that starts with such values.
fn read_leading_value(unit: &[u8], index: usize) -> Option<u32> {
    let mut bits = parse_unit(unit).rbsp_bits();
    (0..=index).try_fold(0, |_, _| bits.read_ue("leading value").ok())
}

fn parse_picture_set(context: &Context, unit: &[u8]) -> Option<PicParameterSet> {
    PicParameterSet::from_bits(context, parse_unit(unit).rbsp_bits()).ok()
}

impl ParameterSetCache {
    pub fn store_sets(&mut self, access_unit: &AccessUnit) {
        let iter_sets =
            |unit_type| access_unit.iter_units(unit_type).filter(|set| set.len() <= MAX_UNIT_BYTES);
        for unit in iter_sets(UnitType::SeqParameterSet) {
            let Some(sps) = parse_sequence_set(unit) else {
                continue;
            };
            let id = u32::from(sps.id().id());
            self.context.put_seq_param_set(sps);
            let previous = self.sequence_sets.insert(id, unit.clone());
            if previous.as_ref() != Some(unit) {
                self.validate_picture_sets(id);
            }
        }
        for unit in iter_sets(UnitType::PicParameterSet) {
            if let [Some(id @ ..=MAX_PICTURE_SET_ID), Some(sequence_set_id)] =
                [0, 1].map(|index| read_leading_value(unit, index))
            {
                self.picture_sets.insert(id, (sequence_set_id, unit.clone()));
                if let Some(pps) = parse_picture_set(&self.context, unit) {
                    self.context.put_pic_param_set(pps);
                }
            }
        }
    }

    /// The syntax of a PPS depends on its SPS, so a new SPS may invalidate it.
    fn validate_picture_sets(&mut self, sequence_set_id: u32) {
        self.picture_sets.retain(|_, (id, unit)| {
            *id != sequence_set_id
                || parse_picture_set(&self.context, unit)
                    .map(|pps| self.context.put_pic_param_set(pps))
                    .is_some()
        });
    }

    /// Stores the parameter sets of `access_unit`. A keyframe or recovery point then starts with its
    /// SPS and with every PPS that its group of pictures may use.
    pub fn complete_access_unit(&mut self, access_unit: &mut AccessUnit) {
        self.store_sets(access_unit);
        if !access_unit.has_picture() {
            self.has_unsent_sets = true;
            return;
        }
        if !(std::mem::take(&mut self.has_unsent_sets)
            || access_unit.is_keyframe()
            || access_unit.is_recovery_point())
        {
            return;
        }
        let sets = self.list_active_sets(access_unit);
        access_unit.units.retain(|unit| {
            !matches!(
                get_unit_type(unit),
                Some(UnitType::SeqParameterSet | UnitType::PicParameterSet)
            )
        });
        access_unit.units.splice(..0, sets.into_iter().map(Vec::from));
    }

    /// Lists the SPS that the picture of `access_unit` uses, and then every PPS of that SPS.
    /// The list is empty unless the picture's own SPS and PPS are stored.
    pub fn list_active_sets(&self, access_unit: &AccessUnit) -> Vec<&[u8]> {
        let picture_set_id =
            access_unit.find_first_slice().and_then(|it| read_leading_value(it, 2));
        let sequence_set_id = picture_set_id.and_then(|id| Some(self.picture_sets.get(&id)?.0));
        let Some(sequence_set) = sequence_set_id.and_then(|id| self.sequence_sets.get(&id)) else {
            return Vec::new();
        };
        let picture_sets =
            self.picture_sets.values().filter(|(id, _)| Some(*id) == sequence_set_id);
        let sets = [sequence_set].into_iter().chain(picture_sets.map(|(_, unit)| unit));
        sets.map(Vec::as_slice).collect()
    }

    /// Returns the picture of `access_unit` with its sets, changed so that its chroma stays closer to
    /// its prediction. It has the same macroblocks.
    pub fn attenuate_chroma(&self, access_unit: &AccessUnit) -> Option<AccessUnit> {
        let sets = self.list_active_sets(access_unit);
        let (sequence_set, picture_sets) = sets.split_first()?;
        let picture_sets = picture_sets.iter().flat_map(|it| parse_picture_set(&self.context, it));
        let mut units = vec![sequence_set.to_vec()];
        units.extend(picture_sets.map(|pps| build_attenuating_set(&pps)));
        units.extend(access_unit.units.iter().filter(|unit| is_slice(unit)).cloned());
        Some(AccessUnit { units })
    }

    /// Returns false also if the PPS of the NAL unit `slice` is not stored.
    pub fn is_cabac_slice(&self, slice: &[u8]) -> bool {
        let picture_set = read_leading_value(slice, 2).and_then(|id| self.picture_sets.get(&id));
        let pps = picture_set.and_then(|(_, unit)| parse_picture_set(&self.context, unit));
        pps.is_some_and(|pps| pps.entropy_coding_mode_flag)
    }

    /// Returns `None` unless the first slice has a valid header and its sets are stored.
    pub fn parse_picture_order(&self, access_unit: &AccessUnit) -> Option<PictureOrder> {
        let slice = parse_unit(access_unit.find_first_slice()?);
        let (header, sps, _) = SliceHeader::from_bits(
            &self.context,
            &mut slice.rbsp_bits(),
            slice.header().ok()?,
            None,
        )
        .ok()?;
        let count = match (header.pic_order_cnt_lsb, &sps.pic_order_cnt) {
            (
                Some(
                    PicOrderCountLsb::Frame(count)
                    | PicOrderCountLsb::FieldsAbsolute { pic_order_cnt_lsb: count, .. },
                ),
                PicOrderCntType::TypeZero { log2_max_pic_order_cnt_lsb_minus4 },
            ) => Some((count.into(), 1 << (log2_max_pic_order_cnt_lsb_minus4 + 4))),
            _ => None,
        };
        let frame_rate = sps.fps().filter(|rate| (1.0..=240.0).contains(rate));
        let frame_interval_us = frame_rate.map(|rate| (1e6 / rate) as i64);
        let frame_number = u32::from(header.frame_num);
        let frame_number_modulus = 1 << sps.log2_max_frame_num();
        let is_reference = header.dec_ref_pic_marking.is_some();
        let is_reset = |operation: &_| {
            matches!(operation, MemoryManagementControlOperation::AllRefPicturesUnused)
        };
        let operations = match &header.dec_ref_pic_marking {
            Some(DecRefPicMarking::Adaptive(list)) => &list[..],
            _ => &[],
        };
        let current_number = if operations.iter().any(is_reset) { 0 } else { frame_number };
        let numbers = [current_number, (current_number + 1) % frame_number_modulus];
        let removed_references = operations.iter().fold(0, |mask, operation| match *operation {
            MemoryManagementControlOperation::ShortTermUnusedForRef {
                difference_of_pic_nums_minus1: distance,
            } => mask | 1_u64.checked_shl(distance).unwrap_or(0),
            _ => mask,
        });
        Some(PictureOrder {
            count,
            frame_interval_us,
            frame_number,
            frame_number_modulus,
            is_reference,
            removed_references,
            max_reference_count: sps.max_num_ref_frames.max(1),
            next_frame_numbers: (!sps.gaps_in_frame_num_value_allowed_flag).then_some(numbers),
            successor_frame_number: numbers[usize::from(is_reference)],
        })
    }
}
