// Facts that several views derive from the session state.

/** @import { DegradationState, Edit, Manifest, Route, Status } from "./types.js" */

/** @type {DegradationState[]} In order of decreasing severity. */
export const DEGRADATION_STATES = ["shed", "downgraded", "unprotected", "staged", "inactive"];

/** One retransmission over a slower link would miss the deadline. */
export const BAD_ROUND_TRIP_US = 250_000;

/** A `clear` may wait this long for its track's input delay, so a sooner end cannot be advanced. */
const CLEAR_DELAY_US = 5_000_000;

/** @param {string} track */
export function getPublisher(track) {
  return track.slice(0, track.indexOf("/"));
}

/** @param {string} track */
export function getLocalName(track) {
  return track.slice(track.indexOf("/") + 1);
}

/** @param {Manifest} manifest */
export function listPerformers(manifest) {
  return manifest.hosts.filter(({ role }) => role === "performer").map(({ host }) => host);
}

/**
 * Omits the crew's monitors, on which no broadcast depends.
 *
 * @param {Status} status
 */
export function listShowHosts({ hosts }) {
  return hosts.filter(({ role }) => role !== "monitor");
}

/**
 * Returns the tracks of each host that has any.
 *
 * @param {Manifest} manifest
 */
export function groupTracks(manifest) {
  return listPerformers(manifest)
    .map((host) => ({
      host,
      tracks: manifest.tracks.filter(({ track }) => getPublisher(track) === host),
    }))
    .filter(({ tracks }) => tracks.length > 0);
}

/**
 * Returns the subscription of `host` to `track`, if it has one.
 *
 * @param {Manifest} manifest
 * @param {string} host
 * @param {string} track
 */
export function findSubscription({ subscriptions }, host, track) {
  return subscriptions.find((entry) => entry.host === host && entry.track === track);
}

/** @param {Edit} edit */
export function isRemoval({ operation }) {
  return operation.type === "blank" || operation.type === "mute";
}

/** @param {Edit} edit */
function isEffective({ verdict, track_removed: isTrackRemoved }) {
  return !isTrackRemoved && (verdict === "accepted" || verdict === "indeterminate");
}

/**
 * Returns the earliest `clear`, in force or scheduled, of the edit with `editId`.
 *
 * @param {Edit[]} edits
 * @param {number | undefined} editId
 */
export function findClear(edits, editId) {
  return edits
    .filter(isEffective)
    .filter(({ operation }) => operation.type === "clear" && operation.edit_id === editId)
    .sort((left, right) => (left.target_timestamp_us ?? 0) - (right.target_timestamp_us ?? 0))
    .at(0);
}

/**
 * Returns the edits that are in force or scheduled, and that no `clear` ends by `timestampUs`.
 *
 * @param {Edit[]} edits
 * @param {number} timestampUs
 */
export function listActiveEdits(edits, timestampUs) {
  const effective = edits.filter(isEffective);
  const endedIds = new Set(
    effective.flatMap(({ operation, target_timestamp_us: targetUs }) =>
      operation.type === "clear" && (targetUs ?? 0) <= timestampUs ? operation.edit_id : [],
    ),
  );
  return effective.filter(({ id, operation }) => operation.type !== "clear" && !endedIds.has(id));
}

/**
 * Returns the edits that a `clear` at `timestampUs` would end sooner.
 *
 * @param {Edit[]} edits
 * @param {number} timestampUs
 */
export function listClearableEdits(edits, timestampUs) {
  return listActiveEdits(edits, timestampUs + CLEAR_DELAY_US);
}

/**
 * Returns the edits that apply to a frame captured at `timestampUs`.
 *
 * @param {Edit[]} edits
 * @param {number} timestampUs
 */
export function listAppliedEdits(edits, timestampUs) {
  return listActiveEdits(edits, timestampUs).filter(
    (edit) => (edit.target_timestamp_us ?? 0) <= timestampUs,
  );
}

/**
 * Returns each host's propagation delay from the publisher of `route`, in milliseconds.
 *
 * @param {Route} route
 * @param {Status} status
 */
export function computePathDelays(route, status) {
  /** @type {Map<string | null, number>} */
  const delays = new Map();
  for (const { host, parent } of route.nodes) {
    const links = status.hosts.find((other) => other.host === host)?.measurement?.links;
    const roundTripUs = links?.find(({ peer }) => peer === parent)?.round_trip_us ?? 0;
    delays.set(host, (delays.get(parent) ?? 0) + Math.round(roundTripUs / 2000));
  }
  return delays;
}
