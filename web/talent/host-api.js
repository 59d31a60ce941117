const REQUEST_TIMEOUT_MS = 3000;
/** After a longer outage, such as until the next day, nothing returns to air by itself. */
const MAX_RESUME_DELAY_MS = 10 * 60_000;

/**
 * @typedef {object} Contact When a host last answered.
 * @property {string} invitationId
 * @property {number} sessionTimeMs
 * @property {number} unixTimeMs
 */

/** @param {import("./types.js").PageState} pageState */
export function createContact({ invitation_id: invitationId, timestamp_us: timestampUs }) {
  return { invitationId, sessionTimeMs: timestampUs / 1000, unixTimeMs: Date.now() };
}

/**
 * Returns the current session time, also during an outage. Unlike `performance.now()`, the system
 * clock counts a sleep.
 *
 * @param {Contact} contact
 */
export function estimateSessionUs({ sessionTimeMs, unixTimeMs }) {
  return Math.round(1000 * (sessionTimeMs + Math.max(0, Date.now() - unixTimeMs)));
}

/**
 * Returns whether what was on air at `previous` may return to air at `current`. A step of only one
 * of the two clocks is a correction, and no outage.
 *
 * @param {Contact} previous
 * @param {Contact} current
 */
export function canResume(previous, current) {
  const elapsedMs = Math.min(
    Math.abs(current.sessionTimeMs - previous.sessionTimeMs),
    Math.abs(current.unixTimeMs - previous.unixTimeMs),
  );
  return previous.invitationId === current.invitationId && elapsedMs < MAX_RESUME_DELAY_MS;
}

/** A refusal by the host, with the `code` of its problem details. */
export class HostApiError extends Error {
  /** @param {{code: string, detail: string}} problem */
  constructor({ code, detail }) {
    super(detail);
    this.code = code;
  }
}

/**
 * Returns the JSON at `path`. Throws a `HostApiError` if the host refuses, and another error if
 * it does not answer.
 *
 * @param {string} token
 * @param {string} path
 * @param {object} [requestBody] Makes the request a POST.
 */
export async function fetchFromHost(token, path, requestBody) {
  // A header value is a string of bytes.
  const tokenBytes = String.fromCharCode(...new TextEncoder().encode(token));
  const response = await fetch(path, {
    headers: { authorization: `Bearer ${tokenBytes}` },
    method: requestBody ? "POST" : "GET",
    body: JSON.stringify(requestBody),
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) throw new HostApiError(body);
  return body;
}
