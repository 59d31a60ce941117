/** @import { TrackRecord } from "./types.js" */
import { sleep } from "../common/sleep.js";

const RETRY_INTERVAL_MS = 200;

/**
 * Keeps the host's record of one track, and saves the talent's clicks there, also after an outage.
 *
 * Each request states the version that the page knew at the click. The host applies a claim or a
 * Show only to that version, so a device that was offline cannot undo what another has done since.
 */
export class TrackRecordClient {
  /** @type {TrackRecord} */
  #record = { version: 0, owner: null, is_hidden: false };
  /** @type {{owner?: string, is_hidden?: boolean}} The clicks that the host has not answered. */
  #pending = {};
  #isSending = false;
  /** @type {number | undefined} The session time of the last Mute or Hide. */
  #hiddenAtUs;
  /** The lower version that the last poll had. If the next has it too, the host has lost a save. */
  #polledVersion = 0;
  #pageId;
  #sendChange;
  #onChange;

  /**
   * @param {string} pageId
   * @param {(change: object) => Promise<TrackRecord>} sendChange
   * @param {() => void} onChange Called when the host's record has changed or answered a click.
   */
  constructor(pageId, sendChange, onChange) {
    this.#pageId = pageId;
    this.#sendChange = sendChange;
    this.#onChange = onChange;
  }

  get isHidden() {
    return this.#pending.is_hidden ?? this.#record.is_hidden;
  }

  /** @returns {"owned" | "claiming" | "foreign"} A track that no page has claimed is open to all. */
  get ownership() {
    if (this.#pending.owner) return "claiming";
    return (this.#record.owner ?? this.#pageId) === this.#pageId ? "owned" : "foreign";
  }

  /** @param {TrackRecord | undefined} record From a poll, which may be older than a reply. */
  applyRecord(record) {
    if (this.#isSending || !record?.version) return;
    const isRepeated = record.version === this.#polledVersion;
    this.#polledVersion = record.version < this.#record.version ? record.version : 0;
    if (record.version === this.#record.version || (this.#polledVersion && !isRepeated)) return;
    this.#record = record;
    this.#onChange();
  }

  /**
   * @param {boolean} isHidden
   * @param {number} clickedAtUs On the session clock.
   */
  setHidden(isHidden, clickedAtUs) {
    this.#pending.is_hidden = isHidden;
    if (isHidden) this.#hiddenAtUs = clickedAtUs;
    this.#sendPending();
  }

  claimTrack() {
    this.#pending.owner = this.#pageId;
    this.#sendPending();
  }

  cancelClaim() {
    delete this.#pending.owner;
  }

  close() {
    this.#pending = {};
  }

  async #sendPending() {
    if (this.#isSending) return;
    this.#isSending = true;
    while (Object.keys(this.#pending).length > 0) {
      const sent = { ...this.#pending };
      const change = {
        ...sent,
        expected_version: this.#record.version,
        hidden_at_us: this.#hiddenAtUs,
      };
      const record = await this.#sendChange(change).catch(() => sleep(RETRY_INTERVAL_MS));
      if (!record) continue;
      this.#record = record;
      if (sent.owner) this.cancelClaim();
      if (sent.is_hidden === this.#pending.is_hidden) delete this.#pending.is_hidden;
      this.#onChange();
    }
    this.#isSending = false;
  }
}
