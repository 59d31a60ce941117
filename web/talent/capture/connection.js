/** @import { ConnectionState, PublisherSettings } from "./messages.js" */
import { sleep } from "../../common/sleep.js";
import { HostSocket } from "../../compositor/host-socket.js";
import { canResume, createContact, fetchFromHost } from "../host-api.js";
import { SessionClock } from "./session-clock.js";

const CLOCK_INTERVAL_MS = 500;
const RETRY_INTERVAL_MS = 100;
/** A connection starts with this many samples, because the first round trip may include a handshake. */
const MIN_CLOCK_SAMPLE_COUNT = 4;
const RECEIPT_TIMEOUT_MS = 3000;
/** Single frames are refused in normal operation, as at the start of an edit. */
const REFUSAL_REPORT_DELAY_MS = 1000;
/** Keeps timestamps increasing while the clock's estimate changes. */
const MIN_TIMESTAMP_STEP_US = 100;
const LENGTH_PREFIX_BYTES = 4;

/**
 * The WebSocket to `/v1/publish`. While enabled, it reconnects, unless another encoder has
 * `replaced` it, or it has `expired` because the host returned late or in another show.
 */
export class PublishConnection {
  /** @type {ConnectionState} */
  state = "off";
  /** @type {string | null} The host's latest error. */
  error = null;
  #settings;
  #listener;
  #clock = new SessionClock();
  /** @type {HostSocket | null} */
  #socket = null;
  /** @type {{timestampUs: number, sentAtMs: number}[]} The frames without a receipt. */
  #pendingFrames = [];
  /** @type {import("../host-api.js").Contact | null} */
  #contact;
  #lastTimestampUs = -Infinity;
  #refusedSinceMs = Infinity;

  /**
   * @param {PublisherSettings} settings
   * @param {{onClosed(): void, onKeyframeRequest(): void}} listener
   */
  constructor(settings, listener) {
    this.#settings = settings;
    this.#listener = listener;
    this.#contact = settings.contact ?? null;
    this.#followHost();
  }

  get isOpen() {
    return this.#socket?.isOpen ?? false;
  }

  /** How long the oldest frame without a receipt has waited, beyond a round trip. */
  get backlogMs() {
    const sentAtMs = this.#pendingFrames[0]?.sentAtMs ?? Infinity;
    return Math.max(0, performance.now() - sentAtMs - this.#clock.roundTripMs);
  }

  /** @param {boolean} isEnabled */
  setEnabled(isEnabled) {
    if (isEnabled && this.state === "off") this.state = "connecting";
    else if (!isEnabled && this.#isActive()) this.#closeSocket("off");
  }

  /** Lets the connection take its track back from the encoder that replaced it. */
  clearReplacement() {
    if (this.state === "replaced") this.state = "off";
  }

  /** Records the talent's decision to go on air, after which an earlier outage does not count. */
  clearExpiry() {
    this.#contact &&= createContact(this.#contact);
    if (this.state === "expired") this.state = "off";
  }

  /**
   * @param {EncodedVideoChunk | EncodedAudioChunk} chunk
   * @param {number} capturedAtMs
   */
  sendChunk(chunk, capturedAtMs) {
    const timestampUs = Math.max(
      this.#clock.convertToSessionUs(capturedAtMs),
      this.#lastTimestampUs + MIN_TIMESTAMP_STEP_US,
    );
    this.#lastTimestampUs = timestampUs;
    const metadata = new TextEncoder().encode(
      JSON.stringify({ keyframe: chunk.type === "key", timestamp_us: timestampUs }),
    );
    const message = new Uint8Array(LENGTH_PREFIX_BYTES + metadata.length + chunk.byteLength);
    new DataView(message.buffer).setUint32(0, metadata.length);
    message.set(metadata, LENGTH_PREFIX_BYTES);
    chunk.copyTo(message.subarray(LENGTH_PREFIX_BYTES + metadata.length));
    this.#socket?.sendBytes(message);
    this.#pendingFrames.push({ timestampUs, sentAtMs: performance.now() });
  }

  /** Samples the session clock, and opens the socket only while the host answers. */
  async #followHost() {
    for (let sampleCount = 0; ;) {
      if (this.backlogMs > RECEIPT_TIMEOUT_MS) this.#closeSocket("connecting");
      if (!(await this.#sampleClock())) {
        sampleCount = 0;
        await sleep(RETRY_INTERVAL_MS);
      } else if (++sampleCount >= MIN_CLOCK_SAMPLE_COUNT) {
        if (!this.#socket) await this.#connect();
        else if (this.#contact) this.#checkContact(createContact(this.#contact));
        await sleep(CLOCK_INTERVAL_MS);
      }
    }
  }

  /** Returns whether the host answered. */
  async #sampleClock() {
    const sentAtMs = performance.now();
    const reply = await fetchFromHost(this.#settings.token, "/v1/clock").catch(() => null);
    if (reply) this.#clock.addSample(reply.timestamp_us, sentAtMs, performance.now());
    return reply !== null;
  }

  #isActive() {
    return !["off", "replaced", "expired"].includes(this.state);
  }

  /** @param {import("../host-api.js").Contact} contact */
  #checkContact(contact) {
    if (!this.#contact || canResume(this.#contact, contact)) this.#contact = contact;
    else this.#closeSocket("expired");
  }

  async #connect() {
    const { token, trackName } = this.#settings;
    const status = await fetchFromHost(token, "/v1/status").catch(() => null);
    if (!status?.name) return;
    this.#checkContact(createContact(status));
    if (!this.#isActive()) return;
    const path = `/v1/publish/${encodeURIComponent(trackName)}?feedback=true&receipts=true&omit_silence=true`;
    this.#socket = new HostSocket(
      { path, token },
      (text) => this.#handleMessage(JSON.parse(String(text))),
      () => this.#closeSocket("connecting"),
    );
  }

  /** @param {ConnectionState} state */
  #closeSocket(state) {
    this.#socket?.close();
    this.#socket = null;
    this.#pendingFrames = [];
    [this.#lastTimestampUs, this.#refusedSinceMs] = [-Infinity, Infinity];
    this.state = state;
    this.#listener.onClosed();
  }

  /**
   * @param {{type: "keyframe_request"} | {type: "error", code: string, detail: string} |
   *   {type: "receipt", timestamp_us: number, is_published: boolean}} message
   */
  #handleMessage(message) {
    if (message.type === "keyframe_request") {
      this.#listener.onKeyframeRequest();
    } else if (message.type === "error") {
      this.error = message.detail;
      if (message.code === "publisher_replaced") this.#closeSocket("replaced");
    } else {
      this.#pendingFrames = this.#pendingFrames.filter(
        ({ timestampUs }) => timestampUs > message.timestamp_us,
      );
      const nowMs = performance.now();
      this.#refusedSinceMs = message.is_published
        ? Infinity
        : Math.min(this.#refusedSinceMs, nowMs);
      if (message.is_published) this.state = "publishing";
      else if (nowMs - this.#refusedSinceMs > REFUSAL_REPORT_DELAY_MS) this.state = "refused";
    }
  }
}
