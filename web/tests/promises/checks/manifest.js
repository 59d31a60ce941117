// Checks of P1 and P7. Each yields one message per violation.
import { isDeepStrictEqual } from "node:util";

import { MARKER_TRACK } from "../crew-client.js";
import {
  formatSubscription,
  listAdjacentPairs,
  listSavedChanges,
  listSubscriptionPeriods,
} from "./common.js";

const REQUESTS_PER_SECOND = 200;
const BURST_REQUESTS = 2000;
const OPERATIONS_PER_REQUEST = 25;

/**
 * Returns whether one version may directly follow another. Versions are consecutive, except for one
 * gap after each restart of all replicas.
 * @returns {(previous: number, version: number) => boolean}
 */
function createSuccessorCheck(record) {
  const pairs = [...listAdjacentPairs(listSavedChanges(record))];
  const successors = new Map();
  for (const { restartedMs } of record.faults) {
    const gap = pairs.find(
      ([previous, next]) =>
        next.version > previous.version + 1 &&
        previous.startMs < restartedMs &&
        restartedMs < next.endMs,
    );
    if (gap) successors.set(gap[0].version, gap[1].version);
  }
  return (previous, version) => version === (successors.get(previous) ?? previous + 1);
}

export function* checkChangeVersions(record) {
  const isSuccessor = createSuccessorCheck(record);
  for (const { marker, attempts } of record.changes) {
    const responses = attempts.filter(({ status }) => status !== 0 && status !== 503);
    const results = new Set(responses.map(({ status, body }) => body.version ?? `${status}`));
    if (results.size !== 1) yield `change marker=${marker} has results=[${[...results]}]`;
  }
  for (const [previous, { version }] of listAdjacentPairs(listSavedChanges(record))) {
    if (!isSuccessor(previous.version, version))
      yield `version=${version} follows ${previous.version}`;
  }
}

export function* checkExpectedVersions(record) {
  const isSuccessor = createSuccessorCheck(record);
  for (const { version, expected_version } of listSavedChanges(record)) {
    if (expected_version !== undefined && !isSuccessor(expected_version, version)) {
      yield `version=${version} was saved with expected_version=${expected_version}`;
    }
  }
}

export function* checkManifestContents(record) {
  const markers = new Map(listSavedChanges(record).map(({ version, marker }) => [version, marker]));
  const periods = listSubscriptionPeriods(record);
  for (const { node, body } of [...record.directorReads, ...record.hostReads]) {
    const { version, tracks, subscriptions } = body;
    const marker = tracks.find(({ track }) => track === MARKER_TRACK)?.bitrate_bps;
    if (marker !== markers.get(version)) {
      yield `${node}: version=${version} has marker=${marker}, expected ${markers.get(version)}`;
    }
    const expected = periods.filter(
      ({ added, removed }) => added.version <= version && !(removed?.version <= version),
    );
    const keys = [subscriptions, expected].map((list) => list.map(formatSubscription).sort());
    if (!isDeepStrictEqual(...keys)) yield `${node}: version=${version} has wrong subscriptions`;
  }
  for (const { version, operations } of record.history) {
    const marker = operations.at(-1).bitrate_bps;
    if (marker !== markers.get(version)) yield `history: version=${version} has marker=${marker}`;
  }
}

function listObservedVersions(record) {
  const reads = record.directorReads.map((read) => ({ ...read, version: read.body.version }));
  return [...reads, ...listSavedChanges(record)];
}

function findNewerVersion(observations, version, timeMs) {
  return observations.find((other) => other.endMs < timeMs && other.version > version)?.version;
}

export function* checkLinearizability(record) {
  const observations = listObservedVersions(record);
  for (const { node = "change", version, startMs } of observations) {
    const newer = findNewerVersion(observations, version, startMs);
    if (newer) yield `${node}: version=${version} was returned after version=${newer}`;
  }
}

export function* checkQuorum(record) {
  const writes = [...record.changes, ...record.edits].flatMap(({ attempts }) => attempts);
  const responses = [...writes, ...record.directorReads].filter(({ status }) => status === 200);
  for (const fault of record.faults.filter(({ hasNoQuorum }) => hasNoQuorum)) {
    for (const { node, startMs, endMs } of responses) {
      if (fault.startMs < startMs && endMs < fault.endMs) {
        yield `${node} answered without a quorum at timeMs=${endMs}`;
      }
    }
  }
}

export function* checkRateLimit({ floodResponses, changes, edits }) {
  const saved = floodResponses.filter(({ status }) => status === 200);
  // The limit admits a change while any of it remains, and each replica has one change in flight.
  const inFlightCount = new Set(floodResponses.map(({ node }) => node)).size;
  for (const [index, { operationCount, endMs }] of saved.entries()) {
    const requestCount = (index - inFlightCount) * (1 + operationCount / OPERATIONS_PER_REQUEST);
    const limit = BURST_REQUESTS + (REQUESTS_PER_SECOND * (endMs - saved[0].startMs)) / 1000;
    if (requestCount > limit) yield `requestCount=${requestCount} exceeds ${limit}`;
  }
  const versions = saved.map(({ body }) => body.version).sort((a, b) => a - b);
  const unrefusedCount = floodResponses.filter(({ status }) => status !== 429).length;
  if (versions.at(-1) - versions[0] >= unrefusedCount) yield "a change with status=429 was saved";
  for (const { request, attempts } of [...changes, ...edits]) {
    if (attempts.some(({ status }) => status === 429)) {
      yield `request=${JSON.stringify(request)} got status=429 in a session within its limit`;
    }
  }
}

export function* checkDirectorFeeds(record) {
  const isSuccessor = createSuccessorCheck(record);
  for (const { node, events } of record.directorFeeds) {
    let version;
    for (const event of events) {
      if (event.type === "synchronized") version = event.manifest_version;
      if (event.type !== "manifest_changed") continue;
      if (!isSuccessor(version, event.version))
        yield `${node}: version=${event.version} after ${version}`;
      version = event.version;
    }
  }
}

function listHostEvents(record, host) {
  return record.hostFeeds.filter(({ node }) => node === host).flatMap(({ events }) => events);
}

export function* checkHostVersions(record) {
  const changes = listSavedChanges(record);
  for (const host of record.hosts) {
    const events = listHostEvents(record, host);
    for (const [previous, { version }] of listAdjacentPairs(events)) {
      if (version < previous.version) yield `${host}: version=${version} after ${previous.version}`;
    }
    const missing = findNewerVersion(changes, events.at(-1).version, record.steps.at(-1).startMs);
    if (missing) yield `${host} never applied version=${missing}`;
  }
}

export function* checkRestartedHosts(record) {
  const observations = listObservedVersions(record);
  for (const { host, timeMs } of record.hostStarts) {
    const { version } = listHostEvents(record, host).find((event) => event.timeMs > timeMs);
    const newer = findNewerVersion(observations, version, timeMs);
    if (newer) yield `${host} restarted with version=${version}, expected at least ${newer}`;
  }
}
