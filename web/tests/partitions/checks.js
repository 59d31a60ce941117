// Checks of a record. Those of right answers hold under any load; those of time allow for stalls.
import { PROGRESS_TIMEOUT_MS } from "./record.js";
import { isWithinLimit } from "./stalls.js";
import { REPAIR_LIMIT_MS } from "./steps.js";

const DEADLINE_MS = 400;
/** The time from a host's delivery to this client's receipt that does not count as a stall. */
const CLIENT_DELAY_MS = 100;
const UPLINK_BURST_MS = 50;

function groupItems(items, getKey) {
  const groups = new Map();
  for (const item of items) {
    const key = getKey(item);
    if (!groups.has(key)) groups.set(key, []);
    groups.get(key).push(item);
  }
  return groups;
}

const describeFrame = (frame) =>
  `${frame.host}#${frame.processIndex}<${frame.track} incarnation=${frame.incarnation} ` +
  `sequence=${frame.sequence} timestamp_us=${frame.timestamp_us}`;

class Findings {
  /** How many cases of each kind the checks have judged. */
  coverage = {};
  wrongAnswers = [];
  exceededLimits = [];
  /** The intervals that are within their limits only because of stalls. */
  excusedIntervals = [];
  /** By name, the longest measured time in milliseconds. */
  longestTimes = {};

  constructor(record) {
    this.record = record;
  }

  countCase(name) {
    this.coverage[name] = (this.coverage[name] ?? 0) + 1;
  }

  #createFinding(check, time, detail) {
    const step = this.record.steps.findLast(({ start }) => start <= time)?.name ?? "start";
    return { step, check, detail: `${new Date(time).toISOString()} ${detail}` };
  }

  addWrongAnswer(check, time, detail) {
    this.wrongAnswers.push(this.#createFinding(check, time, detail));
  }

  checkTimeLimit(check, interval, limitMs, detail, repairMs = REPAIR_LIMIT_MS) {
    const durationMs = Math.round(interval.end - interval.start);
    if (isWithinLimit(this.record.stalls, interval, limitMs, repairMs)) {
      this.countCase("limitsExtendedByStalls");
      this.excusedIntervals.push(interval);
    } else {
      const description = `${detail}: ${durationMs} ms, limit ${limitMs} ms`;
      this.exceededLimits.push(this.#createFinding(check, interval.start, description));
    }
  }

  checkDuration(check, interval, limitMs, detail, repairMs) {
    const durationMs = Math.round(interval.end - interval.start);
    this.longestTimes[check] = Math.max(this.longestTimes[check] ?? 0, durationMs);
    if (durationMs > limitMs) this.checkTimeLimit(check, interval, limitMs, detail, repairMs);
  }
}

/** P2. A restarted process continues its predecessor's order; concurrent ones have their own. */
function checkFrameOrder({ frames, processes }, findings) {
  for (const group of groupItems(frames, ({ host, track }) => `${host}<${track}`).values()) {
    const lastFrames = new Map();
    const lastSendTimes = new Map();
    for (const frame of group) {
      const report = (check, detail) =>
        findings.addWrongAnswer(check, frame.time, `${describeFrame(frame)} ${detail}`);
      const { processIndex } = frame;
      const own = lastFrames.get(processIndex);
      const predecessors = own
        ? [own]
        : [...lastFrames.values()].filter(
            (last) => processes[last.processIndex].end < processes[processIndex].start,
          );
      for (const previous of predecessors) {
        const order =
          frame.incarnation - previous.incarnation || frame.sequence - previous.sequence;
        if (order <= 0 || frame.timestamp_us < previous.timestamp_us) {
          report("frameOrder", `follows ${describeFrame(previous)}`);
        }
        if (frame.incarnation > previous.incarnation) findings.countCase("incarnationChanges");
      }
      if (own?.incarnation === frame.incarnation && frame.sequence > own.sequence + 1) {
        findings.countCase("gaps");
        if (!frame.gap) report("gapFlags", `has no gap after sequence=${own.sequence}`);
      }
      if (frame.isCorrupt) report("framePayloads", "differs from what was sent");
      if (frame.sendTime !== undefined) {
        const source = `${processIndex} ${frame.sourceIndex}`;
        if (frame.sendTime < lastSendTimes.get(source)) report("frameOrder", "is replayed");
        lastSendTimes.set(source, frame.sendTime);
      }
      if (frame.delay_us > DEADLINE_MS * 1000) report("frameAge", `delay_us=${frame.delay_us}`);
      lastFrames.set(processIndex, frame);
      findings.countCase("frames");
    }
  }
}

/** P2. A pause between a host's deadline check and its write can delay any frame. */
function checkFrameAges({ frames, processes }, findings) {
  for (const frame of frames) {
    const interval = { start: frame.sendTime ?? frame.timestamp_us / 1000, end: frame.time };
    const spansPause = processes[frame.processIndex].pauses.some(
      ({ start, end }) => interval.start < start && interval.end > end - 1,
    );
    if (spansPause) continue;
    const limitMs = DEADLINE_MS + CLIENT_DELAY_MS;
    // A repair skips frames, but delays none.
    findings.checkDuration("frame age", interval, limitMs, describeFrame(frame), 0);
  }
}

/** Returns each edit that has an ID, with its last verdict and the clears that name it. */
function listEdits({ edits }) {
  const summaries = edits
    .filter(({ views }) => views.length > 0)
    .map(({ views, body, start, discardTime = Infinity }) => ({
      ...views.at(-1),
      nextFrameAfterUs: (body.offset_us ?? body.target_timestamp_us) ? Infinity : start * 1000,
      discardTime,
      isInForce: ["accepted", "indeterminate"].includes(views.at(-1).verdict),
    }));
  const clears = groupItems(summaries, ({ operation }) => operation.edit_id);
  return summaries.map((edit) => ({ ...edit, clears: clears.get(edit.id) ?? [] }));
}

/** Returns whether `edit` has taken effect at `frame`, or undefined if its verdict permits both. */
function hasTakenEffect(edit, frame) {
  if (edit.verdict === "pending") return undefined;
  if (!edit.isInForce) return false;
  const isDue = frame.timestamp_us >= edit.target_timestamp_us;
  if (!edit.exposed_hosts?.includes(frame.host)) return isDue;
  // A partitioned publisher may have chosen another "next frame" than the verdict names.
  return isDue || frame.timestamp_us >= edit.nextFrameAfterUs ? undefined : false;
}

/** P4. Only the hosts that an `indeterminate` verdict names may lack an edit that is in force. */
function checkEditedFrames(record, findings) {
  const edits = listEdits(record);
  for (const { verdict } of edits) findings.countCase(`${verdict}Edits`);
  const editsByTrack = groupItems(edits, ({ track }) => track);
  for (const [track, frames] of groupItems(record.frames, (frame) => frame.track)) {
    const trackEdits = new Map((editsByTrack.get(track) ?? []).map((edit) => [edit.id, edit]));
    const dueEdits = [...trackEdits.values()].filter(
      (edit) => edit.operation.type !== "clear" && edit.target_timestamp_us < record.end * 1000,
    );
    for (const frame of frames) {
      const report = (check, detail) =>
        findings.addWrongAnswer(check, frame.time, `${describeFrame(frame)} ${detail}`);
      const describeEdit = ({ id, operation, verdict, target_timestamp_us, exposed_hosts }) =>
        `${verdict} ${operation.type} id=${id} target_timestamp_us=${target_timestamp_us} ` +
        `exposed_hosts=${exposed_hosts ?? ""}`;

      for (const edit of dueEdits) {
        if (frame.time > edit.discardTime || frame.edits.includes(edit.id)) continue;
        if (hasTakenEffect(edit, frame) === false) continue;
        if (edit.clears.some((clear) => hasTakenEffect(clear, frame) !== false)) continue;
        if (hasTakenEffect(edit, frame)) report("missingEdits", `lacks ${describeEdit(edit)}`);
        else findings.countCase("framesOfExposedHosts");
      }

      const listed = frame.edits.map((id) => trackEdits.get(id));
      if (listed.includes(undefined)) {
        report("unexpectedEdits", `has an unknown edit among ${frame.edits}`);
        continue;
      }
      for (const edit of listed) {
        const clear = edit.clears.find((candidate) => hasTakenEffect(candidate, frame));
        if (clear && frame.time < clear.discardTime)
          report("unexpectedEdits", `ignores ${describeEdit(clear)}`);
        if (hasTakenEffect(edit, frame) === false) {
          report("unexpectedEdits", `has ${describeEdit(edit)}`);
        }
        findings.countCase(`${edit.operation.type}Frames`);
      }
      const isHidden = listed.some(({ operation }) => ["blank", "mute"].includes(operation.type));
      if (isHidden !== (frame.payloadSize === 0)) {
        report("hiddenPayloads", `has ${frame.payloadSize} bytes with edits=${frame.edits}`);
      }
    }
  }
}

/** P1 and P4: one key has one result, on any replica. */
function checkRetries({ changes, edits }, findings) {
  for (const { key, results, start } of [...changes, ...edits]) {
    const outcomes = results.map(({ body }) => body.id ?? body.version ?? body.code);
    if (results.length > 1) findings.countCase("repeatedRequests");
    if (new Set(outcomes).size > 1) {
      findings.addWrongAnswer("retries", start, `${key} has the results ${outcomes}`);
    }
  }
}

function listSavedChanges({ changes }) {
  return changes
    .filter(({ results }) => results[0]?.status === 200)
    .map(({ key, start, results: [{ end, body }] }) => ({ key, start, end, ...body }));
}

/** P1: a version has one content, which includes the saved changes up to it and no other. */
function checkManifestContents(record, findings) {
  const savedChanges = listSavedChanges(record);
  const changesByVersion = groupItems(savedChanges, ({ version }) => version);
  for (const [version, changes] of changesByVersion) {
    findings.countCase("savedChanges");
    if (changes.length === 1) continue;
    const keys = changes.map(({ key }) => key);
    findings.addWrongAnswer("versionReuse", changes[1].end, `version=${version} saved ${keys}`);
  }
  const ascendingChanges = savedChanges.toSorted((a, b) => a.version - b.version);
  for (const [version, reads] of groupItems(record.manifestReads, (read) => read.version)) {
    const [{ content, marker, end }] = reads;
    const different = reads.find((read) => read.content !== content);
    if (different) {
      const detail = `version=${version} has the markers ${marker} and ${different.marker}`;
      findings.addWrongAnswer("versionReuse", different.end, detail);
    }
    const isDiscarded = (change) =>
      record.rollbacks.some(
        ({ saveTime, start, lastVersion }) =>
          change.start > saveTime && change.start < start && version > lastVersion,
      );
    const expected = ascendingChanges.findLast(
      (change) => change.version <= version && !isDiscarded(change),
    );
    if (marker !== expected?.key) {
      const detail = `version=${version} has marker=${marker}, expected ${expected?.key}`;
      findings.addWrongAnswer("manifestContents", end, detail);
    }
  }
}

/** Reports each operation with a lower version than one that ended before it started. */
function checkVersionOrder(check, earlierOperations, operations, findings) {
  const completed = earlierOperations.toSorted((a, b) => a.end - b.end);
  let [index, floor] = [0, 0];
  for (const operation of operations.toSorted((a, b) => a.start - b.start)) {
    while (completed[index]?.end < operation.start) {
      floor = Math.max(floor, completed[index++].version);
    }
    findings.countCase(check);
    if (operation.version >= floor) continue;
    const source = operation.replica ?? operation.host ?? operation.key;
    const detail = `${source} has version=${operation.version} after version=${floor}`;
    findings.addWrongAnswer(check, operation.end, detail);
  }
}

/** P1 and P7: replicas are linearizable, and no host reverts. */
function checkVersions(record, findings) {
  const { manifestReads, rollbacks, processes } = record;
  const replicaOperations = [
    ...listSavedChanges(record),
    ...manifestReads.filter(({ replica }) => replica),
  ];
  // If every disk is rolled back, no replica knows the lost versions until a host reports them.
  const constrained = replicaOperations.filter(
    ({ start, end }) => !rollbacks.some((rollback) => end > rollback.start && start < rollback.end),
  );
  const hostReads = manifestReads.filter(({ host }) => host);
  checkVersionOrder("replicaVersions", [...replicaOperations, ...hostReads], constrained, findings);

  for (const [index, reads] of groupItems(hostReads, ({ processIndex }) => processIndex)) {
    const earlierReads = hostReads.filter(
      ({ host, processIndex, end }) =>
        host === reads[0].host && (processIndex === index || end < processes[index].start),
    );
    checkVersionOrder("hostVersions", earlierReads, reads, findings);
  }
}

/** P1: a replica without a majority neither saves nor reads. */
function checkMinorities({ minorityIntervals, changes, manifestReads }, findings) {
  const saved = changes.flatMap(({ results }) => results.filter(({ status }) => status === 200));
  for (const interval of minorityIntervals) {
    findings.countCase("minorityIntervals");
    for (const { replica, start, end } of [...saved, ...manifestReads]) {
      if (replica === interval.replica && start > interval.start && end < interval.end) {
        findings.addWrongAnswer("minorityAnswers", end, `${replica} answered without a majority`);
      }
    }
  }
}

/** P8: no frame is delivered that was captured after its host had applied the unsubscription. */
function checkRecipients({ frames, manifestReads }, findings) {
  const readsByProcess = groupItems(manifestReads, ({ processIndex }) => processIndex);
  for (const [index, group] of groupItems(frames, ({ processIndex }) => processIndex)) {
    const reads = readsByProcess.get(index) ?? [];
    reads.slice(1).forEach((read, previousIndex) => {
      const previous = reads[previousIndex];
      if (previous.version !== read.version) return;
      for (const frame of group) {
        if (frame.time > read.start) break;
        if (frame.timestamp_us / 1000 < previous.end) continue;
        findings.countCase("recipientFrames");
        if (read.content.includes(`${frame.host}<${frame.track}`)) continue;
        const detail = `${describeFrame(frame)} is not subscribed at version=${read.version}`;
        findings.addWrongAnswer("recipients", frame.time, detail);
      }
    });
  }
}

/** P6 for all of a machine's traffic, and P8 for the peers of a private host. */
function checkTraffic({ hosts, replicaAddresses, trafficSamples }, findings) {
  const getAddresses = ({ machines }) => machines.map(({ address }) => address);
  const relayAddresses = hosts.filter(({ isRelay }) => isRelay).flatMap(getAddresses);
  const privateAddresses = hosts.filter(({ isPrivate }) => isPrivate).flatMap(getAddresses);
  const last = trafficSamples.at(-1);
  for (const { source, destination } of last.pairs) {
    const peers = [source, destination].filter((address) => !privateAddresses.includes(address));
    if (peers.length === 2) continue;
    findings.countCase("privateHostPaths");
    if ([...relayAddresses, ...replicaAddresses].includes(peers[0])) continue;
    findings.addWrongAnswer("privateAddresses", last.end, `${source} sent to ${destination}`);
  }

  for (const host of hosts) {
    for (const address of getAddresses(host)) {
      const countBits = ({ pairs }) =>
        pairs.reduce((sum, pair) => sum + (pair.source === address ? pair.byteCount * 8 : 0), 0);
      trafficSamples.slice(1).forEach((sample, previousIndex) => {
        const previous = trafficSamples[previousIndex];
        const bitCount = countBits(sample) - countBits(previous);
        const durationMs = sample.end - previous.start + UPLINK_BURST_MS;
        if (bitCount > 0) findings.countCase("uplinkSamples");
        if (bitCount <= (host.uplinkBps * durationMs) / 1000) return;
        const detail = `${host.name} sent ${bitCount} bits in ${Math.round(durationMs)} ms`;
        findings.addWrongAnswer("uplinkLimits", sample.end, detail);
      });
    }
  }
}

function checkExits({ processes }, findings) {
  for (const { name, index, end, exitStatus, isExitExpected } of processes) {
    if (end === undefined) continue;
    if (!isExitExpected || ![1, "SIGKILL"].includes(exitStatus)) {
      findings.addWrongAnswer("exits", end, `${name}#${index} exited with ${exitStatus}`);
    }
  }
}

function checkWaits({ waits }, findings) {
  for (const wait of waits) {
    const { name, limitMs, start, isComplete, detail } = wait;
    if (!isComplete) {
      const description = `not within ${PROGRESS_TIMEOUT_MS} ms: ${name} ${detail}`;
      findings.addWrongAnswer("progress", start, description);
    } else {
      if (limitMs !== undefined) findings.countCase("timedWaits");
      findings.checkDuration(name, wait, limitMs ?? Infinity, name);
    }
  }
}

/** P3 and P5: no freeze over 2 s. In a lossless interval, no skipped frame either. */
function checkFreezes({ frames, deliveryIntervals }, findings) {
  const groups = groupItems(frames, ({ host, track }) => `${host}<${track}`);
  for (const { start, end, subscriptions, isLossless } of deliveryIntervals) {
    for (const { host, track } of subscriptions) {
      const name = `${host}<${track}`;
      const delivered = (groups.get(name) ?? []).filter(({ time }) => time > start && time < end);
      let previousTime = start;
      for (const { time, gap } of [...delivered, { time: end }]) {
        const interval = { start: previousTime, end: time };
        findings.checkDuration("freeze", interval, REPAIR_LIMIT_MS, name);
        if (isLossless && gap) findings.checkTimeLimit("lost frames", interval, 0, name);
        previousTime = time;
      }
      findings.countCase("freezeIntervals");
    }
  }
}

export function checkRecord(record) {
  const findings = new Findings(record);
  for (const { check, time, detail } of record.violations) {
    findings.addWrongAnswer(check, time, detail);
  }
  if (record.trafficSamples.length === 0) return findings;
  const checks = [
    checkFrameOrder,
    checkFrameAges,
    checkEditedFrames,
    checkRetries,
    checkManifestContents,
    checkVersions,
    checkMinorities,
    checkRecipients,
    checkTraffic,
    checkExits,
    checkWaits,
    checkFreezes,
  ];
  for (const check of checks) check(record, findings);
  return findings;
}

/** Returns one line for each check of each step: its count of findings, and the first of them. */
export function summarizeFindings(findings) {
  const groups = groupItems(findings, ({ step, check }) => `${step}: ${check}`);
  return [...groups].map(([name, group]) => `${name} (${group.length}): ${group[0].detail}`);
}
