import assert from "node:assert/strict";
import { cp, rename, rm, writeFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";

import { listVerdicts } from "./checks/edits.js";
import { listUndecodableGaps } from "./checks/recovery.js";
import { getTimeMs } from "./clock.js";
import { MARKER_TRACK } from "./crew-client.js";
import { pollUntil, sendRequest } from "./http.js";
import { NodeProcess } from "./node-process.js";

/** Exceeds the 2 s of P3, so that the victim's return cannot hide a missing repair. */
export const FAULT_DURATION_MS = 2700;
/** Exceeds the 1 s in which a removed subscription must stop. */
const UNSUBSCRIBE_WAIT_MS = 1100;
/** Exceeds the 3 s in which a subscription starts if every host uses the paused follower. */
const FOLLOWER_PAUSE_MS = 3200;
const SECOND_FAILURE_DELAY_MS = 700;
const STALL_PERIOD_MS = 3000;
const FLOOD_DURATION_MS = 2000;
const FLOOD_OPERATION_COUNT = 1000;

async function recordFault(run, properties, injectFault) {
  const fault = { ...properties, startMs: getTimeMs() };
  await injectFault(fault);
  run.record.faults.push({ ...fault, endMs: getTimeMs() });
}

async function startNodes(...nodes) {
  for (const node of nodes) node.startProcess();
  await Promise.all(nodes.map((node) => node.waitUntilReady()));
}

function killNodes(...nodes) {
  return Promise.all(nodes.map((node) => node.stopProcess("SIGKILL")));
}

async function pauseNode(node, durationMs = FAULT_DURATION_MS) {
  node.sendSignal("SIGSTOP");
  await sleep(durationMs);
  node.sendSignal("SIGCONT");
}

function pauseHost(run, host, durationMs) {
  return recordFault(run, { host: host.name, isPause: true }, () => pauseNode(host, durationMs));
}

/** Stops `host` for a third of the time. It has not failed, so its frames remain expected. */
async function stallHost(run, host) {
  const endMs = getTimeMs() + STALL_PERIOD_MS;
  while (getTimeMs() < endMs) {
    const stallMs = 25 + 75 * run.drawNumber();
    host.sendSignal("SIGSTOP");
    await sleep(stallMs);
    host.sendSignal("SIGCONT");
    await sleep(2 * stallMs);
  }
}

async function crashHost(run, host, downtimeMs) {
  await killNodes(host);
  await sleep(downtimeMs);
  run.record.hostStarts.push({ host: host.name, timeMs: getTimeMs() });
  await startNodes(host);
}

/** Returns the host of `candidates` that forwards the highest bitrate for other publishers. */
export function findBusiestRelay(run, candidates = run.hosts) {
  return pollUntil("the plan has a relaying host", async () => {
    const { routes } = await run.crew.getResource("plan");
    const getRelayedBps = ({ name }) =>
      routes
        .filter((route) => !route.track.startsWith(`${name}/`))
        .flatMap((route) => route.nodes.map(({ parent }) => (parent === name) * route.bitrate_bps))
        .reduce((sum, bitrateBps) => sum + bitrateBps, 0);
    const [relay] = candidates.toSorted((a, b) => getRelayedBps(b) - getRelayedBps(a));
    return getRelayedBps(relay) > 0 && relay;
  });
}

function findLeader(run) {
  return pollUntil("exactly one replica is the leader", async () => {
    const replies = await Promise.all(run.directors.map((node) => sendRequest(node, "/v1/status")));
    const leaders = run.directors.filter((_, index) => replies[index].body?.role === "leader");
    return leaders.length === 1 && leaders[0];
  });
}

/** Submits edits to the tracks of `host` for 120 ms, and returns after half of that time. */
export function startEditBurst(run, host) {
  const tracks = run.record.tracks.filter((track) => track.publisher === host.name);
  for (let delayMs = 0; delayMs < 120; delayMs += 8) {
    run.startTask(sleep(delayMs).then(() => run.crew.editAndClear(run.chooseItem(tracks))));
  }
  return sleep(60);
}

/** Submits a change every 2 ms for 60 ms, and returns while several appends are in flight. */
function startChangeBurst(run) {
  for (let delayMs = 0; delayMs < 60; delayMs += 2) {
    run.startTask(sleep(delayMs).then(() => run.crew.submitChange([])));
  }
  return sleep(40);
}

async function killRelay(run) {
  const host = await findBusiestRelay(run);
  await recordFault(run, { host: host.name }, () => crashHost(run, host, FAULT_DURATION_MS));
}

async function pauseRelay(run) {
  const host = await findBusiestRelay(run);
  await startEditBurst(run, host);
  await pauseHost(run, host);
}

/** A process can be killed before the edits in flight to its predecessor are settled. */
async function killPublisher(run) {
  const host = run.chooseItem(run.hosts);
  for (let count = 0; count < 3; count += 1) {
    await startEditBurst(run, host);
    await recordFault(run, { host: host.name }, () => crashHost(run, host, 0));
    await sleep(400 * run.drawNumber());
  }
}

async function killLeader(run) {
  const leader = await findLeader(run);
  await startChangeBurst(run);
  await recordFault(run, { isLeaderFailure: true }, async () => {
    await killNodes(leader);
    await sleep(1000);
    await startNodes(leader);
  });
}

async function pauseLeader(run) {
  const leader = await findLeader(run);
  run.startTask(stallHost(run, await findBusiestRelay(run)));
  await startChangeBurst(run);
  await recordFault(run, { isLeaderFailure: true }, () =>
    pauseNode(leader).then(() => leader.waitUntilReady()),
  );
}

async function listConnectedHosts(run, director) {
  const results = await Promise.all(run.hosts.map((host) => host.hasConnection(director)));
  return run.record.hosts.filter((_, index) => results[index]);
}

/** Subscribes to a track of every publisher while the follower with the most hosts is paused. */
async function pauseFollower(run) {
  const { hosts } = run.record;
  const buildOperations = (op) =>
    hosts.map((publisher, index) => ({
      op,
      host: hosts.at(index - 1),
      track: `${publisher}/voice`,
    }));
  await run.crew.submitChange(buildOperations("unsubscribe"));
  await sleep(UNSUBSCRIBE_WAIT_MS);
  const leader = await findLeader(run);
  const followers = run.directors.filter((node) => node !== leader);
  const hostLists = await Promise.all(followers.map((node) => listConnectedHosts(run, node)));
  const [connectedHosts] = hostLists.toSorted((a, b) => b.length - a.length);
  await recordFault(run, { connectedHosts }, () =>
    Promise.all([
      pauseNode(followers[hostLists.indexOf(connectedHosts)], FOLLOWER_PAUSE_MS),
      run.crew.submitChange(buildOperations("subscribe"), undefined, leader),
    ]),
  );
}

function runWithoutDirectors(run, injectHostFaults) {
  return recordFault(run, {}, async (fault) => {
    await killNodes(...run.directors);
    await sleep(300);
    await injectHostFaults();
    fault.restartedMs = getTimeMs();
    await startNodes(...run.directors);
  });
}

async function killAllDirectors(run) {
  const host = await findBusiestRelay(run);
  await runWithoutDirectors(run, () => pauseHost(run, host));
}

/** Returns the parent and the backup of a subscriber, on a track that neither publishes. */
function findRelayAndBackup(run) {
  return pollUntil("a subscriber's parent and backup are both relaying hosts", async () => {
    const { routes } = await run.crew.getResource("plan");
    const pairs = routes
      .toSorted((a, b) => b.bitrate_bps - a.bitrate_bps)
      .flatMap(({ nodes }) =>
        nodes
          .map(({ parent, backup }) => [parent, backup])
          .filter((pair) => pair.every((name) => name && name !== nodes[0].host)),
      );
    return pairs[0]?.map((name) => run.hosts.find((host) => host.name === name));
  });
}

/** Without directors, an orphan whose backup fails too must find a third supplier by itself. */
async function pauseRelayAndBackup(run) {
  const [relay, backup] = await findRelayAndBackup(run);
  await runWithoutDirectors(run, () =>
    Promise.all([
      pauseHost(run, relay, SECOND_FAILURE_DELAY_MS + FAULT_DURATION_MS),
      sleep(SECOND_FAILURE_DELAY_MS).then(() => pauseHost(run, backup)),
    ]),
  );
}

/**
 * Saves changes on the smallest majority, kills it, and restarts one of its followers without those
 * changes. That follower and the other replicas are then a majority in which no disk has them.
 */
async function loseDisk(run, isRollback) {
  const leader = await findLeader(run);
  const [victim, ...followers] = run.shuffleItems(run.directors.filter((node) => node !== leader));
  const minority = followers.splice(0, (run.directors.length - 1) / 2);
  const copyDirectory = `${victim.data_directory}.copy`;
  await recordFault(run, {}, async () => {
    if (isRollback) {
      victim.sendSignal("SIGSTOP");
      await cp(victim.data_directory, copyDirectory, { recursive: true });
      victim.sendSignal("SIGCONT");
    }
    for (const node of minority) node.sendSignal("SIGSTOP");
    // The leader has given up its append to the paused replicas before these changes.
    await sleep(700);
    const changes = Array.from({ length: 10 }, () => run.crew.submitChange([]));
    run.startTask(Promise.all(changes));
    await Promise.any(changes);
    const { body: leaderStatus } = await sendRequest(leader, "/v1/status");
    await killNodes(leader, victim, ...followers);
    await rm(victim.data_directory, { recursive: true });
    if (isRollback) await rename(copyDirectory, victim.data_directory);
    await recordFault(run, { hasNoQuorum: true }, async (fault) => {
      victim.startProcess();
      for (const node of minority) node.sendSignal("SIGCONT");
      await sleep(FAULT_DURATION_MS);
      const { body } = await sendRequest(minority[0], "/v1/status");
      fault.missingEntryCount = leaderStatus.applied_index - body.last_log_index;
    });
    await startNodes(leader, ...followers);
    await victim.waitUntilReady();
  });
}

const rollBackDisk = (run) => loseDisk(run, true);
const eraseDisk = (run) => loseDisk(run, false);

async function restartAllNodes(run) {
  for (const director of run.shuffleItems(run.directors)) {
    await recordFault(run, {}, async () => {
      await director.stopProcess("SIGTERM");
      await startNodes(director);
    });
  }
  for (const host of run.shuffleItems(run.hosts)) {
    await recordFault(run, { host: host.name }, async () => {
      await host.stopProcess("SIGTERM");
      await crashHost(run, host, 0);
    });
    await sleep(1000);
  }
}

/** Publishes video at twice the uplink limit, so that only the host's pacer enforces P6. */
async function saturateUplink(run) {
  const track = run.record.tracks.find(({ kind }) => kind === "video");
  const client = run.hostClients.get(track.publisher);
  await recordFault(run, { host: track.publisher }, async () => {
    client.bitrateFactor = (2 * run.record.uplinkLimitBps) / track.bitrateBps;
    await sleep(FAULT_DURATION_MS);
    client.bitrateFactor = 1;
  });
}

/** Submits large changes to another session through every replica, without a pause. */
async function floodOtherSession(run) {
  await run.crew.retryRequest("/v1/sessions", { body: { name: "flood" }, key: "flood" });
  const operations = Array.from({ length: FLOOD_OPERATION_COUNT }, (_, index) => ({
    op: index % 2 === 0 ? "add_host" : "remove_host",
    host: "guest",
  }));
  const endMs = getTimeMs() + FLOOD_DURATION_MS;
  const floodReplica = async (node) => {
    while (getTimeMs() < endMs) {
      const response = await sendRequest(node, "/v1/sessions/flood/changes", {
        body: { operations },
      });
      run.record.floodResponses.push({ ...response, operationCount: operations.length });
    }
  };
  await Promise.all(run.directors.map(floodReplica));
}

async function sendRefusedRequests(run) {
  run.startTask(floodOtherSession(run));
  await useInvalidCredentials(run);
}

async function useInvalidCredentials(run) {
  const { refusals } = run.record;
  const body = { name: "revoked", role: "administrator" };
  const { token } = (await run.crew.retryRequest("/v1/tokens", { body, key: "create" })).body;
  const recordStatus = async (node, path, expected) => {
    const { status } = await sendRequest({ ...node, token }, path);
    refusals.push({ subject: `token at ${node.name}`, actual: status, expected });
  };
  await Promise.all(run.directors.map((node) => recordStatus(node, "/v1/sessions", 200)));
  await run.crew.retryRequest("/v1/tokens/revoked", { method: "DELETE", key: "revoke" });
  await Promise.all(run.directors.map((node) => recordStatus(node, "/v1/sessions", 401)));
  await recordStatus(run.hosts[0], "/v1/manifest", 401);

  const host = new NodeProcess(run.hosts[0]);
  host.setOption("--key-file", `${host.getOption("--key-file")}.other`);
  for (const option of ["--listen", "--api-listen"]) host.setOption(option, "127.0.0.1:0");
  host.startProcess();
  const actual = await host.waitForExit().finally(() => host.killChild());
  refusals.push({ subject: "used invitation with another key", actual, expected: 1 });
}

async function removeRelay(run) {
  const candidates = run.hosts.filter(({ name }) => !MARKER_TRACK.startsWith(`${name}/`));
  const host = await findBusiestRelay(run, candidates);
  const recordExit = async (subject) =>
    run.record.refusals.push({ subject, actual: await host.waitForExit(), expected: 1 });
  const fault = { host: host.name, startMs: getTimeMs(), endMs: Number.MAX_SAFE_INTEGER };
  const response = await run.crew.submitChange([{ op: "remove_host", host: host.name }]);
  assert.equal(response.status, 200);
  run.record.faults.push({ ...fault, removedMs: response.endMs });
  await recordExit("removed host");
  host.startProcess();
  await recordExit("restart of the removed host");
  await sleep(1000);
}

/** Adds the removed host again, with its tracks and constant subscriptions. */
async function readmitHost(run) {
  const fault = run.record.faults.find(({ removedMs }) => removedMs);
  const host = run.hosts.find(({ name }) => name === fault.host);
  const operations = run.record.changes[0].request.operations.filter(
    (operation) => operation.host === host.name || operation.track.startsWith(`${host.name}/`),
  );
  fault.readmittedMs = getTimeMs();
  await run.crew.submitChange([{ op: "add_host", host: host.name }, ...operations]);
  await writeFile(host.getOption("--invitation-file"), await run.crew.createInvitation(host.name));
  await startNodes(host);
  fault.endMs = getTimeMs();
}

/** These need hosts on several replicas, and a director fault can move them all to one. */
export const INITIAL_STEPS = [pauseFollower];

/** Steps that can run in any order and any number of times. */
export const REPEATABLE_STEPS = [
  killRelay,
  killLeader,
  pauseRelay,
  pauseLeader,
  killPublisher,
  rollBackDisk,
  killAllDirectors,
  eraseDisk,
  restartAllNodes,
  pauseRelayAndBackup,
];

/** Whether a fault has these effects depends on timing, so its step is repeated until it has. */
export const REQUIRED_EFFECTS = [
  [pauseRelay, (record) => !listUndecodableGaps(record).next().done],
  [eraseDisk, ({ faults }) => faults.some(({ missingEntryCount }) => missingEntryCount > 0)],
  [
    killPublisher,
    (record) =>
      listVerdicts(record).some(({ verdict, reason }) => (reason ?? verdict) === "indeterminate"),
  ],
];

export const FINAL_STEPS = [sendRefusedRequests, removeRelay, readmitHost, saturateUplink];

/** The argument of `setConditions` during each step, by its name. */
export const STEP_CONDITIONS = {
  killRelay: { loss: 0.01 },
  killAllDirectors: { loss: 0.01 },
  killPublisher: { loss: 0.01 },
  rollBackDisk: { loss: 0.02, hasLargeKeyframes: true },
  eraseDisk: { loss: 0.02, hasLargeKeyframes: true },
};
