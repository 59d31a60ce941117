// The fields of an H.264 sequence parameter set (SPS) that determine a decoder's output delay,
// and the syntax of slice headers.
// Section numbers are those of ITU-T H.264.
import { BitReader, encodeUnit, encodeUnsigned } from "./bitstream.js";

const BASELINE_PROFILE = 66;
const PROFILES_WITH_CHROMA_FORMAT = [44, 83, 86, 100, 110, 118, 122, 128, 134, 135, 138, 139, 244];
const CHROMA_FORMAT_444 = 3;
/** With this `pic_order_cnt_type`, output order is decoding order (8.2.1.3). */
const ORDER_COUNT_IN_DECODING_ORDER = 2;
const EXTENDED_ASPECT_RATIO = 255;
/** The VUI's flags before `bitstream_restriction_flag`, if it has none of the optional parts. */
const EMPTY_VUI_BITS = "00000000";

/** @typedef {NonNullable<ReturnType<typeof parseSequenceSet>>} SequenceSet */

/**
 * Parses an SPS (7.3.2.1.1) up to `bitstream_restriction_flag`. Returns null if it is truncated.
 *
 * @param {Uint8Array} unit
 */
export function parseSequenceSet(unit) {
  const reader = new BitReader(unit);
  const profile = reader.readBits(8);
  reader.readBits(16); // Constraint flags and level_idc
  const id = reader.readUnsigned();
  if (PROFILES_WITH_CHROMA_FORMAT.includes(profile)) skipChromaFormat(reader);
  const frameNumberBitCount = reader.readUnsigned() + 4;
  const orderCountType = reader.readUnsigned();
  const orderCountBitCount = orderCountType === 0 ? reader.readUnsigned() + 4 : 0;
  const hasOrderCountDelta = orderCountType === 1 && !reader.readFlag();
  if (orderCountType === 1) {
    reader.skipCodes(2); // offset_for_non_ref_pic and offset_for_top_to_bottom_field
    reader.skipCodes(reader.readUnsigned()); // offset_for_ref_frame
  }
  const referenceFrameCount = reader.readUnsigned();
  reader.readFlag(); // gaps_in_frame_num_value_allowed_flag
  const [columnCount, rowCount] = [reader.readUnsigned() + 1, reader.readUnsigned() + 1];
  const isProgressive = reader.readFlag();
  if (!isProgressive) reader.readFlag(); // mb_adaptive_frame_field_flag
  reader.readFlag(); // direct_8x8_inference_flag
  if (reader.readFlag()) reader.skipCodes(4); // Cropping
  const hasVui = reader.readFlag();
  if (hasVui) skipVuiParameters(reader);
  const leadingBits = hasVui
    ? reader.bits.slice(0, reader.position)
    : `${reader.bits.slice(0, reader.position - 1)}1${EMPTY_VUI_BITS}`;
  const hasRestriction = hasVui && reader.readFlag();
  if (reader.hasOverrun) return null;
  return {
    id,
    frameNumberBitCount,
    orderCountBitCount,
    hasOrderCountDelta,
    macroblockCount: columnCount * rowCount,
    isProgressive,
    allowsBFrames: profile !== BASELINE_PROFILE && orderCountType !== ORDER_COUNT_IN_DECODING_ORDER,
    referenceFrameCount,
    hasRestriction,
    /** The payload before `bitstream_restriction_flag`, with a VUI added if there was none. */
    leadingBits,
  };
}

/**
 * Returns `unit` with `max_num_reorder_frames` = 0. The other restrictions restrict nothing.
 *
 * @param {Uint8Array} unit
 * @param {SequenceSet} sequenceSet Parsed from `unit`.
 */
export function declareNoReordering(unit, { leadingBits, referenceFrameCount }) {
  const restriction = [
    "1", // bitstream_restriction_flag
    "1", // motion_vectors_over_pic_boundaries_flag
    encodeUnsigned(0), // max_bytes_per_pic_denom
    encodeUnsigned(0), // max_bits_per_mb_denom
    encodeUnsigned(15), // log2_max_mv_length_horizontal
    encodeUnsigned(15), // log2_max_mv_length_vertical
    encodeUnsigned(0), // max_num_reorder_frames
    encodeUnsigned(referenceFrameCount), // max_dec_frame_buffering
  ];
  return encodeUnit(unit[0], leadingBits + restriction.join(""));
}

/** @param {BitReader} reader */
function skipChromaFormat(reader) {
  const is444 = reader.readUnsigned() === CHROMA_FORMAT_444;
  if (is444) reader.readFlag(); // separate_colour_plane_flag
  reader.skipCodes(2); // Bit depths
  reader.readFlag(); // qpprime_y_zero_transform_bypass_flag
  if (!reader.readFlag()) return; // seq_scaling_matrix_present_flag
  for (let listIndex = 0; listIndex < (is444 ? 12 : 8); listIndex++) {
    if (!reader.readFlag()) continue;
    // A scale of 0 ends the list (7.3.2.1.1.1).
    for (let index = 0, scale = 8; index < (listIndex < 6 ? 16 : 64) && scale !== 0; index++) {
      scale = (scale + reader.readSigned() + 256) % 256;
    }
  }
}

/**
 * Skips the VUI (E.1.1) up to `bitstream_restriction_flag`.
 *
 * @param {BitReader} reader
 */
function skipVuiParameters(reader) {
  if (reader.readFlag() && reader.readBits(8) === EXTENDED_ASPECT_RATIO) reader.readBits(32);
  if (reader.readFlag()) reader.readFlag(); // Overscan
  if (reader.readFlag()) {
    reader.readBits(4); // video_format and video_full_range_flag
    if (reader.readFlag()) reader.readBits(24); // Color description
  }
  if (reader.readFlag()) reader.skipCodes(2); // Chroma location
  if (reader.readFlag()) reader.readBits(65); // Timing
  const hasNalHrd = skipHrdParameters(reader);
  const hasVclHrd = skipHrdParameters(reader);
  if (hasNalHrd || hasVclHrd) reader.readFlag(); // low_delay_hrd_flag
  reader.readFlag(); // pic_struct_present_flag
}

/**
 * Skips optional HRD parameters (E.1.2), and returns whether they were present.
 *
 * @param {BitReader} reader
 */
function skipHrdParameters(reader) {
  if (!reader.readFlag()) return false;
  const bufferCount = reader.readUnsigned() + 1;
  reader.readBits(8); // Scales
  for (let index = 0; index < bufferCount && !reader.hasOverrun; index++) {
    reader.skipCodes(2); // Bitrate and size
    reader.readFlag(); // cbr_flag
  }
  reader.readBits(20); // Field lengths
  return true;
}
