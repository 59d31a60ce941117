// The live state of one session, and the writes to it.

import { ApiError, callApi, followFeed, sleep } from "./api.js";
import { describeVerdict } from "./format.js";
import { showNotice } from "./notice.js";

/** @import { Edit, Operation, Plan, SessionState, Status } from "./types.js" */

/** Measurements cause no event, so the status is also polled. */
const POLL_INTERVAL_MS = 2000;
const MIN_REFRESH_INTERVAL_MS = 150;
const HISTORY_LENGTH = 100;
const MAX_SAVE_ATTEMPTS = 5;

export class Session {
  /** Set before the first call of `handleState`. */
  state = /** @type {SessionState} */ ({});
  #path;
  #abort = new AbortController();
  #isStale = true;
  #wake = () => {};

  /** @param {string} name */
  constructor(name) {
    this.#path = `/v1/sessions/${encodeURIComponent(name)}`;
  }

  /**
   * Refreshes `state` until `close` is called.
   *
   * @param {() => void} handleState
   * @param {(error: unknown) => void} handleError
   */
  async run(handleState, handleError) {
    const { signal } = this.#abort;
    this.#followEvents();
    while (!signal.aborted) {
      this.#isStale = false;
      try {
        const previous = this.state;
        const state = await this.#fetchState();
        // `saveChange` may have stored a newer manifest meanwhile.
        if (this.state === previous) this.state = state;
        if (!signal.aborted) handleState();
      } catch (error) {
        if (!signal.aborted) handleError(error);
      }
      await sleep(MIN_REFRESH_INTERVAL_MS);
      if (this.#isStale) continue;
      await new Promise((resolve) => {
        this.#wake = () => resolve(undefined);
        setTimeout(resolve, POLL_INTERVAL_MS);
      });
    }
  }

  close() {
    this.#abort.abort();
  }

  async #followEvents() {
    while (!this.#abort.signal.aborted) {
      // Polling continues without the feed, and reports the failure.
      await followFeed(`${this.#path}/events`, this.#abort.signal, () =>
        this.#requestRefresh(),
      ).catch(() => {});
      await sleep(POLL_INTERVAL_MS);
    }
  }

  #requestRefresh() {
    this.#isStale = true;
    this.#wake();
  }

  /** @returns {Promise<SessionState>} */
  async #fetchState() {
    /** @type {Status} */
    const status = await callApi(`${this.#path}/status`);
    // A lower version belongs to a new session of the same name.
    /** @type {Partial<SessionState>} */
    const previous =
      this.state.status?.manifest_version <= status.manifest_version ? this.state : {};
    const oldHistory = previous.history ?? [];
    const afterVersion = Math.max(
      oldHistory.at(-1)?.version ?? 0,
      status.manifest_version - HISTORY_LENGTH,
    );
    const [manifest, plan, { edits }, { changes }] = await Promise.all([
      previous.manifest?.version === status.manifest_version
        ? previous.manifest
        : callApi(`${this.#path}/manifest`),
      previous.plan?.version === status.plan_version
        ? previous.plan
        : callApi(`${this.#path}/plan`),
      callApi(`${this.#path}/edits`),
      afterVersion < status.manifest_version
        ? callApi(`${this.#path}/history?after_version=${afterVersion}&limit=${HISTORY_LENGTH}`)
        : { changes: [] },
    ]);
    return {
      status,
      manifest,
      plan,
      edits,
      history: [...oldHistory, ...changes].slice(-HISTORY_LENGTH),
    };
  }

  /**
   * @param {Operation[]} operations
   * @param {number} [expectedVersion]
   */
  async saveChange(operations, expectedVersion) {
    const { version } = await callApi(`${this.#path}/changes`, {
      operations,
      expected_version: expectedVersion,
    });
    // The next action must start from the saved version. `run` reports a read that fails.
    const manifest = await callApi(`${this.#path}/manifest`).catch(() => this.state.manifest);
    this.state = { ...this.state, manifest };
    showNotice(`Saved as version ${version}`, "good");
    this.#requestRefresh();
  }

  /**
   * Saves operations that are valid only for the manifest from which they were built. If another
   * change is saved first, reads the manifest and builds them again. Returns false if cancelled.
   *
   * @param {() => Operation[] | null} buildOperations Reads `state.manifest`; null cancels.
   */
  async saveConditionalChange(buildOperations) {
    for (let attempt = 1; ; attempt++) {
      const operations = buildOperations();
      if (!operations) return false;
      try {
        await this.saveChange(operations, this.state.manifest.version);
        return true;
      } catch (error) {
        const isConflict = error instanceof ApiError && error.code === "version_conflict";
        if (!isConflict || attempt === MAX_SAVE_ATTEMPTS) throw error;
      }
      const manifest = await callApi(`${this.#path}/manifest`);
      this.state = { ...this.state, manifest };
    }
  }

  /**
   * @param {Operation[]} operations
   * @returns {Promise<{fits: boolean, plan: Plan}>}
   */
  previewChange(operations) {
    return callApi(`${this.#path}/changes?dry_run=true`, { operations });
  }

  /**
   * @param {string} track
   * @param {Edit["operation"]} operation
   * @param {number} [offsetUs] The next frame if absent.
   */
  async submitEdit(track, operation, offsetUs) {
    /** @type {Edit} */
    const edit = await callApi(`${this.#path}/edits`, { track, operation, offset_us: offsetUs });
    showNotice(
      `${operation.type} on ${track}: ${describeVerdict(edit)}`,
      edit.verdict === "accepted" ? "good" : "bad",
    );
    this.#requestRefresh();
  }
}
