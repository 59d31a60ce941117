const REQUEST_TIMEOUT_MS = 3000;
/** After a longer outage, such as until the next day, nothing returns to air by itself. */
const MAX_RESUME_DELAY_MS = 10 * 60_000;

/** @typedef {{session: string, name: string, unixTimeMs: number}} Contact When a host last answered. */

/** @param {{session: string, name: string}} status */
export function createContact({ session, name }) {
  return { session, name, unixTimeMs: Date.now() };
}

/**
 * Returns whether what was on air at `previous` may return to air at `current`.
 *
 * @param {Contact} previous
 * @param {Contact} current
 */
export function canResume(previous, current) {
  return (
    previous.session === current.session &&
    previous.name === current.name &&
    current.unixTimeMs - previous.unixTimeMs < MAX_RESUME_DELAY_MS
  );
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
 */
export async function fetchFromHost(token, path) {
  // A header value is a string of bytes.
  const tokenBytes = String.fromCharCode(...new TextEncoder().encode(token));
  const response = await fetch(path, {
    headers: { authorization: `Bearer ${tokenBytes}` },
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) throw new HostApiError(body);
  return body;
}
