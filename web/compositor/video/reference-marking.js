// Follows which pictures of a progressive H.264 stream are references, from its slice headers.
// Section numbers are those of ITU-T H.264.
/** @import { SequenceSet } from "./sequence-set.js" */
import { BitReader } from "./bitstream.js";

const P_SLICE_TYPE = 0;
const B_SLICE_TYPE = 1;
const END_OF_LIST_MODIFICATIONS = 3;
const REMOVE_SHORT_TERM_OPERATION = 1;
/** The number of arguments of each `memory_management_control_operation`. */
const ARGUMENT_COUNTS = [0, 1, 1, 2, 1, 0, 1];
const MAX_LIST_LENGTH = 32;

/**
 * Returns the references after the picture of `slice`. Each is the number of reference pictures
 * that have followed it, in ascending order.
 *
 * @param {number[]} references Those before it.
 * @param {SequenceSet} sequenceSet
 * @param {Uint8Array[]} pictureSets NAL units.
 * @param {Uint8Array} slice The start of a slice that is not of an IDR picture.
 */
export function markReferences(references, sequenceSet, pictureSets, slice) {
  const isReference = slice[0] >> 5 > 0;
  if (!isReference) return references;
  const removed = readRemovedReferences(sequenceSet, pictureSets, new BitReader(slice));
  const kept = references.filter((distance) => !removed.includes(distance));
  // The sliding window removes the oldest (8.2.5.3).
  return [0, ...kept.map((distance) => distance + 1)].slice(
    0,
    Math.max(1, sequenceSet.referenceFrameCount),
  );
}

/**
 * Parses a PPS without slice groups (7.3.2.2).
 *
 * @param {Uint8Array} unit
 */
function parsePictureSet(unit) {
  const reader = new BitReader(unit);
  const id = reader.readUnsigned();
  reader.skipCodes(1); // seq_parameter_set_id
  reader.readFlag(); // entropy_coding_mode_flag
  const hasBottomFieldOrder = reader.readFlag();
  reader.skipCodes(1); // num_slice_groups_minus1
  const listLengths = [reader.readUnsigned() + 1, reader.readUnsigned() + 1];
  // By slice type.
  const hasWeights = [reader.readFlag(), reader.readBits(2) === 1];
  reader.skipCodes(3); // Quantizers
  reader.readBits(2); // Deblocking control and constrained intra prediction
  return { id, hasBottomFieldOrder, listLengths, hasWeights, hasRedundancy: reader.readFlag() };
}

/**
 * Reads a slice header up to the end of `dec_ref_pic_marking` (7.3.3).
 *
 * @param {SequenceSet} sequenceSet
 * @param {Uint8Array[]} pictureSets
 * @param {BitReader} reader
 */
function readRemovedReferences(sequenceSet, pictureSets, reader) {
  reader.skipCodes(1); // first_mb_in_slice
  const [sliceType, pictureSetId] = [reader.readUnsigned() % 5, reader.readUnsigned()];
  const pictureSet = pictureSets.map(parsePictureSet).find(({ id }) => id === pictureSetId);
  if (!pictureSet) return [];
  const { frameNumberBitCount, orderCountBitCount, hasOrderCountDelta } = sequenceSet;
  reader.readBits(frameNumberBitCount + orderCountBitCount);
  if (hasOrderCountDelta) reader.skipCodes(1);
  if (pictureSet.hasBottomFieldOrder && (orderCountBitCount > 0 || hasOrderCountDelta)) {
    reader.skipCodes(1);
  }
  if (pictureSet.hasRedundancy) reader.skipCodes(1);
  if (sliceType === B_SLICE_TYPE) reader.readFlag(); // direct_spatial_mv_pred_flag
  if (sliceType === P_SLICE_TYPE || sliceType === B_SLICE_TYPE) {
    let listLengths = pictureSet.listLengths.slice(0, sliceType === B_SLICE_TYPE ? 2 : 1);
    if (reader.readFlag()) listLengths = listLengths.map(() => reader.readUnsigned() + 1);
    listLengths.forEach(() => skipListModifications(reader));
    if (pictureSet.hasWeights[sliceType]) skipWeightTable(reader, listLengths);
  }
  /** @type {number[]} */
  const removed = [];
  if (!reader.readFlag()) return removed; // adaptive_ref_pic_marking_mode_flag
  for (let operation; (operation = reader.readUnsigned()) !== 0;) {
    if (operation === REMOVE_SHORT_TERM_OPERATION) removed.push(reader.readUnsigned());
    else reader.skipCodes(ARGUMENT_COUNTS[operation] ?? 0);
  }
  return removed;
}

/** @param {BitReader} reader */
function skipListModifications(reader) {
  if (!reader.readFlag()) return;
  while (reader.readUnsigned() !== END_OF_LIST_MODIFICATIONS && !reader.hasOverrun) {
    reader.skipCodes(1);
  }
}

/**
 * Skips `pred_weight_table` of a stream with chroma (7.3.3.2).
 *
 * @param {BitReader} reader
 * @param {number[]} listLengths
 */
function skipWeightTable(reader, listLengths) {
  reader.skipCodes(2); // Denominators
  for (const length of listLengths) {
    for (let index = 0; index < Math.min(length, MAX_LIST_LENGTH); index++) {
      if (reader.readFlag()) reader.skipCodes(2); // Luma
      if (reader.readFlag()) reader.skipCodes(4); // Chroma
    }
  }
}
