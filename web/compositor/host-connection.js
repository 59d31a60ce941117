/** @import { HostMessage } from "./messages.js" */
import { HostSocket } from "./host-socket.js";

const RETRY_INTERVAL_MS = 100;
const REQUEST_TIMEOUT_MS = 1000;
/** An outage shorter than this, such as a restart of the host, puts no message on air. */
const OUTAGE_REPORT_DELAY_MS = 2000;

/**
 * Receives the messages of `/v1/composition` for the life of the page, across restarts of the host.
 *
 * @param {string} token
 * @param {object} listener
 * @param {(message: HostMessage) => void} listener.onMessage
 * @param {() => void} listener.onDisconnected
 * @param {(error: string) => void} listener.onError Called for each failed attempt to connect.
 */
export async function watchHost(token, { onMessage, onDisconnected, onError }) {
  let disconnectedAtMs = performance.now();
  for (;;) {
    const failure = await probeHost(token);
    if (failure === null) {
      await new Promise((resolve) => {
        const parseMessage = (/** @type {unknown} */ text) => onMessage(JSON.parse(String(text)));
        new HostSocket({ path: "/v1/composition", token }, parseMessage, () => resolve(null));
      });
      disconnectedAtMs = performance.now();
      onDisconnected();
    } else if (
      !failure.isTransient ||
      performance.now() - disconnectedAtMs > OUTAGE_REPORT_DELAY_MS
    ) {
      onError(failure.detail);
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
  }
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
