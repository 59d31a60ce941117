// Requests to the director that served the page.

const TOKEN_KEY = "trackmesh-token";
const REQUEST_TIMEOUT_MS = 8000;
const MAX_ATTEMPTS = 3;
const RETRY_DELAY_MS = 300;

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

/** @param {number} milliseconds */
export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/**
 * Gets `path`, or posts `body` to it. Retries share one idempotency key, so a write happens once.
 *
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<any>}
 */
export async function callApi(path, body) {
  const headers = {
    authorization: `Bearer ${getToken()}`,
    "content-type": "application/json",
    "idempotency-key": crypto.randomUUID(),
  };
  const request = { method: body ? "POST" : "GET", headers, body: JSON.stringify(body) };
  for (let attempt = 1; ; attempt++) {
    try {
      const response = await fetch(path, {
        ...request,
        signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
      });
      if (response.headers.get("content-type")?.includes("problem+json"))
        throw new ApiError(await response.json());
      // Status 409 carries a refused edit. Any other error comes from a reverse proxy.
      if (!response.ok && response.status !== 409)
        throw new Error(`HTTP status ${response.status}`);
      return await response.json();
    } catch (error) {
      if (error instanceof ApiError && error.status !== 503) throw error;
      if (attempt === MAX_ATTEMPTS) {
        throw body
          ? new Error(`The request is unconfirmed and may have taken effect (${error})`)
          : error;
      }
      await sleep(RETRY_DELAY_MS);
    }
  }
}

/**
 * Calls `handleData` whenever the event feed at `path` has data, until the feed ends.
 *
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {() => void} handleData
 */
export async function followFeed(path, signal, handleData) {
  const response = await fetch(path, {
    headers: { authorization: `Bearer ${getToken()}` },
    signal,
  });
  if (response.ok) await response.body?.pipeTo(new WritableStream({ write: handleData }));
}
