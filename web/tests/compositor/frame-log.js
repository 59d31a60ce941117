import WebSocket from "ws";

import { decodeFrameMessage } from "../../compositor/frame-message.js";
import { waitUntil } from "../support/wait.js";

/** Records the frames of one track at a subscriber, to relate timestamps to burnt-in numbers. */
export class FrameLog {
  #frames = [];
  #socket;
  #page;

  /** `page` is only used to decode keyframes. */
  constructor(host, track, page) {
    this.#page = page;
    this.#socket = new WebSocket(`${host.api_url}/v1/frames?token=${host.token}&track=${track}`);
    this.#socket.binaryType = "arraybuffer";
    this.#socket.on("message", (message) => this.#frames.push(decodeFrameMessage(message)));
  }

  close() {
    this.#socket.terminate();
  }

  waitForFrames(frameCount) {
    const expectedLength = this.#frames.length + frameCount;
    return waitUntil(`${frameCount} frames arrive`, () => this.#frames.length >= expectedLength);
  }

  /** Returns the first keyframe from `startIndex` of the log on. */
  waitForKeyframe(startIndex) {
    return waitUntil("a keyframe arrives", () =>
      this.#frames.slice(startIndex).find((frame) => frame.keyframe),
    );
  }

  /** Returns the burnt-in number of the next keyframe to arrive. */
  async waitForKeyframeNumber() {
    return this.#readFrameNumber(await this.waitForKeyframe(this.#frames.length));
  }

  /** Returns the burnt-in number and the timestamp of the latest keyframe. */
  async readLatestKeyframe() {
    const keyframe = this.#frames.findLast((frame) => frame.keyframe);
    return { number: await this.#readFrameNumber(keyframe), timestampUs: keyframe.timestamp_us };
  }

  /**
   * Returns the burnt-in number of the first frame at or after `timestampUs`, by counting from the
   * keyframe before it. Returns null if the log lacks a frame of that group of pictures.
   */
  async findFrameNumber(timestampUs) {
    const end = await waitUntil(`a keyframe follows timestamp_us=${timestampUs}`, () =>
      this.#frames.find((frame) => frame.keyframe && frame.timestamp_us >= timestampUs),
    );
    const start = this.#frames.findLast((frame) => frame.keyframe && frame.sequence < end.sequence);
    const group = this.#frames.filter(
      ({ sequence }) => sequence >= start?.sequence && sequence < end.sequence,
    );
    if (group.length !== end.sequence - start?.sequence) return null;
    return (
      (await this.#readFrameNumber(start)) +
      group.filter((frame) => frame.timestamp_us < timestampUs).length
    );
  }

  #readFrameNumber(keyframe) {
    return this.#page.evaluate(
      async (bytes) => {
        let image;
        const decoder = new VideoDecoder({
          output: (output) => (image = output),
          error: reportError,
        });
        decoder.configure({ codec: "avc1.64001f" });
        decoder.decode(
          new EncodedVideoChunk({ type: "key", timestamp: 0, data: new Uint8Array(bytes) }),
        );
        await decoder.flush();
        const { barcode } = window.probe.readPicture(image);
        image.close();
        decoder.close();
        return barcode;
      },
      [...keyframe.payload],
    );
  }
}
