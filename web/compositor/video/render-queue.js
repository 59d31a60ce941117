/** @import { Picture } from "../messages.js" */
/** @import { DecodedFrame } from "./frame-queue.js" */
/** @import { Renderer } from "./renderer.js" */
import { ImageConverter } from "./image-converter.js";

/** Bounds the pictures that wait for this thread, or for a stalled main thread. */
const MAX_UNACKNOWLEDGED_PICTURES = 128;

/** Renders the frames of all tracks one at a time, and sends the pictures of a burst together. */
export class RenderQueue {
  #sendPictures;
  #unacknowledgedCount = 0;
  #converter = ImageConverter.create();
  #tasks = Promise.resolve();
  #taskCount = 0;
  /** @type {Picture[]} */
  #pictures = [];

  /** @param {(pictures: Picture[]) => void} sendPictures */
  constructor(sendPictures) {
    this.#sendPictures = sendPictures;
  }

  get isFull() {
    return this.#unacknowledgedCount >= MAX_UNACKNOWLEDGED_PICTURES;
  }

  /** @param {number} pictureCount */
  acknowledgePictures(pictureCount) {
    this.#unacknowledgedCount -= pictureCount;
  }

  /**
   * @param {DecodedFrame} frame The caller may close its image afterwards.
   * @param {Renderer[]} renderers
   * @param {number} dueUs
   */
  enqueueFrame(frame, renderers, dueUs) {
    const { edits } = frame;
    const image = frame.image?.clone();
    this.#unacknowledgedCount += renderers.length;
    this.#taskCount += 1;
    const renderPictures = async () => {
      const converter = await this.#converter;
      const isLoaded = image !== undefined && (await converter.loadImage(image));
      const pictures = renderers.map((renderer) => ({
        viewId: renderer.view.id,
        dueUs,
        bitmap: image ? renderer.renderFrame(image, edits, converter, isLoaded) : null,
        region: renderer.findVisibleRegion(edits),
      }));
      image?.close();
      this.#pictures.push(...pictures);
      if (--this.#taskCount === 0) this.#sendPictures(this.#pictures.splice(0));
    };
    this.#tasks = this.#tasks.then(renderPictures).catch(reportError);
  }
}
