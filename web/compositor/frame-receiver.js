/** @import { EncodedFrame, Reception, TrackStatus } from "./messages.js" */
import { decodeFrameMessage } from "./frame-message.js";
import { HostSocket } from "./host-socket.js";
import { STATUS_INTERVAL_MS, TrackReader } from "./track-reader.js";

/** If the host itself has stopped, the page closes its sockets within this time. */
const RECONNECT_DELAY_MS = 500;

/** @type {Reception} */
export const NO_RECEPTION = { token: "", paths: [], tracks: [] };

/** @typedef {{ handleFrame(frame: EncodedFrame, path: string): void, close(): void }} FrameSource */

/**
 * Receives frames, and keeps one source for each track.
 *
 * The first keyframe of a new subscription can arrive before the page has listed its track. So any
 * frame starts a source, which ends if the track is still unlisted a status interval later.
 *
 * @template {FrameSource} Source
 */
export class FrameReceiver {
  /** @type {Map<string, { source: Source, reader: TrackReader, isNew: boolean }>} By track. */
  #entries = new Map();
  /** @type {Map<string, HostSocket>} By path. */
  #sockets = new Map();
  #reception = NO_RECEPTION;
  #createSource;

  /**
   * @param {(track: string, reader: TrackReader) => Source} createSource
   * @param {(statuses: TrackStatus[]) => void} onStatuses
   */
  constructor(createSource, onStatuses) {
    this.#createSource = createSource;
    setInterval(() => {
      for (const [track, entry] of this.#entries) {
        if (!entry.isNew && !this.#reception.tracks.includes(track)) this.#closeSource(track);
        entry.isNew = false;
      }
      onStatuses(this.#reception.tracks.map((track) => this.#getEntry(track).reader.takeStatus()));
    }, STATUS_INTERVAL_MS);
  }

  listSources() {
    return [...this.#entries.values()].map(({ source }) => source);
  }

  /**
   * Starts the source of `track` if it has none.
   *
   * @param {string} track
   */
  getSource(track) {
    return this.#getEntry(track).source;
  }

  /** @param {Reception} reception */
  setReception(reception) {
    const previous = this.#reception;
    this.#reception = reception;
    for (const track of previous.tracks) {
      if (!reception.tracks.includes(track)) this.#closeSource(track);
    }
    for (const [path, socket] of this.#sockets) {
      if (reception.paths.includes(path)) continue;
      socket.close();
      this.#sockets.delete(path);
    }
    for (const path of reception.paths) if (!this.#sockets.has(path)) this.#openSocket(path);
  }

  /** @param {string} track */
  #getEntry(track) {
    let entry = this.#entries.get(track);
    if (!entry) {
      const reader = new TrackReader(track);
      entry = { source: this.#createSource(track, reader), reader, isNew: true };
      this.#entries.set(track, entry);
    }
    return entry;
  }

  /** @param {string} track */
  #closeSource(track) {
    this.#entries.get(track)?.source.close();
    this.#entries.delete(track);
  }

  /** @param {string} path */
  #openSocket(path) {
    const handleMessage = (/** @type {string | ArrayBuffer} */ message) => {
      if (typeof message === "string") throw new Error(`path="${path}": ${message}`);
      const frame = decodeFrameMessage(message);
      const { source, reader } = this.#getEntry(frame.track);
      reader.recordFrame(frame, socket);
      source.handleFrame(frame, path);
    };
    const reconnect = () => this.#sockets.get(path) === socket && this.#openSocket(path);
    const socket = new HostSocket({ path, token: this.#reception.token }, handleMessage, () =>
      setTimeout(reconnect, RECONNECT_DELAY_MS),
    );
    this.#sockets.set(path, socket);
  }
}
