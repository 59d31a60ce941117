// Lets a decoder start at a recovery point, as with intra refresh or an open GOP. Browsers start only
// at an IDR picture, so gray pictures stand in for the missing ones. Section numbers are those of
// ITU-T H.264.
/** @import { SequenceSet } from "./sequence-set.js" */
import { BitReader, encodeUnit, encodeUnsigned } from "./bitstream.js";

const RECOVERY_POINT_PAYLOAD_TYPE = 6;
const PPS_HEADER = 0x68;
const IDR_HEADER = 0x65;
const REFERENCE_SLICE_HEADER = 0x61;
const P_SLICE_TYPE = 5;
const I_SLICE_TYPE = 7;
/** The PPS after its IDs: CAVLC with one slice group, and every other field 0. */
const PICTURE_SET_BITS = "00111000111000";
/** `I_16x16` with DC prediction and no coefficients. */
const GRAY_MACROBLOCK_BITS = "00100111";
/** `dec_ref_pic_marking` with the operation 1 for the previous `frame_num`. */
const REMOVE_PREVIOUS_MARKING_BITS = "101011";
/** Keeps each step of the picture order count under half of its range. */
const MIN_REFERENCE_COUNT = 4;
/** Encoders use a `frame_num` of up to 8 bits. */
const MAX_REFERENCE_COUNT = 1024;
/** The size of level 6.2. */
const MAX_MACROBLOCK_COUNT = 139_264;

/**
 * Returns whether an SEI NAL unit has a recovery point message (7.3.2.3).
 *
 * @param {Uint8Array} unit
 */
export function hasRecoveryMessage(unit) {
  const reader = new BitReader(unit);
  const readValue = () => {
    let value = 0;
    for (let byte = 255; byte === 255; value += byte) byte = reader.readBits(8);
    return value;
  };
  while (!reader.hasOverrun) {
    if (readValue() === RECOVERY_POINT_PAYLOAD_TYPE) return true;
    const byteCount = readValue();
    reader.position += 8 * byteCount;
  }
  return false;
}

/**
 * Returns the NAL units, other than the SPS, of each picture that must precede `sliceHeader`.
 *
 * @param {SequenceSet} sequenceSet
 * @param {Uint8Array} sliceHeader The start of the recovery point's first slice.
 * @param {number[]} [references] As from `markReferences`. The default is the latest pictures.
 */
export function buildReferencePictures(sequenceSet, sliceHeader, references) {
  const { frameNumberBitCount, orderCountBitCount, macroblockCount } = sequenceSet;
  const reader = new BitReader(sliceHeader);
  reader.skipCodes(3); // first_mb_in_slice, slice_type and pic_parameter_set_id
  let count = reader.readBits(frameNumberBitCount);
  let orderCount = reader.readBits(orderCountBitCount);
  if (
    count <
    Math.max(MIN_REFERENCE_COUNT, sequenceSet.referenceFrameCount, (references?.at(-1) ?? 0) + 1)
  ) {
    count += 2 ** frameNumberBitCount;
  }
  if (
    !sequenceSet.isProgressive ||
    count > MAX_REFERENCE_COUNT ||
    macroblockCount > MAX_MACROBLOCK_COUNT ||
    orderCountBitCount > 16
  ) {
    throw new Error("decoding cannot start at this recovery point; expected an IDR picture");
  }
  while (orderCount < 2 * count) orderCount += 2 ** orderCountBitCount;
  return Array.from({ length: count }, (_, index) => {
    const header = [
      [0, index === 0 ? I_SLICE_TYPE : P_SLICE_TYPE, 0].map(encodeUnsigned).join(""),
      encodeCounter(index, frameNumberBitCount),
      index === 0 ? encodeUnsigned(0) : "", // idr_pic_id
      encodeCounter(Math.floor((orderCount * index) / count), orderCountBitCount),
      sequenceSet.hasOrderCountDelta ? encodeUnsigned(0) : "",
    ].join("");
    // The default reference list, the marking and slice_qp_delta precede the macroblocks.
    if (index > 0) {
      const keepsPrevious = references?.includes(count - index) ?? true;
      const marking = keepsPrevious ? "0" : REMOVE_PREVIOUS_MARKING_BITS;
      return [
        encodeUnit(
          REFERENCE_SLICE_HEADER,
          `${header}00${marking}1${encodeUnsigned(macroblockCount)}`,
        ),
      ];
    }
    return [
      encodeUnit(PPS_HEADER, encodeUnsigned(0) + encodeUnsigned(sequenceSet.id) + PICTURE_SET_BITS),
      encodeUnit(IDR_HEADER, `${header}001${GRAY_MACROBLOCK_BITS.repeat(macroblockCount)}`),
    ];
  });
}

/**
 * @param {number} value
 * @param {number} bitCount
 */
function encodeCounter(value, bitCount) {
  return (2 ** bitCount + (value % 2 ** bitCount)).toString(2).slice(1);
}
