/**
 * Prepares decoded images for `drawImage`.
 *
 * A hardware decoder's image is on the GPU, and is drawn from there. A software decoder's planar
 * image is converted here: without a GPU, that costs a quarter of drawing the `VideoFrame`
 * directly (journal/compositor.md).
 */
export class ImageConverter {
  #context = /** @type {OffscreenCanvasRenderingContext2D} */ (
    new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true, alpha: false })
  );
  #pixels = new ImageData(1, 1);

  /**
   * The result is valid until the next call. Its pixels need not be square.
   *
   * @param {VideoFrame} image
   * @returns {Promise<DrawableImage>}
   */
  async convertImage(image) {
    const { displayWidth, displayHeight, visibleRect } = image;
    const unconverted = {
      pixels: image,
      width: displayWidth,
      height: displayHeight,
      displayWidth,
      displayHeight,
    };
    if (!image.format?.startsWith("I4") || !visibleRect) return unconverted;
    const { width, height } = visibleRect;
    if (this.#pixels.width !== width || this.#pixels.height !== height) {
      this.#pixels = new ImageData(width, height);
      Object.assign(this.#context.canvas, { width, height });
    }
    const planes = await image.copyTo(this.#pixels.data, { format: "RGBA" });
    // An older browser ignores `format`. Drawing its planes would move pixels out of their masks.
    if (planes.length !== 1) return unconverted;
    this.#context.putImageData(this.#pixels, 0, 0);
    return { pixels: this.#context.canvas, width, height, displayWidth, displayHeight };
  }
}

/**
 * @typedef {object} DrawableImage
 * @property {CanvasImageSource} pixels
 * @property {number} width In the coordinates of `drawImage`.
 * @property {number} height
 * @property {number} displayWidth In square pixels.
 * @property {number} displayHeight
 */
