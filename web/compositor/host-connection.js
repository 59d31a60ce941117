/** @import { HostListener } from "./messages.js" */
import { HostSocket } from "./host-socket.js";

const RETRY_INTERVAL_MS = 100;
const REQUEST_TIMEOUT_MS = 1000;
/** An outage shorter than this, such as a restart of the host, puts no message on air. */
const OUTAGE_REPORT_DELAY_MS = 2000;

/**
 * Receives the host's messages for the life of the page, across restarts of the host.
 *
 * @param {string} token
 * @param {HostListener} listener
 */
export async function watchHost(token, listener) {
  let disconnectedAtMs = performance.now();
  for (;;) {
    const failure = await probeHost(token);
    if (failure === null) {
      await receiveMessages(token, listener);
      disconnectedAtMs = performance.now();
      listener.onDisconnected();
    } else if (
      !failure.isTransient ||
      performance.now() - disconnectedAtMs > OUTAGE_REPORT_DELAY_MS
    ) {
      listener.onError(failure.detail);
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
  }
}

/**
 * Returns once either socket has closed, so that the page never plays without knowing the edits.
 *
 * @param {string} token
 * @param {HostListener} listener
 */
async function receiveMessages(token, { onMessage, onEdits }) {
  /** @type {HostSocket[]} */
  let sockets = [];
  await new Promise((resolve) => {
    sockets = Object.entries({ "/v1/edits": onEdits, "/v1/composition": onMessage }).map(
      ([path, handleMessage]) =>
        new HostSocket(
          { path, token },
          (text) => handleMessage(JSON.parse(String(text))),
          () => resolve(null),
        ),
    );
  });
  for (const socket of sockets) socket.close();
}

/**
 * Returns null if the host has joined its session and accepts `token`. A failed WebSocket
 * handshake would not expose its cause, and would delay the following ones.
 *
 * @param {string} token
 */
async function probeHost(token) {
  // A header value is a string of bytes.
  const tokenBytes = String.fromCharCode(...new TextEncoder().encode(token));
  try {
    const response = await fetch("/v1/clock", {
      headers: { authorization: `Bearer ${tokenBytes}` },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    const { detail } = await response.json();
    return response.ok ? null : { detail, isTransient: response.status >= 500 };
  } catch {
    return { detail: `the host daemon at ${location.host} does not answer`, isTransient: true };
  }
}
