// H.264 access units in Annex B form. Section numbers are those of ITU-T H.264.
import { BitReader } from "./bitstream.js";
import { buildReferencePictures, hasRecoveryMessage } from "./recovery-point.js";
import { markReferences } from "./reference-marking.js";
import { declareNoReordering, parseSequenceSet } from "./sequence-set.js";

const NON_IDR_SLICE = 1;
const IDR_SLICE = 5;
const SUPPLEMENTAL_INFORMATION = 6;
const SEQUENCE_PARAMETER_SET = 7;
const PICTURE_PARAMETER_SET = 8;
const ACCESS_UNIT_DELIMITER = 9;
const B_SLICE_TYPE = 1;
/** Holds `slice_type` of any slice, and `pic_order_cnt_lsb` of a first one. */
const SLICE_HEADER_PREFIX_BYTES = 12;
/** Holds a slice header with its weights and its reference marking. */
const SLICE_HEADER_BYTES = 256;
const START_CODE = [0, 0, 0, 1];
/** A stream that may use B-frames is taken to have none after this many frames without one. */
const MIN_FRAMES_WITHOUT_B_SLICE = 30;

/** Adapts the access units of one track to browsers' decoders. The pictures do not change. */
export class H264Adapter {
  /** True if the latest keyframe was declared free of reordering, although it allows B-frames. */
  assumesNoBFrames = false;
  #sequenceSetKey = "";
  /** Since the SPS last changed; `-Infinity` after a B-frame. */
  #framesWithoutBSlice = 0;

  /**
   * Records the picture type of a frame that is not a keyframe. Returns whether it is a B-frame.
   *
   * @param {Uint8Array} accessUnit
   */
  inspectDeltaFrame(accessUnit) {
    const { slices } = splitAccessUnit(accessUnit);
    const reader = new BitReader(slices.subarray(0, SLICE_HEADER_PREFIX_BYTES));
    reader.readUnsigned(); // first_mb_in_slice
    const isBSlice = reader.readUnsigned() % 5 === B_SLICE_TYPE;
    this.#framesWithoutBSlice += isBSlice ? -Infinity : 1;
    return isBSlice;
  }

  /**
   * Returns the RFC 6381 codec string of a keyframe, and the data to decode in its place.
   *
   * @param {Uint8Array} accessUnit
   */
  adaptKeyframe(accessUnit) {
    const { headerUnits, slices } = splitAccessUnit(accessUnit);
    /** @param {number} type */
    const listUnits = (type) => headerUnits.filter((unit) => getUnitType(unit) === type);
    const sequenceSets = listUnits(SEQUENCE_PARAMETER_SET);
    if (sequenceSets.length === 0) {
      throw new Error("the keyframe has no SPS; expected H.264 in Annex B form");
    }
    const sequenceSetKey = sequenceSets.join();
    if (sequenceSetKey !== this.#sequenceSetKey) this.#framesWithoutBSlice = 0;
    this.#sequenceSetKey = sequenceSetKey;
    this.assumesNoBFrames = false;

    // Chromium fails on a PPS or a buffering period SEI that precedes the SPS to which it refers.
    const leadingUnits = [
      ACCESS_UNIT_DELIMITER,
      SEQUENCE_PARAMETER_SET,
      PICTURE_PARAMETER_SET,
    ].flatMap(listUnits);
    const units = [...new Set([...leadingUnits, ...headerUnits])].map((unit) =>
      sequenceSets.includes(unit) ? this.#adaptSequenceSet(unit) : unit,
    );
    const header = units.flatMap((unit) => [...START_CODE, ...unit]).concat(START_CODE);
    const data = new Uint8Array(header.length + slices.length);
    data.set(header);
    data.set(slices, header.length);
    const profileAndLevel = [...sequenceSets[0].subarray(1, 4)];
    const digits = profileAndLevel.map((byte) => byte.toString(16).padStart(2, "0"));
    return { codec: `avc1.${digits.join("")}`, data };
  }

  /**
   * Unless the SPS limits reordering, a hardware decoder withholds as many frames as its level
   * allows (E.2.1). Encoders such as NVENC omit that limit although they do not reorder.
   *
   * @param {Uint8Array} unit
   */
  #adaptSequenceSet(unit) {
    const sequenceSet = parseSequenceSet(unit);
    if (!sequenceSet || sequenceSet.hasRestriction) return unit;
    const hasBFrames =
      sequenceSet.allowsBFrames && this.#framesWithoutBSlice < MIN_FRAMES_WITHOUT_B_SLICE;
    this.assumesNoBFrames ||= sequenceSet.allowsBFrames && !hasBFrames;
    return hasBFrames ? unit : declareNoReordering(unit, sequenceSet);
  }
}

/**
 * Finds the references at a recovery point from the frames since the previous one. With a B-pyramid
 * they are not the latest pictures, and a decoder that was given those fails.
 */
export class ReferenceTracker {
  /** @type {number[] | undefined} Undefined until a frame has had parameter sets. */
  references;
  /** @type {ReturnType<typeof parseSequenceSet>} */
  #sequenceSet = null;
  /** @type {Uint8Array[]} */
  #pictureSets = [];

  /** @param {Uint8Array} accessUnit Not a keyframe. */
  recordFrame(accessUnit) {
    const { headerUnits, slices } = splitAccessUnit(accessUnit);
    const sequenceUnit = headerUnits.find((unit) => getUnitType(unit) === SEQUENCE_PARAMETER_SET);
    if (sequenceUnit) {
      this.#sequenceSet = parseSequenceSet(sequenceUnit);
      this.#pictureSets = headerUnits.filter((unit) => getUnitType(unit) === PICTURE_PARAMETER_SET);
    }
    if (!this.#sequenceSet) return;
    const slice = slices.subarray(0, SLICE_HEADER_BYTES);
    this.references = markReferences(
      this.references ?? [],
      this.#sequenceSet,
      this.#pictureSets,
      slice,
    );
  }
}

/**
 * Returns whether decoding can start at a frame that is not a keyframe.
 *
 * @param {Uint8Array} accessUnit
 */
export function isRecoveryPoint(accessUnit) {
  const { headerUnits } = splitAccessUnit(accessUnit);
  return (
    headerUnits.some((unit) => getUnitType(unit) === SEQUENCE_PARAMETER_SET) &&
    headerUnits.some(
      (unit) => getUnitType(unit) === SUPPLEMENTAL_INFORMATION && hasRecoveryMessage(unit),
    )
  );
}

/**
 * Returns the access units, from an IDR picture on, that a decoder needs before a recovery point.
 *
 * @param {Uint8Array} accessUnit
 * @param {number[]} [references] From a `ReferenceTracker`.
 */
export function buildReferenceFrames(accessUnit, references) {
  const { headerUnits, slices } = splitAccessUnit(accessUnit);
  const sequenceUnit = headerUnits.find((unit) => getUnitType(unit) === SEQUENCE_PARAMETER_SET);
  const sequenceSet = sequenceUnit && parseSequenceSet(sequenceUnit);
  if (!sequenceSet) throw new Error("the recovery point has no valid SPS");
  const pictures = buildReferencePictures(
    sequenceSet,
    slices.subarray(0, SLICE_HEADER_PREFIX_BYTES),
    references,
  );
  pictures[0].unshift(Uint8Array.from(sequenceUnit));
  return pictures.map((units) =>
    Uint8Array.from(units.flatMap((unit) => [...START_CODE, ...unit])),
  );
}

/** @param {Uint8Array} unit */
const getUnitType = (unit) => unit[0] & 0x1f;

/**
 * Returns the NAL units before the first slice, and everything from that slice's NAL header on.
 *
 * @param {Uint8Array} accessUnit
 */
function splitAccessUnit(accessUnit) {
  const headerUnits = [];
  let rest = accessUnit.subarray(findUnitStart(accessUnit));
  while (rest.length > 0 && (getUnitType(rest) < NON_IDR_SLICE || getUnitType(rest) > IDR_SLICE)) {
    const nextStart = findUnitStart(rest);
    const unit = rest.subarray(0, nextStart < rest.length ? nextStart - 1 : nextStart);
    headerUnits.push(unit.subarray(0, unit.findLastIndex((byte) => byte !== 0) + 1));
    rest = rest.subarray(nextStart);
  }
  return { headerUnits, slices: rest };
}

/**
 * Returns the index after the first start code, or the length of `bytes` if there is none.
 *
 * @param {Uint8Array} bytes
 */
function findUnitStart(bytes) {
  for (let index = 2; index < bytes.length; index++) {
    if (bytes[index] === 1 && bytes[index - 1] === 0 && bytes[index - 2] === 0) return index + 1;
  }
  return bytes.length;
}
