/** @import { HostListener } from "./messages.js" */
import { HANDSHAKE_TIMEOUT_MS, HostSocket } from "./host-socket.js";

const RETRY_INTERVAL_MS = 100;
const REQUEST_TIMEOUT_MS = 1000;
/** An outage shorter than this, such as a restart of the host, puts no message on air. */
const OUTAGE_REPORT_DELAY_MS = 2000;
/** The host sends its clock every 250 ms, so this much silence means a hang of at least 1 s. */
const SILENCE_TIMEOUT_MS = 1300;
const SILENCE_TIMER_INTERVAL_MS = 100;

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
      disconnectedAtMs = await receiveMessages(token, listener);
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
 * Returns once either socket has closed or the host is silent, so that the page never plays without
 * knowing the edits. The result is the time at which the outage began.
 *
 * @param {string} token
 * @param {HostListener} listener
 */
async function receiveMessages(token, { onMessage, onEdits }) {
  /** @type {HostSocket[]} */
  let sockets = [];
  let [timer, silentMs, timeoutMs] = [0, 0, HANDSHAKE_TIMEOUT_MS];
  await new Promise((resolve) => {
    // Counting timer events leaves out a stall of the page itself.
    timer = setInterval(() => {
      silentMs += SILENCE_TIMER_INTERVAL_MS;
      if (silentMs >= timeoutMs) resolve(null);
    }, SILENCE_TIMER_INTERVAL_MS);
    /** @type {HostListener["onMessage"]} */
    const onComposition = (message) => {
      [silentMs, timeoutMs] = [0, SILENCE_TIMEOUT_MS];
      onMessage(message);
    };
    sockets = Object.entries({ "/v1/edits": onEdits, "/v1/composition": onComposition }).map(
      ([path, handleMessage]) =>
        new HostSocket(
          { path, token },
          (text) => handleMessage(JSON.parse(String(text))),
          () => resolve(null),
        ),
    );
  });
  clearInterval(timer);
  for (const socket of sockets) socket.close();
  return performance.now() - silentMs;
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
