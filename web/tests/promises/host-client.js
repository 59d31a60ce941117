import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { crc32 } from "node:zlib";

import WebSocket from "ws";

import { getTimeMs } from "./clock.js";
import { readEventFeed, sendRequest } from "./http.js";

export const PAYLOAD_MARKER = "plaintext payload";
const KEYFRAME_INTERVAL = 30;
/** Sizes of a keyframe and a delta frame, relative to 90% of the declared bitrate. */
const SIZE_RATIOS = [3, 1];
/** A large camera's keyframe then has the 18 fragments from which hosts add parity. */
const LARGE_KEYFRAME_SIZE_RATIOS = [6.5, 0.8];

/** The encoder and the player of one host. Both reconnect when the host restarts. */
export class HostClient {
  /** Factor by which video frames exceed the declared bitrate. */
  bitrateFactor = 1;
  hasLargeKeyframes = false;
  #run;
  #host;
  #clockSamples = [];
  #timestampUs = 0;

  constructor(run, host) {
    this.#run = run;
    this.#host = host;
  }

  async startClients() {
    const { record, signal } = this.#run;
    await this.#sampleClock();
    this.#run.repeatTask(200, () => this.#sampleClock());
    this.#run.repeatTask(20, () => this.#readFrames());
    this.#run.repeatTask(20, async () => {
      record.hostFeeds.push(await readEventFeed(this.#host, "/v1/events", signal));
    });
    this.#run.repeatTask(300, async () => {
      const read = await sendRequest(this.#host, "/v1/manifest");
      if (read.status === 200) record.hostReads.push(read);
    });
    for (const track of record.tracks) {
      if (track.publisher === this.#host.name) this.#run.startTask(this.#publishTrack(track));
    }
  }

  /** Returns an increasing lower bound of the host's session clock. */
  getTimestampUs() {
    const estimateUs = Math.round(getTimeMs() * 1000 + Math.max(...this.#clockSamples));
    this.#timestampUs = Math.max(this.#timestampUs + 1, estimateUs);
    return this.#timestampUs;
  }

  async #sampleClock() {
    const { node, status, body, startMs, endMs } = await sendRequest(this.#host, "/v1/clock");
    if (status !== 200) return;
    this.#run.record.clockReads.push({ node, startMs, endMs, timestampUs: body.timestamp_us });
    this.#clockSamples = [...this.#clockSamples.slice(-4), body.timestamp_us - endMs * 1000];
  }

  #openSocket(path) {
    const headers = { authorization: `Bearer ${this.#host.token}` };
    const socket = new WebSocket(this.#host.api_url + path, { headers });
    const terminateSocket = () => socket.terminate();
    this.#run.signal.addEventListener("abort", terminateSocket);
    // A `close` event follows every `error` event.
    const closed = new Promise((resolve) => socket.on("error", () => {}).on("close", resolve));
    closed.then(() => this.#run.signal.removeEventListener("abort", terminateSocket));
    return { socket, closed };
  }

  #readFrames() {
    const { socket, closed } = this.#openSocket("/v1/frames");
    const connectedMs = getTimeMs();
    socket.on("message", (message) => {
      const payloadOffset = 4 + message.readUInt32BE();
      const payload = message.subarray(payloadOffset);
      // Spread syntax takes over three times the memory here, and its collection stalls the client.
      const delivery = Object.assign(JSON.parse(message.subarray(4, payloadOffset)), {
        host: this.#host.name,
        connectedMs,
        timeMs: getTimeMs(),
        frameIndex: payload.length >= 4 ? payload.readUInt32BE() : null,
        byteCount: payload.length,
        checksum: crc32(payload),
      });
      this.#run.record.deliveries.push(delivery);
    });
    return closed;
  }

  async #publishTrack(track) {
    let socket;
    this.#run.repeatTask(20, () => {
      const connection = this.#openSocket(
        `/v1/publish/${track.name.split("/")[1]}?feedback=true&format=opaque`,
      );
      socket = connection.socket.on("message", (message) => {
        const reply = { ...JSON.parse(message), track: track.name, timeMs: getTimeMs() };
        if (reply.type === "error") this.#run.record.publishErrors.push(reply);
        if (reply.type === "keyframe_request") this.#run.record.keyframeRequests.push(reply);
      });
      return connection.closed;
    });
    for (let frameCount = 0; !this.#run.signal.aborted; frameCount += 1) {
      const message = this.#captureFrame(track, frameCount);
      if (socket.readyState === WebSocket.OPEN) socket.send(message);
      await sleep(track.frameIntervalMs);
    }
  }

  /** Records one frame, whether or not the host is connected, and returns its message. */
  #captureFrame(track, frameCount) {
    const { frames } = this.#run.record;
    const keyframe = track.kind === "audio" || frameCount % KEYFRAME_INTERVAL === 0;
    let byteCount = (0.9 * track.bitrateBps * track.frameIntervalMs) / 8000;
    const [keyframeRatio, deltaRatio] = this.hasLargeKeyframes
      ? LARGE_KEYFRAME_SIZE_RATIOS
      : SIZE_RATIOS;
    if (track.kind === "video")
      byteCount *= keyframe ? keyframeRatio : deltaRatio * this.bitrateFactor;
    const payload = randomBytes(Math.round(byteCount));
    payload.write(PAYLOAD_MARKER, payload.writeUInt32BE(frames.length));
    const timestampUs = track.hasTimestamps ? this.getTimestampUs() : undefined;
    const checksum = crc32(payload);
    frames.push({ track: track.name, timeMs: getTimeMs(), timestampUs, keyframe, checksum });
    const metadata = Buffer.from(JSON.stringify({ keyframe, timestamp_us: timestampUs }));
    const header = Buffer.alloc(4);
    header.writeUInt32BE(metadata.length);
    return Buffer.concat([header, metadata, payload]);
  }
}
