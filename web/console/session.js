// The live state of one session, and the writes to it.

import { ApiError, callApi, listSessions } from "./api.js";
import { describeVerdict } from "./format.js";
import { showNotice } from "./notice.js";
import { sleep } from "./sleep.js";

/** @import { Change, Edit, Manifest, Operation, Preview, SessionState, Status } from "./types.js" */

/**
 * The console polls the revision instead of following the event feed, because all tabs of a browser
 * share 6 connections to a director.
 */
const POLL_INTERVAL_MS = 250;
/** Measurements do not advance the revision. */
const MEASUREMENT_INTERVAL_MS = 1000;
/** A poll that takes longer means that the page is out of date. */
const STALE_TIMEOUT_MS = 1500;
/** A click answers what was on the screen this long before it. */
const REACTION_TIME_MS = 400;
const HISTORY_LENGTH = 100;
const MAX_SAVE_ATTEMPTS = 20;

export class Session {
  /** Set before the first call of `handleState`. */
  state = /** @type {SessionState} */ ({});
  /** Whether the token may only read. */
  isReadOnly = true;
  #path;
  #handleState = () => {};
  /** @type {Manifest | undefined} The manifest that the user has had time to see. */
  #seenManifest;
  /** @type {number[]} The latest versions that this tab saved. */
  #ownVersions = [];
  /** @type {Promise<unknown>} */
  #lastRefresh = Promise.resolve();
  /** @type {Promise<unknown>} */
  #lastWrite = Promise.resolve();

  /** @param {string} name */
  constructor(name) {
    this.#path = `/v1/sessions/${encodeURIComponent(name)}`;
  }

  /**
   * Refreshes `state` until `signal` aborts.
   *
   * @param {AbortSignal} signal
   * @param {() => void} handleState
   * @param {(error: unknown) => void} handleError Also called while a poll is overdue.
   */
  async run(signal, handleState, handleError) {
    this.#seenManifest = undefined;
    this.#handleState = () => {
      if (signal.aborted) return;
      handleState();
      const { manifest } = this.state;
      this.#seenManifest ??= manifest;
      setTimeout(() => signal.aborted || (this.#seenManifest = manifest), REACTION_TIME_MS);
    };
    const reportError = (/** @type {unknown} */ error) => signal.aborted || handleError(error);
    let [revision, refreshedAt, hasRole] = [-1, 0, false];
    while (!signal.aborted) {
      const timer = setTimeout(() => {
        revision = -1;
        reportError(new Error("the director does not answer"));
      }, STALE_TIMEOUT_MS);
      try {
        if (!hasRole) this.isReadOnly = (await listSessions()).role === "viewer";
        hasRole = true;
        const summary = await callApi(this.#path);
        const isDue = performance.now() - refreshedAt >= MEASUREMENT_INTERVAL_MS;
        if (summary.revision !== revision || isDue) {
          [revision, refreshedAt] = [summary.revision, performance.now()];
          await this.#refreshState();
        }
      } catch (error) {
        revision = -1;
        reportError(error);
      }
      clearTimeout(timer);
      await waitForNextPoll();
    }
  }

  /** Refreshes follow one another, so that an older state never replaces a newer one. */
  #refreshState() {
    const refresh = this.#lastRefresh.then(async () => {
      this.state = await this.#fetchState();
      this.#handleState();
    });
    this.#lastRefresh = refresh.catch(() => {});
    return refresh;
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
   * Call it at a click. Returns a function that tells whether someone else has changed the value
   * of `selectValue` since the user saw it. That returns `undefined` for an object that does not
   * exist; the user has seen one that has just appeared, or could not have clicked it.
   *
   * @param {(manifest: Manifest) => unknown} selectValue
   */
  watchValue(selectValue) {
    const earlier = this.#seenManifest;
    const seen = earlier && selectValue(earlier) !== undefined ? earlier : this.state.manifest;
    return (/** @type {Manifest} */ manifest) => {
      const isNew = (/** @type {number} */ version) =>
        version > seen.version && version <= manifest.version;
      return (
        this.#ownVersions.filter(isNew).length !== manifest.version - seen.version &&
        JSON.stringify(selectValue(manifest)) !== JSON.stringify(selectValue(seen))
      );
    };
  }

  /**
   * Runs `write` after the writes of earlier clicks.
   *
   * @template Result
   * @param {() => Promise<Result>} write
   */
  enqueueWrite(write) {
    const result = this.#lastWrite.then(write);
    this.#lastWrite = result.catch(() => {});
    return result;
  }

  /**
   * Saves a change against the version from which it was built. If another change is saved first,
   * builds it again. Returns false if the user declines its question.
   *
   * @param {(manifest: Manifest) => Change} buildChange
   */
  async saveChange(buildChange) {
    let { manifest } = this.state;
    let acceptedQuestion;
    for (let attempt = 1; attempt <= MAX_SAVE_ATTEMPTS; attempt++) {
      const { operations, question } = buildChange(manifest);
      if (question && question !== acceptedQuestion && !confirm(question)) return false;
      acceptedQuestion = question;
      try {
        if (operations.length > 0) await this.#postChange(operations, manifest.version);
        await this.#refreshAfterWrite();
        return true;
      } catch (error) {
        if (!(error instanceof ApiError)) throw error;
        if (error.code !== "version_conflict") throw new Error(`Not saved: ${error.message}`);
      }
      manifest = await callApi(`${this.#path}/manifest`).catch((error) => {
        throw new Error(`Not saved: ${error.message}`);
      });
    }
    throw new Error(`Not saved: other changes came first ${MAX_SAVE_ATTEMPTS} times. Try again.`);
  }

  /**
   * @param {Operation[]} operations
   * @param {number} expectedVersion
   */
  async #postChange(operations, expectedVersion) {
    const { version } = await callApi(`${this.#path}/changes`, {
      operations,
      expected_version: expectedVersion,
    });
    this.#ownVersions = [...this.#ownVersions, version].slice(-HISTORY_LENGTH);
    showNotice(`Saved as version ${version}`, "good");
  }

  /** The next click must start from the result of the write. `run` reports a read that fails. */
  #refreshAfterWrite() {
    return this.#refreshState().catch(() => {});
  }

  /**
   * @param {Operation[]} operations
   * @returns {Promise<Preview>}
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
    await this.#refreshAfterWrite();
  }
}

/** A browser slows the timers of a hidden tab, so the wait also ends when the tab is shown. */
async function waitForNextPoll() {
  const listener = new AbortController();
  await Promise.race([
    sleep(POLL_INTERVAL_MS),
    new Promise((resolve) =>
      document.addEventListener("visibilitychange", resolve, { signal: listener.signal }),
    ),
  ]);
  listener.abort();
}
