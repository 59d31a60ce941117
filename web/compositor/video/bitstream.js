// The bits of an H.264 NAL unit's payload, as strings of "0" and "1". Only headers are read.

const EMULATION_PREVENTION_BYTE = 3;

/** Reads the payload of a NAL unit. Past its end, all values are 0 and `hasOverrun` is true. */
export class BitReader {
  bits = "";
  position = 0;

  /** @param {Uint8Array} unit Starts with the NAL header. */
  constructor(unit) {
    for (let index = 1; index < unit.length; index++) {
      const followsZeros = unit[index - 1] === 0 && unit[index - 2] === 0;
      if (followsZeros && unit[index] === EMULATION_PREVENTION_BYTE) continue;
      this.bits += unit[index].toString(2).padStart(8, "0");
    }
  }

  get hasOverrun() {
    return this.position > this.bits.length;
  }

  /** @param {number} bitCount */
  readBits(bitCount) {
    return parseInt(`0${this.bits.slice(this.position, (this.position += bitCount))}`, 2);
  }

  readFlag() {
    return this.readBits(1) === 1;
  }

  /** Reads an Exp-Golomb code, `ue(v)`. */
  readUnsigned() {
    let zeroCount = 0;
    while (!this.readFlag() && !this.hasOverrun) zeroCount++;
    return this.hasOverrun ? 0 : 2 ** zeroCount - 1 + this.readBits(zeroCount);
  }

  /** Reads `se(v)`. */
  readSigned() {
    const code = this.readUnsigned();
    return code % 2 === 1 ? (code + 1) / 2 : -code / 2;
  }

  /** @param {number} codeCount Of `ue(v)` or `se(v)`. */
  skipCodes(codeCount) {
    for (let index = 0; index < codeCount && !this.hasOverrun; index++) this.readUnsigned();
  }
}

/**
 * Returns the bits of `ue(v)`.
 *
 * @param {number} value
 */
export function encodeUnsigned(value) {
  const digits = (value + 1).toString(2);
  return digits.padStart(2 * digits.length - 1, "0");
}

/**
 * Returns the NAL unit whose payload is `bits` and a stop bit.
 *
 * @param {number} headerByte
 * @param {string} bits
 */
export function encodeUnit(headerByte, bits) {
  const bytes = [headerByte];
  for (const digits of `${bits}1`.match(/.{1,8}/g) ?? []) {
    const byte = parseInt(digits.padEnd(8, "0"), 2);
    const followsZeros = bytes.at(-1) === 0 && bytes.at(-2) === 0;
    if (followsZeros && byte <= EMULATION_PREVENTION_BYTE) bytes.push(EMULATION_PREVENTION_BYTE);
    bytes.push(byte);
  }
  return Uint8Array.from(bytes);
}
