// A crew client that records each request, and repeats it with its key until it has a result.
import { setTimeout as sleep } from "node:timers/promises";

import { summarizeManifest } from "./processes.js";
import { getTime, record, reportViolation } from "./record.js";
import { RequestThread } from "./request-thread.js";

export const SESSION_PATH = "/v1/sessions/show";
const RETRY_TIMEOUT_MS = 90_000;

export const isResult = ({ status }) =>
  status !== 0 && status < 500 && ![408, 429].includes(status);

export class Crew {
  #requestCount = 0;
  #keyCount = 0;
  #thread = new RequestThread();

  constructor(replicas, token) {
    this.replicas = replicas;
    this.token = token;
  }

  createKey() {
    return `key-${this.#keyCount++}`;
  }

  sendToReplica(replica, route, options) {
    return this.#thread.sendRequest(`https://${replica.address}:7400${route}`, this.token, options);
  }

  /** Calls `sendAttempt` with each replica in turn, until the response is a result. */
  async #retryRequest(sendAttempt) {
    const deadline = getTime() + RETRY_TIMEOUT_MS;
    for (let index = this.#requestCount++; getTime() < deadline; index++) {
      const response = await sendAttempt(this.replicas[index % this.replicas.length]);
      if (isResult(response)) return response;
      await sleep(100);
    }
    throw new Error(`no replica returned a result within ${RETRY_TIMEOUT_MS} ms`);
  }

  readRoute(route) {
    return this.#retryRequest((replica) => this.sendToReplica(replica, route));
  }

  writeRoute(route, body) {
    const options = { method: "POST", body, key: this.createKey(), timeoutMs: 2000 };
    return this.#retryRequest((replica) => this.sendToReplica(replica, route, options));
  }

  /** Sends one attempt of a recorded change or edit. */
  async sendAttempt(write, replica, timeoutMs = 1500) {
    const start = getTime();
    const options = { method: "POST", body: write.body, key: write.key, timeoutMs };
    const response = await this.sendToReplica(replica, SESSION_PATH + write.route, options);
    if (isResult(response)) {
      write.results.push({ ...response, replica: replica.name, start, end: getTime() });
    }
    return response;
  }

  /** Records a change without sending it. Every change sets a layout label to its key. */
  createChange(operations = []) {
    const key = this.createKey();
    const layout = { slots: [{ name: "marker", label: key }] };
    const setMarker = { op: "set_layout", host: "marker", layout };
    const body = { operations: [...operations, setMarker], end_edits: true };
    const change = { key, route: "/changes", body, start: getTime(), results: [] };
    record.changes.push(change);
    return change;
  }

  /** Returns the version of the saved change. */
  async saveChange(operations) {
    const change = this.createChange(operations);
    const { status, body } = await this.#retryRequest((replica) =>
      this.sendAttempt(change, replica),
    );
    if (status !== 200) throw new Error(`change ${change.key} was refused: ${body.detail}`);
    return body.version;
  }

  /** Records an edit without sending it. Its `views` are the responses that describe it. */
  createEdit(track, operation, target = {}) {
    const body = { track, operation, ...target };
    const edit = { key: this.createKey(), route: "/edits", body, start: getTime() };
    Object.assign(edit, { results: [], views: [] });
    record.edits.push(edit);
    return edit;
  }

  /** Sends `edit` and polls until it has a verdict, which it returns; undefined after an error. */
  async settleEdit(edit) {
    let response = await this.#retryRequest((replica) => this.sendAttempt(edit, replica, 4500));
    while (response.body.verdict !== undefined) {
      edit.views.push({ ...response.body, time: getTime() });
      if (response.body.verdict !== "pending") return response.body.verdict;
      await sleep(100);
      response = await this.readRoute(`${SESSION_PATH}/edits/${response.body.id}`);
    }
    if (edit.discardTime === undefined) {
      reportViolation("editErrors", `${JSON.stringify(edit.body)}: ${response.body.detail}`);
    }
    return undefined;
  }

  /** Ends `edit` if it is in force. Repeats a refused `clear`. */
  async clearEdit(edit) {
    const view = edit.views.at(-1);
    if (!["accepted", "indeterminate"].includes(view?.verdict)) return;
    while (edit.discardTime === undefined) {
      const clear = this.createEdit(view.track, { type: "clear", edit_id: view.id });
      if ((await this.settleEdit(clear)) !== "refused") return;
      await sleep(300);
    }
  }

  async readManifest(replica) {
    const start = getTime();
    const { status, body } = await this.sendToReplica(replica, `${SESSION_PATH}/manifest`);
    if (status !== 200) return;
    const read = { replica: replica.name, start, end: getTime(), ...summarizeManifest(body) };
    record.manifestReads.push(read);
  }
}
