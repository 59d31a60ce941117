// For each check, mutations of a valid record that it must reject. Each returns the fields to replace.
import { listSavedChanges } from "./checks/common.js";

/** Returns a mutation that applies `mutateItem` to a copy of the last match in `record[field]`. */
function mutateLast(field, isMatch, mutateItem) {
  return (record) => {
    const index = record[field].findLastIndex((item) => isMatch(item, record));
    const item = structuredClone(record[field][index]);
    mutateItem(item, record);
    return { [field]: record[field].with(index, item) };
  };
}

const mutateTraffic = (mutateCopy) => (record) => {
  const traffic = structuredClone(record.traffic);
  mutateCopy(traffic, record);
  return { traffic };
};

/** Removes all deliveries for `durationMs` up to the last one of a step. */
const dropDeliveries = (stepName, durationMs) => (record) => {
  const step = record.steps.find(({ name }) => name === stepName);
  const endMs = record.deliveries.findLast(({ timeMs }) => timeMs < step.endMs).timeMs;
  const isKept = ({ timeMs }) => timeMs < endMs - durationMs || timeMs > endMs;
  return { deliveries: record.deliveries.filter(isKept), stalls: [] };
};

/** Applies `mutateStatus` to a copy of each status that was read for an impairment of `kind`. */
const mutateStatuses = (kind, mutateStatus) => (record) => {
  const impairments = structuredClone(record.impairments);
  for (const impairment of impairments.filter((other) => other.kind === kind)) {
    for (const status of impairment.statuses) mutateStatus(status, impairment);
  }
  return { impairments, stalls: [] };
};

/** Removes the deliveries of each host's `trackName` between two offsets from the end of an impairment. */
const dropTrackDeliveries = (kind, trackName, startOffsetMs, endOffsetMs) => (record) => {
  const { endMs } = record.impairments.find((impairment) => impairment.kind === kind);
  const isKept = ({ track, timeMs }) =>
    !track.endsWith(trackName) || timeMs < endMs + startOffsetMs || timeMs > endMs + endOffsetMs;
  return { deliveries: record.deliveries.filter(isKept), stalls: [] };
};

/** Removes the deliveries of the first `durationMs` of the pause of a follower with `hostCount` hosts. */
const delaySubscriptionStarts = (durationMs, hostCount) => (record) => {
  const pause = record.faults.find(({ connectedHosts }) => connectedHosts);
  return {
    deliveries: record.deliveries.filter(({ timeMs }) => timeMs > pause.startMs + durationMs),
    faults: [{ ...pause, connectedHosts: record.hosts.slice(0, hostCount) }],
    stalls: [],
  };
};

/** Delays every response to a change by `delayMs`, and keeps only the faults that match. */
const delayChanges = (delayMs, isMatch) => (record) => ({
  changes: record.changes.map((change) => ({
    ...change,
    attempts: change.attempts.map((attempt) => ({ ...attempt, endMs: attempt.endMs + delayMs })),
  })),
  faults: record.faults.filter(isMatch),
  stalls: [],
});

function setReachability({ hosts }, isReachable) {
  for (const link of hosts.flatMap(({ measurement }) => measurement?.links ?? [])) {
    link.reachable = isReachable;
  }
}

const matchAny = () => true;
const isSaved = ({ attempts }) => attempts.at(-1).status === 200;
const hasPayload = ({ byteCount }) => byteCount > 0;
const hasEdits = ({ edits }) => edits.length > 0;
const hasEvents = ({ events }) => events.length > 10;

export const MUTATIONS = {
  checkChangeVersions: {
    "a retry that is saved twice": mutateLast("changes", isSaved, ({ attempts }) =>
      attempts.push({ status: 200, body: { version: 1e6 } }),
    ),
    "a skipped version": mutateLast("changes", isSaved, ({ attempts }) => {
      for (const { body } of attempts) if (body?.version) body.version += 1e9;
    }),
    "two changes with one version": ({ changes }) => ({ changes: [...changes, changes[0]] }),
  },
  checkExpectedVersions: {
    "an ignored expected_version": mutateLast("changes", isSaved, ({ request }) => {
      request.expected_version = 1;
    }),
  },
  checkManifestContents: {
    "a lost subscription": mutateLast("hostReads", matchAny, ({ body }) =>
      body.subscriptions.pop(),
    ),
    "another change's version": mutateLast("directorReads", matchAny, ({ body }) => body.version--),
    "rewritten history": mutateLast("history", matchAny, (change) => change.version--),
  },
  checkLinearizability: {
    "a stale read": mutateLast("directorReads", matchAny, ({ body }) => body.version--),
  },
  checkQuorum: {
    "a read without a quorum": mutateLast("directorReads", matchAny, (read, { faults }) => {
      read.startMs = read.endMs = faults.find(({ hasNoQuorum }) => hasNoQuorum).startMs + 1;
    }),
  },
  checkRateLimit: {
    "a burst of 100 large changes": ({ floodResponses: [first] }) => ({
      floodResponses: Array(100).fill({ ...first, status: 200, body: { version: 1 } }),
    }),
    "a refusal in another session": mutateLast("changes", matchAny, ({ attempts }) =>
      attempts.push({ status: 429 }),
    ),
  },
  checkDirectorFeeds: {
    "a repeated event": mutateLast("directorFeeds", hasEvents, ({ events }) =>
      events.push(events.find(({ type }) => type === "manifest_changed")),
    ),
  },
  checkHostVersions: {
    "a reverted host": mutateLast("hostFeeds", hasEvents, ({ events }) => events.push(events[0])),
    "hosts that stop applying": ({ hostFeeds, steps }) => ({
      hostFeeds: hostFeeds.map(({ node, events }) => ({
        node,
        events: events.filter(({ timeMs }) => timeMs < steps[0].endMs),
      })),
    }),
  },
  checkRestartedHosts: {
    "a restart with an old manifest": ({ hostFeeds, hostStarts: [{ host, timeMs }] }) => ({
      hostFeeds: [{ node: host, events: [{ version: 1, timeMs: timeMs + 1 }] }, ...hostFeeds],
    }),
  },
  checkFrameContents: {
    "a corrupt payload": mutateLast("deliveries", hasPayload, (frame) => frame.checksum++),
    "a changed timestamp": mutateLast(
      "deliveries",
      ({ track }) => track.endsWith("camera"),
      (frame) => frame.timestamp_us++,
    ),
  },
  checkFrameOrder: {
    "a duplicate": ({ deliveries }) => ({ deliveries: [...deliveries, deliveries.at(-1)] }),
    "an older incarnation": mutateLast("deliveries", matchAny, (frame) => frame.incarnation--),
  },
  checkGapFlags: {
    "an unflagged gap": mutateLast(
      "deliveries",
      ({ gap }) => !gap,
      (frame) => frame.sequence++,
    ),
  },
  checkLateFrames: {
    "a delay of 501 ms": ({ deliveries: [first] }) => ({
      deliveries: [{ ...first, timeMs: first.timeMs + 501 }],
      stalls: [],
      stolenIntervals: [],
    }),
  },
  checkFreezes: {
    "3 s without frames after a host failure": dropDeliveries("killRelay", 3000),
    "3 s without frames after a director outage": dropDeliveries("killAllDirectors", 3000),
    "3 s without frames after a second failure": dropDeliveries("pauseRelayAndBackup", 3000),
  },
  checkSubscriptionStarts: {
    "a first frame after 1.2 s": delaySubscriptionStarts(1200, 1),
    "a first frame after 3.2 s with every host on one replica": delaySubscriptionStarts(3200),
  },
  checkChangeResumption: {
    "3.1 s without a saved change after a leader failure": delayChanges(
      3100,
      ({ isLeaderFailure }) => isLeaderFailure,
    ),
    "5.1 s without a saved change after a restart": delayChanges(
      5100,
      ({ restartedMs }) => restartedMs,
    ),
  },
  checkKeyframeRequests: {
    "gaps without a request": ({ deliveries }) => ({
      deliveries: deliveries.filter(({ keyframe }) => !keyframe),
      keyframeRequests: [],
      stalls: [],
    }),
  },
  checkLosslessSteps: {
    "50 ms without frames in a rolling restart": dropDeliveries("restartAllNodes", 50),
    "50 ms without frames after a removal": dropDeliveries("removeRelay", 50),
  },
  checkLossRecovery: {
    "2% of frames lost": ({ deliveries }) => ({
      deliveries: deliveries.filter((_, index) => index % 50 > 0),
      stalls: [],
    }),
  },
  checkDownlinkShedding: {
    "an unreported slow downlink": mutateStatuses("slowDownlink", (status) => (status.shed = [])),
    "1 s without the remaining video": dropTrackDeliveries("slowDownlink", "camera", -2000, -1000),
  },
  checkDownlinkAudio: {
    "100 ms without audio in a probe": dropTrackDeliveries("slowDownlink", "voice", -2000, -1900),
    "100 ms without audio in the restoration": dropTrackDeliveries(
      "slowDownlink",
      "voice",
      2000,
      2100,
    ),
  },
  checkDownlinkRestoration: {
    "a subscription that stays shed": mutateStatuses("slowDownlink", ({ shed }, { host }) =>
      shed.push({ host, track: "host-00/camera" }),
    ),
    "video that returns after 5 s": dropTrackDeliveries("slowDownlink", "camera", 0, 5000),
  },
  checkOverloadShedding: {
    "unreported shedding": mutateStatuses("overload", ({ shed }) => shed.splice(1)),
    "shed audio": mutateStatuses("overload", ({ shed }) =>
      shed.push({ host: "host-01", track: "host-00/voice" }),
    ),
    "500 ms without the remaining video": dropTrackDeliveries("overload", "camera", -1000, -500),
  },
  checkBlackHoleLinks: {
    "a link that stays reachable": mutateStatuses("blackHoleLink", (status) =>
      setReachability(status, true),
    ),
    "a link that stays unreachable": mutateStatuses("blackHoleLink", (status) =>
      setReachability(status, false),
    ),
  },
  checkBlackHoleHosts: {
    "a host that stays up": mutateStatuses("blackHoleHost", ({ hosts }) =>
      hosts.forEach((host) => (host.state = "up")),
    ),
    "a host that stays down": mutateStatuses("blackHoleHost", ({ hosts }) =>
      hosts.forEach((host) => (host.state = "down")),
    ),
  },
  checkEditOffsets: {
    "a target that is 10 s early": mutateLast(
      "edits",
      (edit) => "offset_us" in edit.request && isSaved(edit),
      ({ request }) => (request.offset_us += 10e6),
    ),
  },
  checkVerdictsAreFinal: {
    "a changed verdict": mutateLast(
      "finalEdits",
      ({ verdict }) => verdict === "accepted",
      (edit) => (edit.verdict = "refused"),
    ),
    "a removed track of a host that was never removed": mutateLast(
      "finalEdits",
      ({ verdict, track }, { faults }) =>
        verdict === "accepted" &&
        !faults.some(({ host, removedMs }) => removedMs && track.startsWith(`${host}/`)),
      (edit) => (edit.track_removed = true),
    ),
    "an unconfirmed host that is not exposed": mutateLast(
      "finalEdits",
      ({ verdict }) => verdict === "accepted",
      (edit) => (edit.unconfirmed_hosts = ["host-00"]),
    ),
  },
  checkEditedFrames: {
    "a frame without its edit": mutateLast("deliveries", hasEdits, ({ edits }) => edits.pop()),
    "an edit 1 µs early": mutateLast("deliveries", hasEdits, (frame) => {
      frame.timestamp_us = frame.edits[0].target_timestamp_us - 1;
    }),
    "a payload under blank or mute": mutateLast(
      "deliveries",
      (frame) => !hasPayload(frame),
      (frame) => frame.byteCount++,
    ),
  },
  checkRefusalsAreJustified: {
    "too_late for a future target": mutateLast(
      "edits",
      ({ request, attempts }) =>
        request.track.endsWith("camera") && attempts.at(-1).body.reason === "too_late",
      ({ attempts }) => (attempts.at(-1).body.target_timestamp_us += 60e6),
    ),
  },
  checkUplinkLimit: {
    "3% over the limit": mutateTraffic(({ samples }, { uplinkLimitBps }) => {
      for (const { sentBytes, timeMs } of samples) {
        sentBytes[0] = (1.03 * uplinkLimitBps * timeMs) / 8000;
      }
    }),
  },
  checkDatagrams: {
    "a plaintext payload": mutateTraffic((traffic) => traffic.plaintextCount++),
    "an oversized datagram": mutateTraffic((traffic) => (traffic.maxPacketBytes = 1281)),
  },
  checkRecipients: {
    "a frame before its subscription": mutateLast("deliveries", matchAny, (frame, record) => {
      frame.timeMs = listSavedChanges(record)[0].startMs - 1;
    }),
    "a frame at a removed host": mutateLast(
      "deliveries",
      ({ timeMs }, { faults }) => timeMs < faults.find(({ removedMs }) => removedMs).readmittedMs,
      (frame, { faults }) => (frame.host = faults.find(({ removedMs }) => removedMs).host),
    ),
  },
  checkRemovedHosts: {
    "traffic to a removed host": mutateTraffic(({ samples }) => {
      samples.forEach(({ receivedBytes }, index) => receivedBytes.fill(index));
    }),
  },
  checkCredentials: {
    "an accepted revoked token": mutateLast(
      "refusals",
      ({ expected }) => expected === 401,
      (refusal) => (refusal.actual = 200),
    ),
  },
};
