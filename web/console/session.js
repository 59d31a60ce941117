// The live state of one session, and the writes to it.

import { BAD_ROUND_TRIP_US } from "./analysis.js";
import { ApiError, callApi, listSessions } from "./api.js";
import { describeVerdict, formatList } from "./format.js";
import { compactHistory } from "./history.js";
import { showNotice } from "./notice.js";
import { waitForRelease } from "./pointer-guard.js";
import { sleep } from "../common/sleep.js";
import { hasImminentEdit } from "./tally.js";

/** @import { Change, Edit, HistoryEntry, Manifest, Operation, Preview, SessionState, Status } from "./types.js" */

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
/** The directors retain no more changes. */
const MAX_HISTORY_LENGTH = 4096;
/** The links that no view shows would grow with the square of the hosts. */
const STATUS_RESOURCE = `status?min_round_trip_us=${BAD_ROUND_TRIP_US}`;
const MAX_SAVE_ATTEMPTS = 20;
/** Covers a change of replica. A later save would no longer be what the user expects. */
const QUEUE_TIMEOUT_MS = 4000;
const MONITOR_ERROR = "trackmesh monitor, which serves it, does not answer. Start that again";

export class Session {
  /** Set before the first call of `handleState`. */
  state = /** @type {SessionState} */ ({});
  /** Whether the token may only read. */
  isReadOnly = true;
  /** @type {string | undefined} The host that serves this page, if it receives the sources. */
  monitorHost;
  /** @type {Map<string, import("./layout-draft.js").LayoutDraft>} By host. */
  layoutDrafts = new Map();
  #path;
  #tokenName = "";
  /** @type {Set<number>} The edits that this tab has submitted. Producers may share a token. */
  #ownEditIds = new Set();
  #handleState = () => {};
  /** @type {Manifest | undefined} The manifest that the user has had time to see. */
  #seenManifest;
  /** The manifest's version when this tab first showed the session. */
  #firstVersion = 0;
  /** @type {[number, number][]} The versions before and after this tab's latest changes. */
  #ownVersions = [];
  /** @type {Promise<unknown>} */
  #lastRefresh = Promise.resolve();
  /** @type {Promise<unknown>} */
  #lastWrite = Promise.resolve();
  /** The `created_at_us` of the session that was shown at the click of the running write. */
  #writeCreatedAtUs = 0;
  /** Set, and `#queueTimeout` resolved, while the running write is overdue. */
  #isQueueBlocked = false;
  #queueTimeout = Promise.withResolvers();

  /** @param {string} name */
  constructor(name) {
    this.name = name;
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
    let refreshCount = 0;
    const reportError = async (/** @type {unknown} */ error) => {
      const previousCount = refreshCount;
      const hasLostMonitor =
        this.monitorHost && !(error instanceof ApiError) && !(await probeMonitor());
      if (!signal.aborted && refreshCount === previousCount)
        handleError(hasLostMonitor ? new Error(MONITOR_ERROR) : error);
    };
    let [revision, refreshedAt, hasRole] = [-1, 0, false];
    while (!signal.aborted) {
      const timer = setTimeout(() => {
        revision = -1;
        reportError(new Error("the director does not answer"));
      }, STALE_TIMEOUT_MS);
      try {
        if (!hasRole) {
          const { role, token_name: tokenName, monitor } = await listSessions();
          this.monitorHost = monitor?.session === this.name ? monitor.host : undefined;
          [this.isReadOnly, this.#tokenName] = [role === "viewer", tokenName];
        }
        hasRole = true;
        const summary = await callApi(this.#path);
        const isDue = performance.now() - refreshedAt >= MEASUREMENT_INTERVAL_MS;
        if (summary.revision !== revision || isDue || hasImminentEdit(this.state)) {
          [revision, refreshedAt] = [summary.revision, performance.now()];
          await this.#refreshState();
          refreshCount += 1;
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
      const state = await this.#fetchState();
      await waitForRelease();
      if (state.status.created_at_us !== this.state.status?.created_at_us) {
        [this.#firstVersion, this.#ownVersions] = [state.manifest.version, []];
        this.#ownEditIds.clear();
      }
      this.state = state;
      this.#handleState();
    });
    this.#lastRefresh = refresh.catch(() => {});
    return refresh;
  }

  /** @returns {Promise<SessionState>} */
  async #fetchState() {
    /** @type {Status} */
    const status = await callApi(`${this.#path}/${STATUS_RESOURCE}`);
    /** @type {Partial<SessionState>} */
    const previous = this.state.status?.created_at_us === status.created_at_us ? this.state : {};
    const [manifest, plan, { edits }, history] = await Promise.all([
      previous.manifest?.version === status.manifest_version
        ? previous.manifest
        : callApi(`${this.#path}/manifest`),
      previous.plan?.version === status.plan_version
        ? previous.plan
        : callApi(`${this.#path}/plan`),
      callApi(`${this.#path}/edits`),
      this.#fetchHistory(previous.history ?? [], status.manifest_version),
    ]);
    return { status, manifest, plan, edits, history };
  }

  /**
   * Extends `known` only if the directors still list its last entry, which a restore may have lost.
   *
   * @param {HistoryEntry[]} known
   * @param {number} version
   * @returns {Promise<HistoryEntry[]>}
   */
  async #fetchHistory(known, version) {
    const lastVersion = known.at(-1)?.version ?? 0;
    if (lastVersion === version) return known;
    const path = `${this.#path}/history?limit=${MAX_HISTORY_LENGTH}`;
    if (lastVersion > 0) {
      const [first, ...added] = (await callApi(`${path}&after_version=${lastVersion - 1}`)).changes;
      if (first?.version === lastVersion && added.at(-1)?.version >= version)
        return compactHistory([...known, ...added]);
    }
    return compactHistory((await callApi(path)).changes);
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
      const ownVersion = this.#ownVersions.reduce(
        (version, [before, after]) =>
          version === before && after <= manifest.version ? after : version,
        seen.version,
      );
      return (
        (ownVersion === seen.version || ownVersion !== manifest.version) &&
        JSON.stringify(selectValue(manifest)) !== JSON.stringify(selectValue(seen))
      );
    };
  }

  /**
   * Lists the changes up to `manifest`. Those from before this tab are its own if they are its token's.
   *
   * @param {Manifest} manifest
   * @returns {Promise<import("./conflicts.js").RecentChange[]>}
   */
  async listRecentChanges({ version }) {
    const history = await this.#fetchHistory(this.state.history, version).catch((error) => {
      throw new Error(`Not saved: ${error.message}`);
    });
    const ownVersions = new Set(this.#ownVersions.map(([, after]) => after));
    return history
      .filter((entry) => entry.version <= version)
      .map((entry) => {
        const precedesTab = entry.version <= this.#firstVersion;
        const isOwn = precedesTab
          ? entry.author === this.#tokenName
          : ownVersions.has(entry.version);
        return { ...entry, precedesTab, isOwn };
      });
  }

  /**
   * Returns whether someone else has saved an operation that `isConflict` in the last `maxAgeUs`,
   * and after the last such operation of this tab.
   *
   * @param {Manifest} manifest
   * @param {number} maxAgeUs
   * @param {(operation: Operation) => boolean} isConflict
   */
  async hasRecentConflict(manifest, maxAgeUs, isConflict) {
    const changes = await this.listRecentChanges(manifest);
    const last = changes.findLast((it) => !it.precedesTab && it.operations.some(isConflict));
    return (
      last !== undefined &&
      !last.isOwn &&
      this.state.status.timestamp_us - last.timestamp_us < maxAgeUs
    );
  }

  /**
   * Runs `write` after the writes of earlier clicks, or fails if one of those takes too long.
   *
   * @template Result
   * @param {() => Promise<Result>} write
   */
  enqueueWrite(write) {
    const { created_at_us: createdAtUs } = this.state.status;
    const result = Promise.race([this.#lastWrite, this.#queueTimeout.promise]).then(async () => {
      if (this.#isQueueBlocked)
        throw new Error(`Not saved: an earlier change was unfinished after ${QUEUE_TIMEOUT_MS} ms`);
      this.#writeCreatedAtUs = createdAtUs;
      const timer = setTimeout(() => {
        this.#isQueueBlocked = true;
        this.#queueTimeout.resolve(null);
      }, QUEUE_TIMEOUT_MS);
      try {
        return await write();
      } finally {
        clearTimeout(timer);
        if (this.#isQueueBlocked) this.#queueTimeout = Promise.withResolvers();
        this.#isQueueBlocked = false;
      }
    });
    this.#lastWrite = Promise.allSettled([this.#lastWrite, result]).then(() => {});
    return result;
  }

  /**
   * Fails if another session has taken the name, because that repeats versions and edit IDs.
   *
   * @param {number} createdAtUs
   */
  async #checkIdentity(createdAtUs) {
    /** @type {Status} */
    const status = await readBeforeWrite(`${this.#path}/${STATUS_RESOURCE}`);
    if (status.created_at_us !== createdAtUs)
      throw new Error("Not saved: the session has ended, and a new one has its name");
  }

  /**
   * Saves a change against the version from which it was built. If another change is saved first,
   * builds it again. Returns false if the user declines its question.
   *
   * @param {(manifest: Manifest) => Change | Promise<Change>} buildChange
   */
  async saveChange(buildChange) {
    let { manifest } = this.state;
    let acceptedQuestion;
    for (let attempt = 1; attempt <= MAX_SAVE_ATTEMPTS; attempt++) {
      const { operations, question, questionSubject } = await buildChange(manifest);
      const questionKey = JSON.stringify([question, questionSubject]);
      if (question && questionKey !== acceptedQuestion && !confirm(question)) return false;
      acceptedQuestion = questionKey;
      if (operations.length === 0) {
        // That nothing needs saving follows only from the newest version.
        const { version } = manifest;
        manifest = await readBeforeWrite(`${this.#path}/manifest`);
        if (attempt === 1 && manifest.version !== version) continue;
      }
      try {
        if (operations.length > 0) await this.#postChange(operations, manifest.version);
        await this.#refreshAfterWrite();
        return true;
      } catch (error) {
        if (!(error instanceof ApiError)) throw error;
        if (error.status === 409) await this.#checkIdentity(this.#writeCreatedAtUs);
        if (error.code !== "version_conflict") throw new Error(`Not saved: ${error.message}`);
      }
      manifest = await readBeforeWrite(`${this.#path}/manifest`);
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
      expected_created_at_us: this.#writeCreatedAtUs,
    });
    this.#ownVersions.push([expectedVersion, version]);
    showNotice(`Saved as version ${version}`, "good");
  }

  /**
   * Revokes the earlier invitation of `host`.
   *
   * @param {string} host
   * @returns {Promise<string>}
   */
  async createInvitation(host) {
    await this.#checkIdentity(this.#writeCreatedAtUs);
    return (await callApi(`${this.#path}/invitations`, { host })).invitation;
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
    if (operation.type === "clear") await this.#checkIdentity(this.state.status.created_at_us);
    /** @type {Edit} */
    const edit = await callApi(`${this.#path}/edits`, { track, operation, offset_us: offsetUs });
    this.#ownEditIds.add(edit.id);
    showNotice(
      `${operation.type} on ${track}: ${describeVerdict(edit)}`,
      edit.verdict === "accepted" ? "good" : "bad",
    );
    await this.#refreshAfterWrite();
    return edit;
  }

  /** @param {Edit} edit */
  isOwnEdit({ id }) {
    return this.#ownEditIds.has(id);
  }

  /**
   * Clears `edits`, after a question if any of them may be another producer's. Several edits of
   * one token suggest that producers share it.
   *
   * @param {Edit[]} edits Of one track.
   */
  async clearEdits(edits) {
    const others = edits
      .filter(
        (edit) => edit.author !== this.#tokenName || (edits.length > 1 && !this.isOwnEdit(edit)),
      )
      .map(({ id, operation, author }) => `${operation.type} ${id} by ${author}`);
    const question = `This ends what was not submitted in this tab: ${formatList(others, 10)}, on ${edits[0].track}. Continue?`;
    if (others.length > 0 && !confirm(question)) return;
    await Promise.all(
      edits.map(({ track, id }) => this.submitEdit(track, { type: "clear", edit_id: id })),
    );
  }

  listHostsWithDrafts() {
    return [...this.layoutDrafts].flatMap(([host, draft]) => (draft.isModified() ? host : []));
  }
}

/** Returns whether the monitor that serves this page, and forwards its requests, answers. */
function probeMonitor() {
  return fetch("/healthz", { signal: AbortSignal.timeout(STALE_TIMEOUT_MS) }).then(
    () => true,
    () => false,
  );
}

/** @param {string} path */
function readBeforeWrite(path) {
  return callApi(path).catch((error) => {
    throw new Error(`Not saved: ${error.message}`);
  });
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
