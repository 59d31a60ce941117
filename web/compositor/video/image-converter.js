/** @import { ChromaKey, Region } from "../../common/protocol.js" */

const PAGE_BYTES = 1 << 16;
/** The row operations may access this many bytes beyond a row. */
const PADDING_BYTES = 64;
/** The range of chroma distance, above the tolerance, over which opacity rises from 0 to 1. */
const KEY_EDGE_WIDTH = 0.08;
/** By `VideoFrame.format`, the luma samples for each chroma sample, in a row and in a column. */
const SUBSAMPLING = new Map([
  ["I420", [2, 2]],
  ["I422", [2, 1]],
  ["I444", [1, 1]],
]);
/** By `VideoColorSpace.matrix`, the weights of red and of blue in luma. */
const LUMA_WEIGHTS = new Map([
  ["bt709", [0.2126, 0.0722]],
  ["bt470bg", [0.299, 0.114]],
  ["smpte170m", [0.299, 0.114]],
]);
/** Primaries and transfer functions that players and OBS show as those of sRGB. */
const STANDARD_COLORS = ["bt709", "bt470bg", "smpte170m", "iec61966-2-1"];

/**
 * @typedef {object} RowOperations The exports of rows.wat.
 * @property {WebAssembly.Memory} memory
 * @property {(...parameters: number[]) => void} blendRows
 * @property {(...parameters: number[]) => void} resampleRow
 * @property {(...parameters: number[]) => void} convertRow
 * @property {(...parameters: number[]) => void} keyPixels
 */

/**
 * Crops, reduces and converts a software decoder's planar image in one pass over the pixels that a
 * slot shows. Without a GPU, the browser converts the whole image first (journal/compositor-cpu.md).
 */
export class ImageConverter {
  #operations;
  /** @type {{ offset: number, stride: number, divisors: number[] }[]} Luma, Cb and Cr. */
  #planes = [];
  #size = { width: 0, height: 0 };
  /** @type {number[]} See `convertRow` in rows.wat. */
  #factors = [];
  #imageBytes = 0;
  #allocatedBytes = 0;

  static async create() {
    const response = fetch(new URL("rows.wasm", import.meta.url));
    const { instance } = await WebAssembly.instantiateStreaming(response);
    return new ImageConverter(/** @type {RowOperations} */ (instance.exports));
  }

  /** @param {RowOperations} operations */
  constructor(operations) {
    this.#operations = operations;
  }

  /**
   * Copies `image` for `convertRegion`. Returns false for one that the browser must draw: a hardware
   * decoder's, which is on the GPU, or one that needs color management.
   *
   * @param {VideoFrame} image
   */
  async loadImage(image) {
    const { matrix, primaries, transfer, fullRange } = image.colorSpace;
    const subsampling = SUBSAMPLING.get(image.format ?? "");
    const lumaWeights = LUMA_WEIGHTS.get(matrix ?? "");
    const isStandard = [primaries, transfer].every((name) => STANDARD_COLORS.includes(name ?? ""));
    if (!subsampling || !lumaWeights || !isStandard || !image.visibleRect) return false;
    this.#size = image.visibleRect;
    this.#factors = computeFactors(lumaWeights, fullRange ?? false);
    this.#allocatedBytes = 0;
    this.#allocateBytes(image.allocationSize());
    this.#imageBytes = this.#allocatedBytes;
    const layouts = await image.copyTo(new Uint8Array(this.#operations.memory.buffer));
    this.#planes = layouts.map(({ offset, stride }, index) => {
      return { offset, stride, divisors: index === 0 ? [1, 1] : subsampling };
    });
    return true;
  }

  /**
   * Returns `visible` of the loaded image at this size. The result is valid until the next call.
   *
   * @param {Region} visible In fractions of the image.
   * @param {Region} sampled The part of `visible` to read. Its edges fill the rest.
   * @param {number} width
   * @param {number} height
   */
  convertRegion(visible, sampled, width, height) {
    this.#allocatedBytes = this.#imageBytes;
    const output = this.#allocateBytes(4 * width * height);
    const factors = this.#allocateBytes(2 * this.#factors.length);
    const [readLuma, readCb, readCr] = this.#planes.map((plane, index) =>
      this.#createRowReader(plane, visible, sampled, [width, height], index === 0 ? 1 : 2),
    );
    const { memory, convertRow } = this.#operations;
    new Int16Array(memory.buffer, factors).set(this.#factors);
    for (let row = 0, cb = 0, cr = 0; row < height; row++) {
      if (row % 2 === 0) [cb, cr] = [readCb(row / 2), readCr(row / 2)];
      convertRow(output + 4 * width * row, readLuma(row), cb, cr, factors, width);
    }
    const pixels = new Uint8ClampedArray(memory.buffer, output, 4 * width * height);
    return new ImageData(pixels, width, height);
  }

  /**
   * Returns `imageData`, transparent near the key color. The result is valid until the next call.
   *
   * @param {ImageData} imageData From `convertRegion` or from a canvas.
   * @param {ChromaKey} chromaKey
   */
  applyChromaKey({ data, width, height }, { color, tolerance }) {
    const { memory, keyPixels } = this.#operations;
    let pixels = data;
    if (data.buffer !== memory.buffer) {
      this.#allocatedBytes = this.#imageBytes;
      const address = this.#allocateBytes(data.length);
      pixels = new Uint8ClampedArray(memory.buffer, address, data.length);
      pixels.set(data);
    }
    const levels = [1, 3, 5].map((index) => parseInt(color.slice(index, index + 2), 16));
    keyPixels(pixels.byteOffset, width * height, ...levels, 255 * tolerance, 1 / KEY_EDGE_WIDTH);
    return new ImageData(pixels, width, height);
  }

  /**
   * Returns a function that resamples one row of `plane`, and returns the address of the result.
   *
   * @param {{ offset: number, stride: number, divisors: number[] }} plane
   * @param {Region} visible
   * @param {Region} sampled
   * @param {number[]} outputSize In pixels.
   * @param {number} outputDivisor The output pixels for each sample, along each axis.
   */
  #createRowReader({ offset, stride, divisors }, visible, sampled, outputSize, outputDivisor) {
    const [width, height] = outputSize.map((pixelCount) => pixelCount / outputDivisor);
    const columns = mapAxis(visible, sampled, "x", this.#size.width / divisors[0], width);
    const rows = mapAxis(visible, sampled, "y", this.#size.height / divisors[1], height);
    const count = Math.ceil(width);
    const blended = this.#allocateBytes(stride);
    const resampled = this.#allocateBytes(count);
    const addresses = this.#allocateBytes(4 * count);
    const weights = this.#allocateBytes(2 * count);
    const { memory, blendRows, resampleRow } = this.#operations;
    const addressTable = new Int32Array(memory.buffer, addresses, count + 8).fill(blended);
    const weightTable = new Int16Array(memory.buffer, weights, count);
    const first = Math.floor(columns(0));
    const spanCount = Math.floor(columns(count - 1)) + 2 - first;
    let isResampled = false;
    for (let index = 0; index < count; index++) {
      const position = columns(index) - first;
      addressTable[index] += Math.floor(position);
      weightTable[index] = toWeight(position);
      isResampled ||= position !== index;
    }
    return (/** @type {number} */ row) => {
      const position = rows(row);
      const top = offset + Math.floor(position) * stride + first;
      const weight = toWeight(position);
      if (!isResampled && weight === 0) return top;
      blendRows(blended, top, weight === 0 ? top : top + stride, weight, spanCount);
      if (!isResampled) return blended;
      resampleRow(resampled, addresses, weights, count);
      return resampled;
    };
  }

  /** @param {number} byteCount */
  #allocateBytes(byteCount) {
    const address = this.#allocatedBytes;
    this.#allocatedBytes += (Math.ceil(byteCount / PADDING_BYTES) + 1) * PADDING_BYTES;
    const { memory } = this.#operations;
    const missingBytes = this.#allocatedBytes - memory.buffer.byteLength;
    if (missingBytes > 0) memory.grow(Math.ceil(missingBytes / PAGE_BYTES));
    return address;
  }
}

/**
 * Returns a function from the index of an output sample to its position among the source samples.
 *
 * @param {Region} visible
 * @param {Region} sampled
 * @param {"x" | "y"} axis
 * @param {number} sourceCount The samples of the whole image along `axis`.
 * @param {number} outputCount
 */
function mapAxis(visible, sampled, axis, sourceCount, outputCount) {
  const length = axis === "x" ? "width" : "height";
  const step = (visible[length] * sourceCount) / outputCount;
  const start = visible[axis] * sourceCount + (step - 1) / 2;
  const limit = Math.ceil(sourceCount) - 1;
  const first = Math.min(Math.round(sampled[axis] * sourceCount), limit);
  const end = Math.round((sampled[axis] + sampled[length]) * sourceCount);
  const last = Math.min(end - 1, limit);
  return (/** @type {number} */ index) => Math.max(first, Math.min(last, start + index * step));
}

/** @param {number} position */
const toWeight = (position) => Math.floor((position - Math.floor(position)) * 2 ** 15);

/**
 * @param {number[]} lumaWeights
 * @param {boolean} isFullRange
 */
function computeFactors([red, blue], isFullRange) {
  const [black, lumaScale, chromaScale] = isFullRange ? [0, 1, 1] : [16, 255 / 219, 255 / 224];
  const [crToRed, cbToBlue] = [red, blue].map((weight) => 2 * (1 - weight) * chromaScale);
  const green = 1 - red - blue;
  const chroma = [crToRed, (-cbToBlue * blue) / green, (-crToRed * red) / green, cbToBlue];
  const luma = [lumaScale * 2 ** 14, (0.5 - black * lumaScale) * 2 ** 6];
  return [...luma, ...chroma.map((factor) => factor * 2 ** 13)].map(Math.round);
}
