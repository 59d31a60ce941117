// Requests to the director group.

import { getReplica, searchReplica, setGroupOrigins } from "./replicas.js";
import { sleep } from "../common/sleep.js";

const TOKEN_KEY = "trackmesh-token";
/** Includes all retries. A director waits up to 3 s for a leader and 4 s for an edit's verdict. */
const REQUEST_TIMEOUT_MS = 8000;
const RETRY_DELAY_MS = 200;
/** A read without an answer for this long starts a search for another replica. */
const SILENCE_TIMEOUT_MS = 750;
/** These are no result, so the request is repeated. */
const RETRIED_STATUSES = [408, 429, 503];
/** @type {Map<string, unknown>} */
const FIELD_DEFAULTS = new Map(Object.entries({ priority: 0, standby: false }));

export class ApiError extends Error {
  /** @param {{status: number, code: string, detail: string}} problem */
  constructor(problem) {
    super(problem.detail);
    this.status = problem.status;
    this.code = problem.code;
  }
}

/** The token lasts as long as the browser tab. */
export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** @param {string} token Empty to sign out. */
export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/**
 * Returns the token's sessions and role, and learns of the other replicas.
 *
 * @returns {Promise<import("./types.js").SessionList>}
 */
export async function listSessions() {
  const list = await callApi("/v1/sessions");
  setGroupOrigins(list.console_origins);
  return list;
}

/**
 * Gets `path`, or posts `body` to it. Retries share one idempotency key, so a write happens once.
 *
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<any>}
 */
export async function callApi(path, body) {
  const token = getToken() ?? "";
  if (!/^[!-~]+$/.test(token)) {
    const detail = "The token has a space or a character that is not ASCII. Copy it again.";
    throw new ApiError({ status: 401, code: "unauthorized", detail });
  }
  const headers = {
    authorization: `Bearer ${token}`,
    ...(body && { "content-type": "application/json", "idempotency-key": crypto.randomUUID() }),
  };
  const request = {
    method: body ? "POST" : "GET",
    headers,
    body: JSON.stringify(body, omitDefault),
  };
  const timeout = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  // A write may wait for a verdict. It moves to another replica when a read does.
  const silenceTimer = body ? undefined : setInterval(searchReplica, SILENCE_TIMEOUT_MS);
  let cause = "the director does not answer";
  try {
    while (!timeout.aborted) {
      const { origin, abandonment } = getReplica();
      const signal = AbortSignal.any([timeout, abandonment.signal]);
      const response = await fetch(origin + path, { ...request, signal }).catch(() => undefined);
      const reply = await response?.json().catch(() => undefined);
      if (reply && response?.headers.get("content-type")?.includes("problem+json")) {
        if (!RETRIED_STATUSES.includes(response.status)) throw new ApiError(reply);
        cause = reply.detail;
      } else if (response && !response.ok && response.status !== 409) {
        // Status 409 carries a refused edit.
        cause = `a proxy answered with status ${response.status}`;
      } else if (reply) return reply;
      if (abandonment.signal.aborted) continue;
      searchReplica();
      await sleep(RETRY_DELAY_MS);
    }
  } finally {
    clearInterval(silenceTimer);
  }
  const prefix = body ? "The request is unconfirmed and may have taken effect: " : "";
  throw new Error(prefix + cause, { cause });
}

/**
 * Omits the fields that have the director's default, as the command does. A change with all scenes
 * of a large show would otherwise exceed the size limit of a request.
 *
 * @param {string} name
 * @param {unknown} value
 */
function omitDefault(name, value) {
  return value === null || FIELD_DEFAULTS.get(name) === value ? undefined : value;
}
