/** The range of chroma distance, above the tolerance, over which opacity rises from 0 to 1. */
const EDGE_WIDTH = 0.08;

/** @type {(red: number, green: number, blue: number) => number} BT.709 Cb, from -0.5 to 0.5. */
const computeBlueChroma = (red, green, blue) =>
  (-0.1146 * red - 0.3854 * green + 0.5 * blue) * (1 / 255);
/** @type {(red: number, green: number, blue: number) => number} BT.709 Cr, from -0.5 to 0.5. */
const computeRedChroma = (red, green, blue) =>
  (0.5 * red - 0.4542 * green - 0.0458 * blue) * (1 / 255);

/**
 * Sets the alpha of each RGBA pixel from its distance to the key color in the CbCr plane.
 *
 * @param {Uint8ClampedArray} pixels
 * @param {import("../../common/protocol.js").ChromaKey} chromaKey
 */
export function applyChromaKey(pixels, { color, tolerance }) {
  const [keyRed, keyGreen, keyBlue] = [1, 3, 5].map((index) =>
    parseInt(color.slice(index, index + 2), 16),
  );
  const keyBlueChroma = computeBlueChroma(keyRed, keyGreen, keyBlue);
  const keyRedChroma = computeRedChroma(keyRed, keyGreen, keyBlue);
  for (let index = 0; index < pixels.length; index += 4) {
    const red = pixels[index];
    const green = pixels[index + 1];
    const blue = pixels[index + 2];
    const blueDistance = computeBlueChroma(red, green, blue) - keyBlueChroma;
    const redDistance = computeRedChroma(red, green, blue) - keyRedChroma;
    const distance = Math.sqrt(blueDistance * blueDistance + redDistance * redDistance);
    pixels[index + 3] = (distance - tolerance) * (255 / EDGE_WIDTH);
  }
}
