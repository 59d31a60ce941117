//! Black pictures, which are simple enough to write without an encoder.

use std::io;

use h264_reader::nal::UnitType;
use h264_reader::nal::sps::{PicOrderCntType, SeqParameterSet};
use h264_reader::rbsp::{BitWrite, BitWriter, ByteWriter};

use super::{
    AccessUnit, BASELINE_PROFILE_IDC, MAX_PICTURE_PIXELS, ParameterSetCache, PictureSize,
    parse_sequence_set,
};

const SPS_HEADER: u8 = 0x67;
const IDR_HEADER: u8 = 0x65;
pub(super) const PPS_HEADER: u8 = 0x68;
const REFERENCE_SLICE_HEADER: u8 = 0x61;
/// Bounds the decoder's work at a recovery point. Encoders use a `frame_num` of up to 8 bits.
const MAX_REFERENCE_COUNT: u32 = 1024;
const CONSTRAINED_BASELINE_FLAGS: u8 = 0xc0;
/// Level 4 allows this many macroblocks, and level 5.1 those of 4K.
const MAX_LEVEL_4_MACROBLOCKS: u32 = 8192;
const MAX_LEVEL_5_MACROBLOCKS: u32 = 36_864;
const MACROBLOCK_PIXELS: u32 = 16;
const P_SLICE_TYPE: u32 = 5;
const I_SLICE_TYPE: u32 = 7;
const PCM_MACROBLOCK_TYPE: u32 = 25;
/// `I_16x16` with DC prediction and no AC coefficients.
const DC_MACROBLOCK_TYPE: u32 = 3;
const BLACK_LUMA: u8 = 16;
const NEUTRAL_CHROMA: u8 = 128;

type UnitWriter<'a> = BitWriter<ByteWriter<&'a mut Vec<u8>>>;

pub(super) fn build_unit(
    header: u8,
    write_fields: impl FnOnce(&mut UnitWriter) -> io::Result<()>,
) -> Vec<u8> {
    let mut unit = vec![header];
    let mut bits = BitWriter::new(ByteWriter::new(&mut unit));
    write_fields(&mut bits)
        .and_then(|()| bits.write_rbsp_trailing_bits())
        .expect("each value fits its field");
    unit
}

pub(super) fn write_values(bits: &mut UnitWriter, values: &[u32]) -> io::Result<()> {
    values.iter().try_for_each(|value| bits.write_ue(*value))
}

/// CAVLC with one slice group, and every other field 0.
fn build_picture_set(sequence_set_id: u32) -> Vec<u8> {
    build_unit(PPS_HEADER, |bits| {
        write_values(bits, &[0, sequence_set_id])?;
        bits.write::<14, _>(0b00_111_000_111_000_u16)
    })
}

impl PictureSize {
    fn count_macroblocks(self) -> [u32; 2] {
        [self.width, self.height].map(|pixels| pixels.div_ceil(MACROBLOCK_PIXELS))
    }

    fn write_sequence_set(self, bits: &mut UnitWriter) -> io::Result<()> {
        let [column_count, row_count] = self.count_macroblocks();
        let level_idc = match column_count * row_count {
            ..=MAX_LEVEL_4_MACROBLOCKS => 40,
            count if count <= MAX_LEVEL_5_MACROBLOCKS => 51,
            _ => 60,
        };
        for byte in [BASELINE_PROFILE_IDC, CONSTRAINED_BASELINE_FLAGS, level_idc] {
            bits.write::<8, _>(byte)?;
        }
        // The ID, `log2_max_frame_num_minus4`, `pic_order_cnt_type` and `max_num_ref_frames`.
        write_values(bits, &[0, 0, 2, 1])?;
        // No gaps in `frame_num`.
        bits.write_bit(false)?;
        write_values(bits, &[column_count - 1, row_count - 1])?;
        // `frame_mbs_only_flag`, `direct_8x8_inference_flag` and `frame_cropping_flag`.
        bits.write::<3, _>(0b111_u8)?;
        let right_offset = (column_count * MACROBLOCK_PIXELS - self.width) / 2;
        let bottom_offset = (row_count * MACROBLOCK_PIXELS - self.height) / 2;
        write_values(bits, &[0, right_offset, 0, bottom_offset])?;
        // A VUI with only a bitstream restriction, whose reorder depth of 0 lets a decoder show
        // the picture at once.
        bits.write::<11, _>(0b100_0000_0011_u16)?;
        write_values(bits, &[0, 0, 15, 15, 0, 1])
    }

    fn write_slice(self, bits: &mut UnitWriter, idr_pic_id: u32) -> io::Result<()> {
        // `first_mb_in_slice`, `slice_type` and the PPS ID.
        write_values(bits, &[0, I_SLICE_TYPE, 0])?;
        // `frame_num`.
        bits.write::<4, _>(0_u8)?;
        bits.write_ue(idr_pic_id)?;
        self.write_intra_picture(bits)
    }

    /// The first macroblock holds black samples, and each other one is predicted from it.
    fn write_intra_picture(self, bits: &mut UnitWriter) -> io::Result<()> {
        // The two flags of `dec_ref_pic_marking`, and `slice_qp_delta`.
        bits.write::<2, _>(0_u8)?;
        bits.write_se(0)?;
        bits.write_ue(PCM_MACROBLOCK_TYPE)?;
        while bits.writer().is_none() {
            bits.write_bit(false)?;
        }
        for sample in [BLACK_LUMA; 256].into_iter().chain([NEUTRAL_CHROMA; 128]) {
            bits.write::<8, _>(sample)?;
        }
        let [column_count, row_count] = self.count_macroblocks();
        for index in 1..column_count * row_count {
            // With DC prediction of chroma, and `mb_qp_delta`.
            write_values(bits, &[DC_MACROBLOCK_TYPE, 0, 0])?;
            // The `coeff_token` of no coefficients has another code next to a PCM macroblock.
            let is_next_to_pcm = index == 1 || index == column_count;
            if is_next_to_pcm { bits.write::<6, _>(0b11_u8) } else { bits.write_bit(true) }?;
        }
        Ok(())
    }
}

/// Returns the black picture `index` of a progressive stream. Those after the first skip each macroblock.
/// With `keeps_previous`, the picture before it remains a reference.
fn build_reference_slice(
    sps: &SeqParameterSet,
    size: PictureSize,
    index: u32,
    keeps_previous: bool,
) -> Vec<u8> {
    let (header, slice_type) = if index == 0 {
        (IDR_HEADER, I_SLICE_TYPE)
    } else {
        (REFERENCE_SLICE_HEADER, P_SLICE_TYPE)
    };
    let write_counter = |bits: &mut UnitWriter, bit_count: u8, value: u32| {
        bits.write_var(bit_count.into(), value % (1 << bit_count))
    };
    build_unit(header, |bits| {
        write_values(bits, &[0, slice_type, 0])?;
        write_counter(bits, sps.log2_max_frame_num(), index)?;
        if index == 0 {
            // `idr_pic_id`.
            bits.write_ue(0)?;
        }
        match sps.pic_order_cnt {
            PicOrderCntType::TypeZero { log2_max_pic_order_cnt_lsb_minus4: bit_count } => {
                write_counter(bits, bit_count + 4, 2 * index)?;
            }
            PicOrderCntType::TypeOne { delta_pic_order_always_zero_flag: false, .. } => {
                bits.write_se(0)?
            }
            _ => {}
        }
        if index == 0 {
            return size.write_intra_picture(bits);
        }
        // The default reference list, and `adaptive_ref_pic_marking_mode_flag`.
        bits.write::<3, _>(u8::from(!keeps_previous))?;
        if !keeps_previous {
            // The operation 1 for the previous `frame_num`, and the end of the list.
            write_values(bits, &[1, 0, 0])?;
        }
        // `slice_qp_delta` and `mb_skip_run`.
        write_values(bits, &[0, size.count_macroblocks().iter().product()])
    })
}

impl AccessUnit {
    /// Returns black pictures, from an IDR picture on, that stand in for those before this recovery
    /// point. It must have the parameter sets of progressive 8-bit 4:2:0.
    ///
    /// `references` has a bit for each one that remains a reference, with bit 0 for the last. It
    /// defaults to the latest ones, which is right unless the encoder marks references itself.
    pub fn build_black_references(&self, references: Option<u64>) -> Option<Vec<Self>> {
        let mut sets = ParameterSetCache::default();
        sets.store_sets(self);
        let order = sets.parse_picture_order(self)?;
        let sequence_set = self.iter_units(UnitType::SeqParameterSet).next()?;
        let sps = parse_sequence_set(sequence_set)?;
        let [width, height] = [sps.pic_width_in_mbs_minus1, sps.pic_height_in_map_units_minus1]
            .map(|count| count.saturating_add(1).saturating_mul(MACROBLOCK_PIXELS));
        let size =
            (width.max(height) <= MAX_PICTURE_PIXELS).then_some(PictureSize { width, height })?;
        let references = references.unwrap_or((1 << order.max_reference_count.min(16)) - 1) | 1;
        let needs_wrap = order.frame_number <= references.ilog2();
        let count = order.frame_number + u32::from(needs_wrap) * order.frame_number_modulus;
        let build_picture = |index: u32| {
            let keeps_previous =
                references.checked_shr(count - index).is_some_and(|it| it & 1 == 1);
            let sets = (index == 0)
                .then(|| [sequence_set.clone(), build_picture_set(sps.id().id().into())]);
            Self {
                units: sets
                    .into_iter()
                    .flatten()
                    .chain([build_reference_slice(&sps, size, index, keeps_previous)])
                    .collect(),
            }
        };
        (count <= MAX_REFERENCE_COUNT).then(|| (0..count).map(build_picture).collect())
    }

    /// Returns only the parameter sets of a black picture.
    pub fn build_black_format(size: PictureSize) -> Self {
        let sequence_set = build_unit(SPS_HEADER, |bits| size.write_sequence_set(bits));
        Self { units: vec![sequence_set, build_picture_set(0)] }
    }

    /// Consecutive IDR pictures must differ in `idr_pic_id`.
    pub fn build_black_picture(size: PictureSize, idr_pic_id: u32) -> Self {
        let mut picture = Self::build_black_format(size);
        picture.units.push(build_unit(IDR_HEADER, |bits| size.write_slice(bits, idr_pic_id)));
        picture
    }
}
