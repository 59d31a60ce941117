// Checks of the steps in extended-faults.js. Each yields one message per violation.
import { DEADLINE_MS, formatSubscription, overlapsInterval, RECOVERY_MS } from "./common.js";
import {
  computeExpectedFrames,
  omitStalledFrames,
  overlapsStall,
  requireOnTimeShare,
} from "./delivery.js";

/** The manual states about 3 s. */
const DOWNLINK_RESTORATION_MS = 4000;
/** The manual states 0.5 to 1 s. */
const BLACK_HOLE_REPORT_MS = 1500;

function listImpairments({ impairments }, kind) {
  return impairments.filter((impairment) => impairment.kind === kind);
}

function isVideo(name) {
  return name.endsWith("/camera");
}

/** Returns the frames captured in `interval`, as if the host of `impairment` had not failed. */
function listFrames(record, impairment, interval, isSelected) {
  const faults = record.faults.filter(({ startMs }) => startMs !== impairment.startMs);
  return computeExpectedFrames({ ...record, faults }, interval)
    .filter(({ subscription }) => isSelected(subscription))
    .flatMap(({ frames }) => frames);
}

/** Returns the statuses from `delayMs` after `startMs`. A stall restarts that delay. */
function listStatuses(record, { statuses }, delayMs, { startMs, endMs = Infinity }) {
  return statuses.filter(
    ({ timeMs }) =>
      overlapsInterval({ startMs: startMs + delayMs, endMs }, timeMs) &&
      !overlapsStall(record, timeMs - delayMs, timeMs),
  );
}

/** From 2 s after a downlink becomes slow, video is reported as shed and the rest is on time. */
export function* checkDownlinkShedding(record) {
  for (const impairment of listImpairments(record, "slowDownlink")) {
    const { host, statuses } = impairment;
    const isReport = (entry) => entry.host === host && entry.cause === "downlink_capacity";
    const hasReport = ({ shed }) => shed.some(isReport);
    const message = `no subscription of host=${host} is shed with cause=downlink_capacity`;
    const unreported = listStatuses(record, impairment, RECOVERY_MS, impairment).findLast(
      (status) => !hasReport(status),
    );
    if (!statuses.some(hasReport)) yield `${message} in any status`;
    else if (unreported) yield `${message} at elapsedMs=${unreported.timeMs - impairment.startMs}`;
    const startMs = impairment.startMs + RECOVERY_MS;
    const shedVideo = statuses
      .filter(({ timeMs }) => overlapsInterval({ ...impairment, startMs }, timeMs))
      .flatMap(({ shed }) => shed.filter((entry) => entry.host === host && isVideo(entry.track)))
      .map(formatSubscription);
    const frames = listFrames(
      record,
      impairment,
      { startMs, endMs: impairment.endMs - DEADLINE_MS },
      (subscription) => subscription.includes(host) && !shedVideo.includes(subscription),
    );
    yield* requireOnTimeShare(record, `slow downlink of host=${host}`, frames);
  }
}

/** After the detection, neither a probe nor the restoration costs an audio frame. */
export function* checkDownlinkAudio(record) {
  for (const impairment of listImpairments(record, "slowDownlink")) {
    const { host, startMs, statuses } = impairment;
    const frames = listFrames(
      record,
      impairment,
      { startMs: startMs + RECOVERY_MS, endMs: statuses.at(-1).timeMs },
      (subscription) => subscription.includes(host) && !isVideo(subscription),
    );
    for (const { timeMs, isMissed } of omitStalledFrames(record, frames)) {
      if (isMissed)
        yield `slow downlink of host=${host}: audio missed at elapsedMs=${timeMs - startMs}`;
    }
  }
}

export function* checkDownlinkRestoration(record) {
  for (const impairment of listImpairments(record, "slowDownlink")) {
    const { host, endMs, statuses } = impairment;
    const late = listStatuses(record, impairment, DOWNLINK_RESTORATION_MS, {
      startMs: endMs,
    }).findLast(({ shed }) => shed.some((entry) => entry.host === host));
    if (late) yield `host=${host} has shed subscriptions at elapsedMs=${late.timeMs - endMs}`;
    const frames = listFrames(
      record,
      impairment,
      { startMs: endMs + DOWNLINK_RESTORATION_MS, endMs: statuses.at(-1).timeMs },
      (subscription) => subscription.startsWith(`host=${host} `),
    );
    yield* requireOnTimeShare(record, `restored downlink of host=${host}`, frames);
  }
}

/** When the demand does not fit, only video is shed, and every unreported subscription is on time. */
export function* checkOverloadShedding(record) {
  for (const impairment of listImpairments(record, "overload")) {
    const { startMs, statuses } = impairment;
    if (!statuses.some(({ shed }) => shed.length > 0)) yield "the overload shed no subscription";
    const audio = listStatuses(record, impairment, RECOVERY_MS, impairment)
      .flatMap(({ shed }) => shed)
      .find(({ track }) => !isVideo(track));
    if (audio) yield `the overload shed audio=${JSON.stringify(audio)}`;
    const interval = { startMs, endMs: statuses.at(-1).timeMs };
    yield* requireOnTimeShare(
      record,
      "overload",
      listFrames(record, impairment, interval, () => true),
    );
  }
}

/** Requires `isFailed(status)` to be true during a black hole, and false after it. */
function* requireFailureReport(record, impairment, subject, isFailed) {
  for (const [interval, expected] of [
    [impairment, true],
    [{ startMs: impairment.endMs }, false],
  ]) {
    const status = listStatuses(record, impairment, BLACK_HOLE_REPORT_MS, interval).findLast(
      (other) => isFailed(other) !== expected,
    );
    if (status) {
      yield `${subject} has isFailed=${!expected} at elapsedMs=${status.timeMs - interval.startMs}`;
    }
  }
}

function findHost({ hosts }, name) {
  return hosts.find(({ host }) => host === name);
}

/** Both ends report a link that drops large datagrams in one direction as unreachable. */
export function* checkBlackHoleLinks(record) {
  for (const impairment of listImpairments(record, "blackHoleLink")) {
    for (const [host, peer] of [impairment.ends, impairment.ends.toReversed()]) {
      const isFailed = (status) =>
        !findHost(status, host).measurement?.links.some(
          (link) => link.peer === peer && link.reachable,
        );
      yield* requireFailureReport(
        record,
        impairment,
        `link of host=${host} to peer=${peer}`,
        isFailed,
      );
    }
  }
}

export function* checkBlackHoleHosts(record) {
  for (const impairment of listImpairments(record, "blackHoleHost")) {
    const isFailed = (status) => findHost(status, impairment.host).state !== "up";
    yield* requireFailureReport(record, impairment, `host=${impairment.host}`, isFailed);
  }
}
