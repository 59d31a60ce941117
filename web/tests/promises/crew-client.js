import { setTimeout as sleep } from "node:timers/promises";

import { pollUntil, readEventFeed, sendRequest } from "./http.js";

/** A track without subscribers. Each change sets its bitrate to a unique value. */
export const MARKER_TRACK = "host-00/marker";
const WRITER_COUNT = 3;
const EDITOR_COUNT = 4;
/** Exceeds the 4 s after which a replica responds with `pending`. */
const EDIT_TIMEOUT_MS = 5000;

/** Concurrent writers, readers and editors, which send each request to a random replica. */
export class CrewClient {
  #run;
  #sessionPath;
  #latestVersion = 0;

  constructor(run, session) {
    this.#run = run;
    this.#sessionPath = `/v1/sessions/${session}`;
  }

  startClients(toggledSubscriptions) {
    const run = this.#run;
    for (let writer = 0; writer < WRITER_COUNT; writer += 1) {
      const subscriptions = toggledSubscriptions.filter((_, i) => i % WRITER_COUNT === writer);
      const active = new Set();
      run.repeatTask(150, () => this.#submitRandomChange(subscriptions, active));
    }
    for (let editor = 0; editor < EDITOR_COUNT; editor += 1) {
      run.repeatTask(200, () => this.editAndClear(run.chooseItem(run.record.tracks)));
    }
    for (const director of run.directors) {
      // Reads overlap, so that a paused leader also has reads from after its successor's writes.
      run.repeatTask(150, () => run.startTask(this.#readManifest(director)));
      run.repeatTask(3000, () => this.#readHistory(director));
      run.repeatTask(50, async () => {
        const path = `${this.#sessionPath}/events`;
        run.record.directorFeeds.push(await readEventFeed(director, path, run.signal));
      });
    }
  }

  /** Repeats a request until its outcome is known, and appends each response to `attempts`. */
  retryRequest(path, options = {}, attempts = []) {
    return pollUntil(`${path} has a definite response`, async () => {
      const director = options.director ?? this.#run.chooseItem(this.#run.directors);
      const response = await sendRequest(director, path, { timeoutMs: 1000, ...options });
      attempts.push(response);
      return response.status !== 0 && response.status !== 503 && response;
    });
  }

  async getResource(resource) {
    return (await this.retryRequest(`${this.#sessionPath}/${resource}`)).body;
  }

  async createInvitation(host) {
    const options = { body: { host }, key: `invitation-${host}` };
    return (await this.retryRequest(`${this.#sessionPath}/invitations`, options)).body.invitation;
  }

  /** Submits one write. One in five is repeated with the same key after its response. */
  async #submitWrite(resource, write, options) {
    const key = `${resource}-${this.#run.record[resource].push(write)}`;
    const path = `${this.#sessionPath}/${resource}`;
    const sendWrite = () =>
      this.retryRequest(path, { ...options, body: write.request, key }, write.attempts);
    const response = await sendWrite();
    if (response.status === 200 && this.#run.drawNumber() < 0.2) await sendWrite();
    return response;
  }

  /** Sends every attempt to `director`, if it is given. */
  async submitChange(operations, expectedVersion, director) {
    const marker = 100_000 + this.#run.record.changes.length;
    const request = {
      operations: [...operations, { op: "update_track", track: MARKER_TRACK, bitrate_bps: marker }],
      expected_version: expectedVersion,
      end_edits: true,
    };
    const response = await this.#submitWrite(
      "changes",
      { marker, request, attempts: [] },
      { director },
    );
    this.#latestVersion = Math.max(this.#latestVersion, response.body.version ?? 0);
    return response;
  }

  async #submitRandomChange(subscriptions, active) {
    const draw = this.#run.drawNumber();
    if (draw < 0.5) return this.submitChange([], draw < 0.3 ? this.#latestVersion : undefined);
    const subscription = this.#run.chooseItem(subscriptions);
    const toggle = { op: active.has(subscription) ? "unsubscribe" : "subscribe", ...subscription };
    if (draw < 0.55) return this.submitChange([toggle], this.#latestVersion - 1);
    if (draw < 0.6) return this.submitChange([toggle, { op: "remove_host", host: "unknown" }]);
    const { status } = await this.submitChange([toggle]);
    if (status === 200 && !active.delete(subscription)) active.add(subscription);
  }

  async #readManifest(director) {
    const read = await sendRequest(director, `${this.#sessionPath}/manifest`);
    return read.status === 200 && this.#run.record.directorReads.push(read);
  }

  async #readHistory(director) {
    const query = `after_version=${Math.max(1, this.#latestVersion - 100)}&limit=100`;
    const { status, body } = await sendRequest(director, `${this.#sessionPath}/history?${query}`);
    if (status === 200) this.#run.record.history.push(...body.changes);
  }

  /** Submits a random edit and, if it is in force, clears it. */
  async editAndClear(track) {
    const region = { x: 0, y: 0.25, width: 0.5, height: 0.25 };
    const isVideo = track.kind === "video";
    const operations = isVideo
      ? ["mask", "crop"].map((type) => ({ type, ...region }))
      : [{ type: "gain", gain_db: -6 }];
    // Only its timestamp identifies a frame without a payload.
    if (track.hasTimestamps) operations.push({ type: isVideo ? "blank" : "mute" });
    const edit = await this.#submitEdit(track, this.#run.chooseItem(operations));
    if (!["accepted", "indeterminate"].includes(edit.verdict)) return;
    let clear;
    do {
      await sleep(300);
      clear = await this.#submitEdit(track, { type: "clear", edit_id: edit.id });
    } while (clear.verdict === "refused" && !this.#run.signal.aborted);
  }

  async #submitEdit(track, operation) {
    const leadUs = 1000 * this.#run.chooseItem([-300, -40, -10, 0, 10, 40, 100, 300, 1000]);
    const nowUs = this.#run.hostClients.get(track.publisher).getTimestampUs();
    const targets = [{ target_timestamp_us: nowUs + leadUs }, { offset_us: leadUs }, {}];
    const request = { track: track.name, operation, ...this.#run.chooseItem(targets) };
    const attempts = [];
    const { body } = await this.#submitWrite(
      "edits",
      { request, attempts },
      { timeoutMs: EDIT_TIMEOUT_MS },
    );
    if (body.verdict !== "pending") return body;
    return pollUntil(`edit id=${body.id} has a verdict`, async () => {
      const read = await this.retryRequest(`${this.#sessionPath}/edits/${body.id}`, {}, attempts);
      return read.body.verdict !== "pending" && read.body;
    });
  }

  async readFinalState() {
    for (const director of this.#run.directors) {
      await pollUntil(`${director.name} returns the manifest`, () => this.#readManifest(director));
    }
    this.#run.record.finalEdits = (await this.getResource("edits")).edits;
  }
}
