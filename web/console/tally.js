// Where each source is really on air, and why it is missing where a broadcast uses it.

import {
  findClear,
  getPublisher,
  isRemoval,
  listAppliedEdits,
  listClearableEdits,
} from "./analysis.js";
import { describeCause } from "./format.js";

/** @import { Edit, Encoder, HostStatus, SessionState } from "./types.js" */

/**
 * @typedef {object} Tally
 * @property {string[]} onAirAt
 * @property {string[]} unconfirmedAt Routed, but the director has no report on the encoder, or no
 *   verdict on the `clear` of its `blank` or `mute`.
 * @property {string[]} exposedAt The hosts at which none of `removals` certainly applies.
 * @property {Map<string, string[]>} missingAt The hosts, by cause.
 * @property {{edit: Edit, hasStarted: boolean, isClearable: boolean, endUs?: ?number}[]} removals The `blank` and `mute` edits that apply or
 *   are imminent.
 * @property {boolean} isRemoved One of `removals` applies already.
 * @property {boolean} isOffAir Only headphones play the track.
 * @property {boolean} isRestorePending
 * @property {string | undefined} sourceFault Why the publisher sends no rendition.
 */

/** The target of a next-frame edit can follow the time of the status by this much. */
const NEXT_FRAME_MARGIN_US = 1_000_000;

/** @type {Record<string, string>} */
export const HOST_FAULTS = {
  not_joined: "has not joined",
  down: "is down",
  left: "has left",
  revoked: "is uninvited",
  needs_upgrade: "needs an upgrade",
};

/** @type {WeakMap<SessionState, Map<string, Tally>>} */
const cachedTallies = new WeakMap();

/**
 * Returns the tally of each track.
 *
 * @param {SessionState} state
 */
export function getTallies(state) {
  const tallies = cachedTallies.get(state) ?? computeTallies(state);
  cachedTallies.set(state, tallies);
  return tallies;
}

/**
 * Returns whether the tallies are about to change without a new revision.
 *
 * @param {SessionState} state
 */
export function hasImminentEdit({ status, edits }) {
  return edits.some((edit) => {
    const remainingUs = (edit.target_timestamp_us ?? 0) - status.timestamp_us;
    return isRemoval(edit) && remainingUs > 0 && remainingUs <= NEXT_FRAME_MARGIN_US;
  });
}

/** @param {SessionState} state */
function computeTallies({ manifest, status, plan, edits }) {
  const hosts = new Map(status.hosts.map((entry) => [entry.host, entry]));
  const horizonUs = status.timestamp_us + NEXT_FRAME_MARGIN_US;
  const appliedEdits = listAppliedEdits(edits, horizonUs);
  const clearableEdits = new Set(listClearableEdits(edits, status.timestamp_us));
  // The publisher applies a `clear` before the director has its verdict.
  const possiblyEndedIds = edits.flatMap(({ verdict, operation, target_timestamp_us: targetUs }) =>
    verdict === "pending" && operation.type === "clear" && (targetUs ?? 0) <= horizonUs
      ? operation.edit_id
      : [],
  );
  /** @type {<Entry extends {track: string}>(entries: Entry[]) => Map<string, Entry[]>} */
  const groupByTrack = (entries) => Map.groupBy(entries, ({ track }) => track);
  const subscriptions = groupByTrack(manifest.subscriptions);
  const routes = groupByTrack(plan.routes);
  const unserved = groupByTrack([...status.shed, ...status.inactive]);

  /** @type {(track: string, kind: string) => Tally} */
  const computeTally = (track, kind) => {
    const publisher = hosts.get(getPublisher(track));
    const entries = subscriptions.get(track) ?? [];
    const subscribers = entries.filter(({ bus }) => bus !== "monitor");
    const uncleared = appliedEdits.filter((edit) => edit.track === track && isRemoval(edit));
    const removals = uncleared.filter(({ id }) => !possiblyEndedIds.includes(id));
    const started = removals.filter(
      (edit) => (edit.target_timestamp_us ?? 0) <= status.timestamp_us,
    );
    /** @type {Tally} */
    const tally = {
      onAirAt: [],
      unconfirmedAt: [],
      missingAt: new Map(),
      exposedAt: (started[0]?.unconfirmed_hosts ?? []).filter((host) =>
        started.every((edit) => edit.unconfirmed_hosts?.includes(host)),
      ),
      removals: removals.map((edit) => ({
        edit,
        hasStarted: started.includes(edit),
        isClearable: clearableEdits.has(edit),
        endUs: findClear(edits, edit.id)?.target_timestamp_us,
      })),
      isOffAir: kind === "audio" && Boolean(manifest.hosts_in_break?.includes(getPublisher(track))),
      isRemoved: started.length > 0,
      isRestorePending: started.length === 0 && removals.length < uncleared.length,
      sourceFault: findSourceFault(publisher, track),
    };
    if (tally.isRemoved || tally.isOffAir) return tally;
    const isConfirmed = publisher?.measurement && !tally.isRestorePending;
    // A host's page mixes its own audio, but no broadcast lacks a track that has no encoder.
    const ownMix = publisher && !tally.sourceFault ? [publisher] : [];
    const users =
      kind === "audio"
        ? [...ownMix, ...subscribers.filter(({ standby }) => !standby)]
        : manifest.hosts.filter(({ layout }) =>
            layout.slots.some(({ source }) => source === track),
          );
    // A host that is not up has no broadcast, and has an alarm of its own.
    for (const { host } of users.filter((user) => hosts.get(user.host)?.state === "up")) {
      const isOwn = host === publisher?.host;
      const route = routes
        .get(track)
        ?.find(({ nodes }) => nodes.some((node) => node.host === host && node.subscriber));
      const rendition = isOwn ? 0 : route?.rendition;
      const shedCause = unserved.get(track)?.find((entry) => entry.host === host)?.cause;
      const cause =
        tally.sourceFault ||
        (!isOwn && !subscribers.some((entry) => entry.host === host) && "it is not subscribed") ||
        (shedCause && `it is shed, because ${describeCause(shedCause)}`) ||
        (rendition !== undefined && findSourceFault(publisher, track, rendition));
      if (cause) tally.missingAt.set(cause, [...(tally.missingAt.get(cause) ?? []), host]);
      else if (rendition !== undefined) tally[isConfirmed ? "onAirAt" : "unconfirmedAt"].push(host);
    }
    return tally;
  };
  return new Map(manifest.tracks.map(({ track, kind }) => [track, computeTally(track, kind)]));
}

/**
 * @param {HostStatus | undefined} publisher
 * @param {string} track
 * @param {number} [rendition] Any one if absent.
 */
function findSourceFault(publisher, track, rendition) {
  if (publisher?.state !== "up") return `its host ${HOST_FAULTS[publisher?.state ?? "not_joined"]}`;
  const encoders = (publisher.measurement?.encoders ?? []).filter(
    (encoder) => encoder.track === track && encoder.rendition === (rendition ?? encoder.rendition),
  );
  if (encoders.length === 0 || encoders.some(({ state }) => state === "sending")) return undefined;
  const encoder = encoders.find(({ state }) => state !== "not_started") ?? encoders[0];
  const refusal = encoder.state !== "refused" && publisher.measurement?.refused_input;
  const suffix = refusal ? `, and its host refused input: ${refusal}` : "";
  return `its ${describeEncoder(encoder)}${suffix}`;
}

/** @param {Encoder} encoder */
export function describeEncoder({ rendition, state, reason }) {
  const name = rendition ? `encoder of rendition ${rendition}` : "encoder";
  if (state === "refused") return `${name} is refused: ${reason}`;
  return `${name} has ${state === "stopped" ? "stopped" : "not started"}`;
}
