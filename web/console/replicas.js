// Chooses the director replica that the console calls.

import { sleep } from "../common/sleep.js";

const PROBE_TIMEOUT_MS = 2000;
/** The current replica stays if it is ready at most this long after another one. */
const CHANGE_DELAY_MS = 250;

/** `abandonment` aborts the requests to `origin` when another replica takes over. */
let replica = createReplica(location.origin);
/** @type {string[]} */
let groupOrigins = [];
/** @type {Promise<void> | undefined} */
let search;

/** @param {string} origin */
function createReplica(origin) {
  return { origin, abandonment: new AbortController() };
}

export function getReplica() {
  return replica;
}

/**
 * A page from an origin that the group does not name came through a tunnel or a proxy. From there
 * `origins` may lead to other machines, which must not receive the token.
 *
 * @param {string[]} origins
 */
export function setGroupOrigins(origins) {
  groupOrigins = origins.includes(location.origin) ? origins.filter(isUsable) : [];
}

/**
 * A plain HTTP origin is on loopback. Only a page from there may use it, and by the same name,
 * because `localhost` can also lead to an IPv6 socket of another program.
 *
 * @param {string} origin
 */
function isUsable(origin) {
  const [own, other] = [location, new URL(origin)];
  const isSameName = (own.hostname === "localhost") === (other.hostname === "localhost");
  return other.protocol === "https:" || (own.protocol === "http:" && isSameName);
}

/** Changes to the first other replica that is ready, unless the current one is ready too. */
export function searchReplica() {
  return (search ??= Promise.any(groupOrigins.map(probeReplica))
    .then((origin) => {
      if (origin === replica.origin) return;
      replica.abandonment.abort();
      replica = createReplica(origin);
    })
    // The caller's request keeps failing, and reports that.
    .catch(() => {})
    .finally(() => (search = undefined)));
}

/** @param {string} origin */
async function probeReplica(origin) {
  const response = await fetch(`${origin}/readyz`, {
    signal: AbortSignal.timeout(PROBE_TIMEOUT_MS),
  });
  if (!response.ok) throw new Error(`origin=${origin} answered status=${response.status}`);
  if (origin !== replica.origin) await sleep(CHANGE_DELAY_MS);
  return origin;
}
