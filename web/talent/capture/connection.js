/** @import { ConnectionState, PublisherSettings } from "./messages.js" */
/** @import { PageState } from "../types.js" */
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
  #contact = null;
  #lastTimestampUs = -Infinity;
  #refusedSinceMs = Infinity;
  #recordVersion = 0;

  /**
   * @param {PublisherSettings} settings
   * @param {{onClosed(): void, onKeyframeRequest(): void, isLive(): boolean,
   *   onRecordChange(isHidden: boolean): void}} listener
   */
  constructor(settings, listener) {
    this.#settings = settings;
    this.#listener = listener;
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

  /**
   * Records the talent's decision to go on air, after which an earlier outage does not count.
   *
   * @param {import("../host-api.js").Contact | null} contact What the page displayed.
   */
  clearExpiry(contact) {
    this.#contact = contact;
    if (this.state === "expired") this.state = "off";
  }

  /**
   * @param {EncodedVideoChunk | EncodedAudioChunk} chunk
   * @param {number} capturedAtMs
   * @param {number} errorMs By how much the capture may precede `capturedAtMs`.
   */
  sendChunk(chunk, capturedAtMs, errorMs) {
    const capturedAtUs = this.#clock.convertToSessionUs(capturedAtMs);
    const timestampUs = Math.max(capturedAtUs, this.#lastTimestampUs + MIN_TIMESTAMP_STEP_US);
    const errorUs = timestampUs - capturedAtUs + Math.ceil((errorMs + this.#clock.errorMs) * 1000);
    this.#lastTimestampUs = timestampUs;
    const metadata = new TextEncoder().encode(
      JSON.stringify({
        keyframe: chunk.type === "key",
        timestamp_us: timestampUs,
        timestamp_error_us: errorUs,
      }),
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
      const pageState = await this.#fetchPageState();
      if (!pageState) {
        sampleCount = 0;
        await sleep(RETRY_INTERVAL_MS);
      } else if (++sampleCount >= MIN_CLOCK_SAMPLE_COUNT) {
        if (!this.#socket) this.#connect(pageState);
        await sleep(CLOCK_INTERVAL_MS);
      }
    }
  }

  /** Returns null if the host does not answer. */
  async #fetchPageState() {
    const sentAtMs = performance.now();
    /** @type {PageState | null} */
    const reply = await fetchFromHost(this.#settings.token, "/v1/page").catch(() => null);
    if (!reply) return null;
    this.#clock.addSample(reply.timestamp_us, sentAtMs, performance.now());
    this.#checkContact(createContact(reply));
    const record = reply.tracks[this.#settings.trackName];
    if (record?.version && record.version !== this.#recordVersion) {
      this.#recordVersion = record.version;
      this.#listener.onRecordChange(record.is_hidden);
    }
    return reply;
  }

  #isActive() {
    return !["off", "replaced", "expired"].includes(this.state);
  }

  /** @param {import("../host-api.js").Contact} contact */
  #checkContact(contact) {
    if (!this.#contact || canResume(this.#contact, contact)) this.#contact = contact;
    else this.#closeSocket("expired");
  }

  /** @param {PageState} pageState */
  #connect({ tracks }) {
    const { token, trackName, pageId } = this.#settings;
    // The page has yet to learn of a Mute or Hide on another device, or to save its own Show.
    if (!this.#isActive() || (tracks[trackName]?.is_hidden && this.#listener.isLive())) return;
    const query = `feedback=true&receipts=true&omit_silence=true${pageId ? `&page=${pageId}` : ""}`;
    const path = `/v1/publish/${encodeURIComponent(trackName)}?${query}`;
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
      else if (message.code === "idle_timeout") this.#closeSocket("connecting");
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
