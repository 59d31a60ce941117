//! Copies of pictures with weaker colors, which show how far a decoder has come.

use h264_reader::nal::pps::PicParameterSet;
use h264_reader::rbsp::BitWrite;

use super::black::{PPS_HEADER, build_unit, write_values};

const MIN_CHROMA_QUANTIZER_OFFSET: i32 = -12;

/// Returns a PPS with which the slices of `pps` have the same syntax, and smaller chroma residuals.
pub(super) fn build_attenuating_set(pps: &PicParameterSet) -> Vec<u8> {
    build_unit(PPS_HEADER, |bits| {
        let ids = [pps.pic_parameter_set_id.id(), pps.seq_parameter_set_id.id()];
        write_values(bits, &ids.map(u32::from))?;
        bits.write_bit(pps.entropy_coding_mode_flag)?;
        bits.write_bit(pps.bottom_field_pic_order_in_frame_present_flag)?;
        // `num_slice_groups_minus1`.
        bits.write_ue(0)?;
        bits.write_ue(pps.num_ref_idx_l0_default_active_minus1)?;
        bits.write_ue(pps.num_ref_idx_l1_default_active_minus1)?;
        bits.write_bit(pps.weighted_pred_flag)?;
        bits.write::<2, _>(pps.weighted_bipred_idc)?;
        bits.write_se(pps.pic_init_qp_minus26)?;
        bits.write_se(pps.pic_init_qs_minus26)?;
        bits.write_se(MIN_CHROMA_QUANTIZER_OFFSET)?;
        bits.write_bit(pps.deblocking_filter_control_present_flag)?;
        bits.write_bit(pps.constrained_intra_pred_flag)?;
        bits.write_bit(pps.redundant_pic_cnt_present_flag)?;
        let Some(extension) = &pps.extension else { return Ok(()) };
        bits.write_bit(extension.transform_8x8_mode_flag)?;
        // `pic_scaling_matrix_present_flag`.
        bits.write_bit(false)?;
        bits.write_se(MIN_CHROMA_QUANTIZER_OFFSET)
    })
}
