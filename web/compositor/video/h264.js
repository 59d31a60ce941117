const SEQUENCE_PARAMETER_SET = 7;

/**
 * Returns the RFC 6381 codec string from the SPS of an Annex B access unit, or null without one.
 *
 * @param {Uint8Array} accessUnit
 */
export function findCodecString(accessUnit) {
  for (let index = 0; index + 7 <= accessUnit.length; index++) {
    const isStartCode =
      accessUnit[index] === 0 && accessUnit[index + 1] === 0 && accessUnit[index + 2] === 1;
    if (isStartCode && (accessUnit[index + 3] & 0x1f) === SEQUENCE_PARAMETER_SET) {
      const profileAndLevel = [...accessUnit.subarray(index + 4, index + 7)];
      return `avc1.${profileAndLevel.map((byte) => byte.toString(16).padStart(2, "0")).join("")}`;
    }
  }
  return null;
}
