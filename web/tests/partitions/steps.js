// Each step starts on a healthy show and leaves its faults in place; `Show.recover` ends them.
import { cp, rename, rm } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";

import { SESSION_PATH } from "./crew.js";
import { cutLinks, restoreLinks } from "./network.js";
import {
  PROGRESS_TIMEOUT_MS,
  getTime,
  logAction,
  record,
  reportViolation,
  waitUntil,
} from "./record.js";
import { getMachines, getTrackNames } from "./show.js";

/** P3's limit, which also serves for a command that must reach a host. */
export const REPAIR_LIMIT_MS = 2000;
/** Longer than the limit, so that a freeze for the whole fault exceeds it. */
const FAULT_DURATION_MS = 2800;
const SCHEDULED_EDIT_COUNT = Number(process.env.PARTITIONS_SCHEDULED_EDITS ?? 2000);

/** Submits an edit that hides a track of `host`, and returns it without waiting. */
function submitHidingEdit(show, host, type = "blank", target = {}) {
  const track = getTrackNames(host)[type === "blank" ? 0 : 1];
  const edit = show.crew.createEdit(track, { type }, target);
  logAction(`${type} ${track} as ${edit.key}`);
  show.crew.settleEdit(edit);
  show.editsToClear.push(edit);
  return edit;
}

export const getVerdict = (edit) => edit.views.at(-1)?.verdict ?? "pending";

async function requireAcceptance(name, edit) {
  await waitUntil(name, REPAIR_LIMIT_MS, () => getVerdict(edit) !== "pending" || hasError(edit));
  if (getVerdict(edit) !== "accepted") {
    reportViolation("editAcceptance", `${name}: ${edit.key} has verdict=${getVerdict(edit)}`);
  }
}

const hasError = (edit) => edit.results.some(({ body }) => body.verdict === undefined);

/** Waits until `node` has delivered no frame that matches `isForbidden` for 1 s. */
async function waitForSilence(name, node, isForbidden) {
  const start = getTime();
  let lastTime = start;
  const isSilent = () => {
    for (const frame of node.lastFrames.values()) {
      if (isForbidden(frame)) lastTime = Math.max(lastTime, frame.time);
    }
    return getTime() - lastTime > 1000;
  };
  await waitUntil(name, REPAIR_LIMIT_MS + 1000, isSilent, () => node.label);
}

/** Returns a publisher and one of its children in the current plan, both public performers. */
async function findPublisherAndChild(show, random) {
  const { body } = await show.crew.readRoute(`${SESSION_PATH}/plan`);
  const pairs = body.routes
    .filter(({ track }) => track.endsWith("/camera"))
    .flatMap(({ track, nodes }) =>
      nodes
        .filter(({ parent }) => parent === track.split("/")[0])
        .map(({ parent, host }) => [show.getHost(parent), show.getHost(host)]),
    );
  return random.drawItem(
    pairs.filter((pair) => pair.every((host) => show.publicPerformers.includes(host))),
  );
}

/** Returns the public performer that forwards the most copies of other hosts' tracks. */
async function findBusiestForwarder(show) {
  const { body } = await show.crew.readRoute(`${SESSION_PATH}/plan`);
  const countCopies = ({ name }) =>
    body.routes
      .filter(({ track }) => !track.startsWith(`${name}/`))
      .flatMap(({ nodes }) => nodes.filter(({ parent }) => parent === name)).length;
  return show.publicPerformers.toSorted((a, b) => countCopies(b) - countCopies(a))[0];
}

function isolateMachines(show, machines) {
  const others = [...getMachines(show.hosts), ...show.replicas];
  return cutLinks(
    machines,
    others.filter((machine) => !machines.includes(machine)),
  );
}

async function partitionWithLeader(show, random) {
  const leader = await show.findLeader();
  const minority = await findPublisherAndChild(show, random);
  const majority = show.getOtherHosts(...minority);
  await isolateMachines(show, [leader, ...getMachines(minority)]);
  const interval = { replica: leader.name, start: getTime() };
  submitHidingEdit(show, minority[0]);
  const version = await show.crew.saveChange();
  await Promise.all([
    show.waitForVersion("the majority side applies a change", undefined, majority, version),
    show.waitForDelivery("the majority side delivers", undefined, majority),
    sleep(FAULT_DURATION_MS),
  ]);
  record.minorityIntervals.push({ ...interval, end: getTime() });
}

async function healOnlyMediaLinks(show, random) {
  const pair = await findPublisherAndChild(show, random);
  await cutLinks(getMachines(pair), show.replicas);
  // The directors consider the publisher up at the first edit, and may not at the second.
  submitHidingEdit(show, pair[0]);
  await isolateMachines(show, getMachines(pair));
  const edit = submitHidingEdit(show, pair[0]);
  await sleep(3500);
  await restoreLinks(getMachines(pair), show.replicas);
  await waitUntil("an edit settles through peers", undefined, () => getVerdict(edit) !== "pending");
  await show.waitForDelivery("media resumes without control links", undefined, show.hosts);
  await requireAcceptance("a mute through peers", submitHidingEdit(show, pair[0], "mute"));
  await sleep(500);
}

async function replacePartitionedPublisher(show, random) {
  const [publisher, child] = await findPublisherAndChild(show, random);
  const previous = publisher.process;
  const isolated = [previous.machine, ...child.machines];
  await isolateMachines(show, isolated);
  // The replaced process is also a subscriber, and this edit cannot reach its publisher.
  submitHidingEdit(show, child, "mute");
  await show.replaceHost(publisher);
  await show.waitForDelivery("a replacement delivers", undefined, show.getOtherHosts(child));
  const edit = submitHidingEdit(show, publisher);
  await waitUntil("an edit of a replacement settles", undefined, () => {
    return getVerdict(edit) !== "pending";
  });
  await sleep(1000);
  await restoreLinks(isolated, show.replicas);
  await waitForSilence("a replaced process is fenced through peers", child.process, (frame) => {
    const isUnedited = frame.track === edit.body.track && frame.payloadSize > 0;
    return frame.sourceIndex === previous.entry.index || (isUnedited && isInForce(edit));
  });
}

/** Neither the removed host nor the replaced process can learn of its end. */
async function removePartitionedSubscriber(show, random) {
  const [publisher, child] = await findPublisherAndChild(show, random);
  await show.stopEdits([publisher]);
  await isolateMachines(show, [publisher.process.machine, ...child.machines]);
  await show.removeHost(child);
  await show.replaceHost(publisher);
  await show.waitForDelivery("a replacement delivers", undefined, show.getOtherHosts(child));
  const edit = submitHidingEdit(show, publisher);
  await waitUntil("an edit of a replacement settles", undefined, () => {
    return getVerdict(edit) !== "pending";
  });
  await sleep(500);
}

/** The removal settles an edit that has not reached its publisher. */
async function removePartitionedPublisher(show, random) {
  const pair = await findPublisherAndChild(show, random);
  await show.stopEdits([pair[0]]);
  await isolateMachines(show, getMachines(pair));
  submitHidingEdit(show, pair[0], "blank", { offset_us: 100_000 });
  await sleep(700);
  await show.removeHost(pair[0]);
  await sleep(500);
}

const isInForce = (edit) => ["accepted", "indeterminate"].includes(getVerdict(edit));

async function removeWithoutControlLinks(show, random) {
  const [publisher, child] = await findPublisherAndChild(show, random);
  const candidates = show.getOtherHosts(publisher, child).filter(({ isRelay }) => !isRelay);
  const subscriber = random.drawItem(candidates);
  const [track] = getTrackNames(publisher);
  await show.requireDelivery(show.getOtherHosts(child), async () => {
    await cutLinks(getMachines([publisher, child, subscriber]), show.replicas);
    await show.removeHost(child);
    await show.unsubscribe(subscriber, track);
    await Promise.all([
      waitForSilence("a removed host receives nothing", child.process, () => true),
      waitForSilence("an unsubscribed track stops", subscriber.process, (frame) => {
        return frame.track === track;
      }),
      requireAcceptance("a blank through peers", submitHidingEdit(show, publisher)),
      sleep(FAULT_DURATION_MS),
    ]);
  });
}

/** Leaves one path: directors, three performers in a row, the relay node, the private host. */
async function controlOverSeveralHops(show, random) {
  const fastHosts = show.hosts.filter(({ name }) => name.startsWith("fast"));
  const [privateHost, relay] = [show.getHost("private"), show.getHost("relay")];
  const chain = [...random.shuffleItems(fastHosts), relay, privateHost];
  await cutLinks(getMachines(show.getOtherHosts(chain[0])), show.replicas);
  await cutLinks(getMachines(chain.slice(2)), getMachines(show.getOtherHosts(...chain.slice(1))));
  await cutLinks(chain[1].machines, relay.machines);
  await sleep(REPAIR_LIMIT_MS);
  const version = await show.crew.saveChange();
  await show.waitForVersion("a change travels four hops", REPAIR_LIMIT_MS, show.hosts, version);
  await requireAcceptance("a blank travels four hops", submitHidingEdit(show, privateHost));
  await sleep(500);
}

/**
 * Fails a host, stops all directors `leadMs` later, and then lets the host return. If `failHost`
 * returns an edit, it must settle in that time, because P5 exempts a host with a pending edit.
 */
async function failBeforeOutage(show, host, failHost, leadMs) {
  await show.requireDelivery(show.getOtherHosts(host), async () => {
    const edit = await failHost();
    const isSettled = () => getVerdict(edit) !== "pending";
    await Promise.all([
      sleep(leadMs),
      edit && waitUntil("an edit settles in a cut", leadMs, isSettled),
    ]);
    await show.killReplicas();
    await sleep(200);
    await restoreLinks();
    host.process.resume();
    await Promise.all([
      show.waitForDelivery("a host resumes without directors", REPAIR_LIMIT_MS, show.hosts),
      sleep(Math.max(FAULT_DURATION_MS - leadMs, 0)),
    ]);
  });
}

async function pauseBeforeOutage(show, random) {
  const host = random.drawItem(show.performers);
  const pauseUntilDown = async () => {
    host.process.pause();
    await waitUntil("a paused host is down", REPAIR_LIMIT_MS, async () => {
      const { body } = await show.crew.readRoute(`${SESSION_PATH}/status`);
      return body.hosts.find((entry) => entry.host === host.name).state === "down";
    });
  };
  await failBeforeOutage(show, host, pauseUntilDown, random.drawInteger(150, 600));
}

async function cutBeforeOutage(show, random) {
  const host = random.drawItem(show.performers);
  await show.stopEdits([host]);
  await failBeforeOutage(show, host, () => isolateMachines(show, host.machines), 3000);
}

/** The cut is long enough for the host's pending edit to become `indeterminate`. */
async function cutWithEditBeforeOutage(show, random) {
  const host = random.drawItem(show.performers);
  const cutWithPendingEdit = async () => {
    await isolateMachines(show, host.machines);
    return submitHidingEdit(show, host);
  };
  await failBeforeOutage(show, host, cutWithPendingEdit, 3000);
}

/** A new leader delays its first plan, so the change can be saved without its routes. */
async function unsubscribeBeforeOutage(show, random) {
  const [publisher, subscriber, silentHost] = random.shuffleItems(show.publicPerformers);
  const [track] = getTrackNames(publisher);
  const leader = await show.findLeader();
  silentHost.process.pause();
  await leader.process.kill();
  const version = await show.unsubscribe(subscriber, track);
  await show.waitForVersion("a host applies its unsubscription", undefined, [subscriber], version);
  await show.killReplicas();
  await waitForSilence("an unsubscribed track stops", subscriber.process, (frame) => {
    return frame.track === track;
  });
}

async function failDuringOutage(show, failHost) {
  const host = await findBusiestForwarder(show);
  await show.requireDelivery(show.getOtherHosts(host), async () => {
    for (const replica of show.replicas) replica.process.pause();
    await sleep(500);
    await failHost(host);
    await sleep(FAULT_DURATION_MS);
    await restoreLinks();
    host.process.resume();
    await show.waitForDelivery("a host resumes without directors", REPAIR_LIMIT_MS, show.hosts);
  });
}

const pauseDuringOutage = (show) => failDuringOutage(show, (host) => host.process.pause());
const cutDuringOutage = (show) =>
  failDuringOutage(show, (host) => isolateMachines(show, host.machines));

async function restartWithPendingEdit(show) {
  const host = await findBusiestForwarder(show);
  await show.requireDelivery(show.getOtherHosts(host), async () => {
    await requireAcceptance("a mute before a restart", submitHidingEdit(show, host, "mute"));
    host.process.pause();
    submitHidingEdit(show, host, "blank", { offset_us: 300_000 });
    await sleep(200);
    await show.restartHost(host);
    await sleep(FAULT_DURATION_MS);
    await requireAcceptance("a blank after a restart", submitHidingEdit(show, host));
  });
}

async function retryAcrossPausedReplica(show, random) {
  const { crew } = show;
  const leader = await show.findLeader();
  const paused = random.drawItem(show.replicas.filter((replica) => replica !== leader));
  const track = "marker/extra";
  const refused = crew.createChange([{ op: "update_track", track, bitrate_bps: 64_000 }]);
  const edit = crew.createEdit("fast-0/voice", { type: "mute" }, { offset_us: 300_000 });
  const writes = [refused, crew.createChange(), edit];
  paused.process.pause();
  const attempts = writes.map((write) => crew.sendAttempt(write, paused, PROGRESS_TIMEOUT_MS));
  await sleep(200);
  await Promise.all(writes.map((write) => crew.sendAttempt(write, leader, PROGRESS_TIMEOUT_MS)));
  // From here on, a second evaluation of the refused change would save it.
  await crew.saveChange([{ op: "add_track", track, kind: "audio", bitrate_bps: 32_000 }]);
  paused.process.resume();
  await Promise.all(attempts);
  await Promise.all(writes.map((write) => crew.sendAttempt(write, leader, PROGRESS_TIMEOUT_MS)));
  await crew.settleEdit(edit);
  show.editsToClear.push(edit);
  await crew.saveChange([{ op: "remove_track", track }]);
}

/** Saves the directors' state, makes changes, and returns to that state while the hosts run. */
async function discardChanges(show, random, saveState, revertState) {
  await show.stopWorkload();
  const host = random.drawItem(show.performers);
  await requireAcceptance("a blank before a backup", submitHidingEdit(show, host));
  await saveState();
  const saveTime = getTime();
  let version;
  for (let count = 0; count < 5; count++) version = await show.crew.saveChange();
  await show.waitForVersion("hosts apply a change", REPAIR_LIMIT_MS, show.hosts, version);
  await show.killReplicas();
  const rollback = { saveTime, start: getTime(), lastVersion: version, end: Infinity };
  record.rollbacks.push(rollback);
  await revertState();
  await show.startReplicas();
  for (let count = 0; count < 3; count++) await show.crew.saveChange();
  return rollback;
}

async function waitForEpoch(show, rollback) {
  const { lastVersion } = rollback;
  const isSuspended = async () =>
    (await show.crew.readRoute("/v1/restore")).body.restore_unconfirmed;
  await waitUntil("credentials are suspended", undefined, isSuspended);
  await show.requireDelivery(show.hosts, () => sleep(2000));
  await show.crew.writeRoute("/v1/restore/confirm", {});
  await show.waitForVersion("hosts enter a new epoch", undefined, show.hosts, lastVersion + 1);
  rollback.end = getTime();
  await show.waitForDelivery("media resumes in a new epoch", undefined, show.hosts);
}

async function restoreBackup(show, random) {
  const [saveState, revertState] = [() => show.writeBackup(), () => show.restoreBackup()];
  await waitForEpoch(show, await discardChanges(show, random, saveState, revertState));
}

async function copyDisks(show) {
  await show.killReplicas();
  await cp("data", "data-copy", { recursive: true });
  await show.startReplicas();
}

async function revertDisks() {
  await rm("data", { recursive: true });
  await rename("data-copy", "data");
  logAction("roll back all disks");
}

async function rollBackDisks(show, random) {
  await waitForEpoch(show, await discardChanges(show, random, () => copyDisks(show), revertDisks));
}

/** No host can tell the replicas of their rollback until they have saved further changes. */
async function rollBackDisksWithoutHosts(show, random) {
  const revertState = () => cutLinks(getMachines(show.hosts), show.replicas).then(revertDisks);
  const rollback = await discardChanges(show, random, () => copyDisks(show), revertState);
  await restoreLinks();
  await waitForEpoch(show, rollback);
}

async function floodEdits(show, random) {
  const { crew } = show;
  const host = random.drawItem(show.publicPerformers);
  const [camera, voice] = getTrackNames(host);
  const mask = { type: "mask", x: 0, y: 0, width: 0.5, height: 0.5 };
  const submitEdit = async (track, operation, target) => {
    const edit = crew.createEdit(track, operation, target);
    await crew.settleEdit(edit);
    return edit;
  };
  const runFlood = async () => {
    const edits = [];
    const futureUs = Math.floor(getTime() + 12 * 3_600_000) * 1000;
    const deadline = getTime() + PROGRESS_TIMEOUT_MS + SCHEDULED_EDIT_COUNT * 20;
    let nextIndex = 0;
    // 600 of the edits are gains, which the later `mute` must not be refused for.
    const scheduleEdits = async () => {
      while (nextIndex < SCHEDULED_EDIT_COUNT + 600 && getTime() < deadline) {
        const target = { target_timestamp_us: futureUs + nextIndex * 1000 };
        const [track, operation] =
          nextIndex++ < 600 ? [voice, { type: "gain", gain_db: -3 }] : [camera, mask];
        edits.push(await submitEdit(track, operation, target));
      }
    };
    const scheduling = Promise.all(Array.from({ length: 64 }, scheduleEdits));
    await waitUntil("edits are scheduled", undefined, () => edits.length > 600);
    await Promise.race([scheduling, sleep(deadline - getTime())]);

    // A moving mask: 25 steps a second, each with its `clear`.
    const steps = [];
    for (let index = 0; index < 100; index++) {
      const targetUs = Math.floor(getTime() + 1500) * 1000;
      const moveMask = async () => {
        const edit = await submitEdit(camera, mask, { target_timestamp_us: targetUs });
        if (!isInForce(edit)) return;
        const clear = { type: "clear", edit_id: edit.views[0].id };
        const target = { target_timestamp_us: targetUs + 80_000 };
        if (!isInForce(await submitEdit(camera, clear, target))) show.editsToClear.push(edit);
      };
      steps.push(moveMask());
      await sleep(40);
      if (index !== 70) continue;
      for (const type of ["blank", "mute"]) {
        steps.push(requireAcceptance(`a ${type} in a flood`, submitHidingEdit(show, host, type)));
      }
    }
    await Promise.race([Promise.all(steps), sleep(PROGRESS_TIMEOUT_MS + 1000)]);
    const acceptedCount = edits.filter((edit) => getVerdict(edit) === "accepted").length;
    if (acceptedCount < SCHEDULED_EDIT_COUNT + 600) {
      const detail = `${acceptedCount} of ${SCHEDULED_EDIT_COUNT + 600} scheduled edits accepted`;
      reportViolation("editAcceptance", detail);
    }
  };
  await show.requireDelivery(show.hosts, runFlood, { isLossless: true });
}

/** Overlapping faults, during which only right answers are required. */
async function combineFaults(show, random) {
  const drawHosts = (maximum) =>
    random.shuffleItems(show.hosts).slice(0, random.drawInteger(1, maximum));
  // A removal that overtook an unsubscription of the same host would make that one invalid.
  const [removableHost, ...otherHosts] = random.shuffleItems(show.hosts);
  const requests = [];
  const faults = [
    (host) => host.process.pause(),
    (host) => host.process.resume(),
    async (host) => {
      if (host.isRemoved) return;
      await host.process.kill();
      await show.startHost(host);
    },
    async (host) => {
      const isOnlyProcess = host.processes.filter(({ isRunning }) => isRunning).length === 1;
      const hasJoined = host.process.isRunning && host.process.manifestVersion > 0;
      if (isOnlyProcess && hasJoined && !host.isRemoved) await show.replaceHost(host);
    },
    (host, replica) => {
      const machines = drawHosts(3).map((member) => member.process.machine);
      return isolateMachines(show, random.drawItem([machines, [...machines, replica]]));
    },
    () => cutLinks(getMachines(drawHosts(6)), show.replicas),
    (host) => cutLinks(host.machines, getMachines(drawHosts(6)), { isOneWay: true }),
    () => restoreLinks(getMachines(drawHosts(6)), show.replicas),
    (host, replica) => replica.process.pause(),
    (host, replica) => replica.process.kill().then(() => show.startReplica(replica)),
    () => show.killReplicas(),
    () => {
      for (const replica of show.replicas) {
        replica.process.resume();
        show.startReplica(replica);
      }
    },
    (host) => {
      const type = random.drawItem(["blank", "mute"]);
      if (!host.isRelay && !host.isRemoved) submitHidingEdit(show, host, type);
    },
    () => {
      const { host, track } = random.drawItem(show.listSubscriptions(otherHosts));
      requests.push(show.unsubscribe(show.getHost(host), track));
    },
    () => {
      if (!removableHost.isRemoved) requests.push(show.removeHost(removableHost));
    },
  ];
  for (let count = 0; count < 8; count++) {
    await random.drawItem(faults)(random.drawItem(show.hosts), random.drawItem(show.replicas));
    await sleep(random.drawItem([0, 100, 300, 600, 1200, 2500]));
  }
  await restoreLinks();
  for (const replica of show.replicas) replica.process.resume();
  await show.startReplicas();
  await Promise.all(requests);
  const hasResult = (edit) => edit.results.length > 0;
  await waitUntil("requests get a result", undefined, () => show.editsToClear.every(hasResult));
}

export const STEPS = {
  partitionWithLeader,
  healOnlyMediaLinks,
  replacePartitionedPublisher,
  removePartitionedSubscriber,
  removePartitionedPublisher,
  removeWithoutControlLinks,
  controlOverSeveralHops,
  pauseBeforeOutage,
  cutBeforeOutage,
  cutWithEditBeforeOutage,
  unsubscribeBeforeOutage,
  pauseDuringOutage,
  cutDuringOutage,
  restartWithPendingEdit,
  retryAcrossPausedReplica,
  restoreBackup,
  rollBackDisks,
  rollBackDisksWithoutHosts,
  floodEdits,
  combineFaults,
};
