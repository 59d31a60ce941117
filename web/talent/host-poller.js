/** @import { HostOutage, HostSnapshot } from "./types.js" */
import { sleep } from "../common/sleep.js";
import { HostApiError, fetchFromHost } from "./host-api.js";

const POLL_INTERVAL_MS = 400;

/**
 * Reports the host's state for the life of the page.
 *
 * @param {string} token
 * @param {{onSnapshot(snapshot: HostSnapshot): void, onOutage(outage: HostOutage): void}} listener
 */
export async function pollHost(token, { onSnapshot, onOutage }) {
  /** @type {HostSnapshot | undefined} */
  let snapshot;
  for (; ; await sleep(POLL_INTERVAL_MS)) {
    try {
      snapshot = await fetchSnapshot(token, snapshot);
    } catch (error) {
      snapshot = undefined;
      const code = error instanceof HostApiError ? error.code : null;
      onOutage(code === "unauthorized" || code === "not_joined" ? code : "unreachable");
    }
    if (snapshot) onSnapshot(snapshot);
  }
}

/**
 * @param {string} token
 * @param {HostSnapshot | undefined} previous
 * @returns {Promise<HostSnapshot>}
 */
async function fetchSnapshot(token, previous) {
  const [status, connections, pageState] = await Promise.all(
    ["/v1/status", "/v1/media", "/v1/page"].map((path) => fetchFromHost(token, path)),
  );
  if (!status.name) throw new HostApiError({ code: "not_joined", detail: "name is null" });
  const isCurrent =
    previous?.pageState.invitation_id === pageState.invitation_id &&
    previous?.manifest.version === status.manifest_version;
  const manifest = isCurrent ? previous?.manifest : await fetchFromHost(token, "/v1/manifest");
  return { status, manifest, connections, pageState };
}
