// Reads a resource of a session that only one view shows, and whose changes have no revision.

import { callApi } from "./api.js";
import { waitForRelease } from "./pointer-guard.js";

const POLL_INTERVAL_MS = 1500;

/**
 * Returns a function to call at each update of the view. It reads `resource` if that or the
 * manifest has changed, or if the last read is old.
 *
 * @param {import("./session.js").Session} session
 * @param {HTMLElement} errorElement
 * @param {(reply: any) => void} showReply
 */
export function createPoller(session, errorElement, showReply) {
  let [latestKey, requestedAt, requestCount, shownNumber] = ["", 0, 0, 0];
  return async (/** @type {string} */ resource) => {
    const { session: name, manifest_version: version } = session.state.status;
    const key = `${version} ${resource}`;
    if (key === latestKey && performance.now() - requestedAt < POLL_INTERVAL_MS) return;
    [latestKey, requestedAt] = [key, performance.now()];
    const requestNumber = ++requestCount;
    try {
      const reply = await callApi(`/v1/sessions/${encodeURIComponent(name)}/${resource}`);
      await waitForRelease();
      if (requestNumber < shownNumber) return;
      shownNumber = requestNumber;
      errorElement.textContent = "";
      showReply(reply);
    } catch (error) {
      errorElement.textContent = `This list is out of date: ${error instanceof Error && error.message}`;
    }
  };
}
