// Checks of P4. Each yields one message per violation.
import { isDeepStrictEqual } from "node:util";

import { formatDelivery, groupItems } from "./common.js";

/** The error of a host's report of its clock, on a loaded machine. */
const OFFSET_TOLERANCE_MS = 50;

function listResponses({ attempts }) {
  return attempts.filter(({ body }) => body?.verdict);
}

/** Returns the last response to each edit command, and the time of its first attempt. */
export function listVerdicts(record) {
  return record.edits.flatMap((edit) =>
    listResponses(edit)
      .slice(-1)
      .map(({ body }) => ({ ...body, startMs: edit.attempts[0].startMs })),
  );
}

/**
 * Removes the fields of an edit that describe the session's current state, not the verdict.
 * @param {object} view
 */
function omitCurrentState(view) {
  return { ...view, track_removed: undefined, unconfirmed_hosts: undefined };
}

/**
 * Returns whether those fields change only as documented: a track counts as removed only after its
 * host's removal and from then on, and `unconfirmed_hosts` starts within `exposed_hosts` and only shrinks.
 * @param {object} record
 * @param {object[]} views In the order in which they were read.
 */
function hasValidCurrentState(record, views) {
  return views.every((view, index) => {
    const previous = views[index - 1];
    const isSettled = previous !== undefined && previous.verdict !== "pending";
    const allowedHosts = (isSettled ? previous.unconfirmed_hosts : view.exposed_hosts) ?? [];
    const mayBeRemoved = record.faults.some(
      ({ host, removedMs }) => removedMs && view.track.startsWith(`${host}/`),
    );
    return (
      (view.track_removed ? mayBeRemoved : !previous?.track_removed) &&
      (view.unconfirmed_hosts ?? []).every((host) => allowedHosts.includes(host))
    );
  });
}

export function* checkVerdictsAreFinal(record) {
  for (const edit of record.edits) {
    const views = listResponses(edit).map(({ body }) => body);
    const last = views.at(-1);
    if (!last) continue;
    views.push(...record.finalEdits.filter(({ id }) => id === last.id));
    const isConsistent = (view) =>
      view.verdict === "pending"
        ? view.id === last.id
        : isDeepStrictEqual(omitCurrentState(view), omitCurrentState(last));
    const { target_timestamp_us: targetUs = last.target_timestamp_us } = edit.request;
    const isFinal = views.at(-1).verdict !== "pending" && views.every(isConsistent);
    if (!isFinal || !hasValidCurrentState(record, views) || targetUs !== last.target_timestamp_us) {
      yield `edit=${JSON.stringify(edit.request)} has responses=${JSON.stringify(views)}`;
    }
  }
}

export function* checkEditedFrames(record) {
  const inForce = listVerdicts(record).filter(({ verdict }) => verdict !== "refused");
  const clears = groupItems(inForce, ({ operation }) => operation.edit_id);
  const editsByTrack = groupItems(clears.get(undefined), ({ track }) => track);
  for (const delivery of record.deliveries) {
    // The removal of a track ends its edits.
    const removal = record.faults.find(
      ({ host, readmittedMs }) =>
        readmittedMs < delivery.timeMs && delivery.track.startsWith(`${host}/`),
    );
    const hasStarted = (edit) => edit.target_timestamp_us <= delivery.timestamp_us;
    const expected = (editsByTrack.get(delivery.track) ?? [])
      .filter((edit) => !removal || edit.startMs > removal.removedMs)
      .filter((edit) => hasStarted(edit) && !clears.get(edit.id)?.some(hasStarted))
      .map(({ id, target_timestamp_us, operation }) => ({ id, target_timestamp_us, operation }));
    if (!isDeepStrictEqual(new Set(delivery.edits), new Set(expected))) {
      const [actualIds, expectedIds] = [delivery.edits, expected].map((list) =>
        list.map(({ id }) => id),
      );
      yield `${formatDelivery(delivery)} has edits=[${actualIds}], expected [${expectedIds}]`;
    }
    const isRemoved = expected.some(({ operation }) => ["blank", "mute"].includes(operation.type));
    if (isRemoved !== (delivery.byteCount === 0)) {
      yield `${formatDelivery(delivery)} has byteCount=${delivery.byteCount}`;
    }
  }
}

export function* checkRefusalsAreJustified(record) {
  const framesByTrack = groupItems(record.frames, ({ track }) => track);
  for (const { body, endMs } of record.edits.flatMap(listResponses)) {
    if (body.reason !== "too_late") continue;
    const { timestampUs } = framesByTrack.get(body.track).findLast(({ timeMs }) => timeMs < endMs);
    if (timestampUs < body.target_timestamp_us) {
      yield `edit=${JSON.stringify(body)} is too_late, but the last timestamp is ${timestampUs}`;
    }
  }
}

/** `offset_us` counts on the publisher's clock, from a time between the request and its response. */
export function* checkEditOffsets(record) {
  const readsByHost = groupItems(record.clockReads, ({ node }) => node);
  for (const edit of record.edits.filter(({ request }) => "offset_us" in request)) {
    const [{ body, endMs } = {}] = listResponses(edit);
    if (!body) continue;
    const [{ startMs }] = edit.attempts;
    const reads = readsByHost.get(body.track.split("/")[0]);
    const read = reads.findLast((other) => other.startMs < startMs);
    const elapsedMs = (body.target_timestamp_us - edit.request.offset_us - read.timestampUs) / 1000;
    const errorMs = Math.max(startMs - (read.endMs + elapsedMs), read.startMs + elapsedMs - endMs);
    if (!(errorMs <= OFFSET_TOLERANCE_MS))
      yield `edit=${JSON.stringify(body)} has errorMs=${errorMs}`;
  }
}
