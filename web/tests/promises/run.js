import assert from "node:assert/strict";
import { hash } from "node:crypto";
import { once, setMaxListeners } from "node:events";
import { cp, writeFile } from "node:fs/promises";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { serialize } from "node:v8";
import { Worker } from "node:worker_threads";

import { Cluster } from "../support/cluster.js";
import { DEADLINE_MS } from "./checks/common.js";
import { getTimeMs, recordCoreStalls, recordStalls, recordStolenTime } from "./clock.js";
import { CrewClient, MARKER_TRACK } from "./crew-client.js";
import { EXTENDED_STEPS } from "./extended-faults.js";
import {
  FINAL_STEPS,
  INITIAL_STEPS,
  REPEATABLE_STEPS,
  REQUIRED_EFFECTS,
  STEP_CONDITIONS,
} from "./faults.js";
import { HostClient, PAYLOAD_MARKER } from "./host-client.js";
import { pollUntil, sendRequest } from "./http.js";
import { NodeProcess } from "./node-process.js";

/** Limits the repetitions of a step in `REQUIRED_EFFECTS`. */
const MAX_REPETITION_COUNT = 4;
const STEP_INTERVAL_MS = 2500;
/** The uplink limit is this much per peer: less than one copy of a large camera for each. */
const UPLINK_BPS_PER_PEER = 900_000;
const LARGE_CAMERA_BPS = 900_000;
/** Differs from the hosts' first address, over which a link would bypass the proxy. */
const LISTEN_IP = "127.0.0.2";

function buildTracks(host, index) {
  return [
    ["camera", "video", index < 2 ? LARGE_CAMERA_BPS : 120_000, 33],
    ["voice", "audio", 32_000, 20],
    ["music", "audio", 32_000, 40],
  ].map(([name, kind, bitrateBps, frameIntervalMs]) => ({
    name: `${host.name}/${name}`,
    publisher: host.name,
    kind,
    bitrateBps,
    frameIntervalMs,
    hasTimestamps: kind === "video" || index % 2 === 0,
    isToggled: name === "music",
  }));
}

/** One show under faults. `record` holds what its clients sent and received. */
class Run {
  record = {
    changes: [],
    clockReads: [],
    deliveries: [],
    directorFeeds: [],
    directorReads: [],
    edits: [],
    errors: [],
    faults: [],
    finalEdits: [],
    floodResponses: [],
    frames: [],
    history: [],
    hostFeeds: [],
    hostReads: [],
    hostStarts: [],
    impairments: [],
    keyframeRequests: [],
    publishErrors: [],
    refusals: [],
    stalls: [],
    steps: [],
    stolenIntervals: [],
  };
  #controller = new AbortController();
  signal = this.#controller.signal;
  #tasks = [];
  #drawCount = 0;
  #seed;
  #proxy;

  constructor(cluster, seed, uplinkLimitBps) {
    this.#seed = seed;
    setMaxListeners(0, this.signal);
    this.directors = cluster.directors.map(
      (node, index) =>
        new NodeProcess({ ...node, name: `director-${index}`, token: cluster.token }),
    );
    this.hosts = cluster.hosts.map((node) => new NodeProcess(node));
    this.hostClients = new Map(this.hosts.map((host) => [host.name, new HostClient(this, host)]));
    this.crew = new CrewClient(this, cluster.session);
    this.record.hosts = this.hosts.map((host) => host.name);
    this.record.tracks = this.hosts.flatMap(buildTracks);
    this.record.uplinkLimitBps = uplinkLimitBps;
  }

  /** Returns a number in [0, 1) that depends on the seed and the number of earlier draws. */
  drawNumber() {
    return hash("sha256", `${this.#seed} ${this.#drawCount++}`, "buffer").readUInt32BE() / 2 ** 32;
  }

  chooseItem(items) {
    return items[Math.floor(this.drawNumber() * items.length)];
  }

  shuffleItems(items) {
    const ranks = new Map(items.map((item) => [item, this.drawNumber()]));
    return items.toSorted((a, b) => ranks.get(a) - ranks.get(b));
  }

  startTask(promise) {
    this.#tasks.push(promise.catch((error) => this.record.errors.push(error.stack)));
  }

  repeatTask(intervalMs, runTask) {
    const runLoop = async () => {
      while (!this.signal.aborted) {
        await runTask();
        await sleep(intervalMs);
      }
    };
    this.startTask(runLoop());
  }

  async routeHostsThroughProxy() {
    const listenPorts = this.hosts.map((host) => Number(host.getOption("--listen").split(":")[1]));
    const workerData = { listenIp: LISTEN_IP, listenPorts, payloadMarker: PAYLOAD_MARKER };
    this.#proxy = new Worker(new URL("udp-proxy.js", import.meta.url), { workerData });
    const [proxyPorts] = await once(this.#proxy, "message");
    for (const [index, host] of this.hosts.entries()) {
      await host.stopProcess("SIGKILL");
      host.setOption("--listen", `${LISTEN_IP}:${listenPorts[index]}`);
      host.setOption("--advertise", `127.0.0.1:${proxyPorts[index]}`);
    }
    for (const host of this.hosts) host.startProcess();
    for (const host of this.hosts) await host.waitUntilReady();
  }

  /** Replaces the conditions of the encoders and of udp-proxy.js. */
  setConditions(conditions) {
    this.#proxy.postMessage(conditions);
    for (const client of this.hostClients.values()) {
      client.hasLargeKeyframes = conditions.hasLargeKeyframes ?? false;
    }
  }

  /** Returns the counters of each running host's current process. */
  async readCounters() {
    const replies = await Promise.all(this.hosts.map((host) => sendRequest(host, "/v1/status")));
    return replies.map(({ body }) => ({ ...body?.counters, ...body?.transport }));
  }

  async startShow() {
    const { tracks, hosts } = this.record;
    const listSubscriptions = ({ name, publisher }) =>
      hosts.filter((host) => host !== publisher).map((host) => ({ host, track: name }));
    const constant = tracks.filter((track) => !track.isToggled).flatMap(listSubscriptions);
    const response = await this.crew.submitChange([
      ...[...tracks, { name: MARKER_TRACK, kind: "video", bitrateBps: 100_000 }].map((track) => ({
        op: "add_track",
        track: track.name,
        kind: track.kind,
        bitrate_bps: track.bitrateBps,
      })),
      ...constant.map((subscription) => ({ op: "subscribe", ...subscription })),
    ]);
    assert.equal(response.status, 200, JSON.stringify(response.body));
    for (const client of this.hostClients.values()) await client.startClients();
    await pollUntil("every subscription has delivered a frame", () => {
      const keys = this.record.deliveries.map(({ host, track }) => `${host} ${track}`);
      return new Set(keys).size === constant.length;
    });
    this.crew.startClients(tracks.filter((track) => track.isToggled).flatMap(listSubscriptions));
    await sleep(STEP_INTERVAL_MS);
  }

  async playShow(roundCount, isExtended) {
    const steps = [...REPEATABLE_STEPS, ...(isExtended ? EXTENDED_STEPS : [])];
    const rounds = Array.from({ length: roundCount }, () => this.shuffleItems(steps));
    await this.routeHostsThroughProxy();
    await this.startShow();
    for (const runStep of [...INITIAL_STEPS, ...rounds.flat()]) await this.playStep(runStep);
    for (const [runStep, hasHadEffect] of REQUIRED_EFFECTS) {
      for (let count = 0; count < MAX_REPETITION_COUNT && !hasHadEffect(this.record); count += 1) {
        await this.playStep(runStep);
      }
    }
    for (const runStep of FINAL_STEPS) await this.playStep(runStep);
  }

  async playStep(runStep) {
    const startMs = getTimeMs();
    const plan = await this.crew.getResource("plan");
    const conditions = STEP_CONDITIONS[runStep.name] ?? {};
    this.setConditions(conditions);
    await runStep(this);
    await sleep(STEP_INTERVAL_MS - DEADLINE_MS);
    this.setConditions({});
    const [counters] = await Promise.all([this.readCounters(), sleep(DEADLINE_MS)]);
    for (const node of [...this.directors, ...this.hosts]) node.assertNoUnexpectedExit();
    const step = { name: runStep.name, plan, conditions, counters };
    this.record.steps.push({ ...step, startMs, endMs: getTimeMs() });
  }

  async stopClients() {
    this.#controller.abort();
    await Promise.all(this.#tasks);
    this.#proxy.postMessage("report");
    [this.record.traffic] = await once(this.#proxy, "message");
    this.record.stalls.push(...this.record.traffic.stalls);
    await this.#proxy.terminate();
  }

  async writeOutput(outputDirectory) {
    // With 12 hosts, the record as JSON exceeds the maximum length of a string.
    await writeFile(path.join(outputDirectory, "record.v8"), serialize(this.record));
    for (const node of [...this.directors, ...this.hosts]) {
      await cp(node.log_file, path.join(outputDirectory, `${node.name}.log`));
    }
  }
}

/** Plays a show under every fault on a new cluster, and writes its record to `outputDirectory`. */
export async function recordRun({
  seed,
  hostCount,
  directorCount,
  roundCount,
  isExtended,
  outputDirectory,
}) {
  const uplinkLimitBps = UPLINK_BPS_PER_PEER * (hostCount - 1);
  const extraArguments = [`--uplink-limit=${uplinkLimitBps}bps`];
  const cluster = await Cluster.start({ hostCount, directorCount, extraArguments });
  const run = new Run(cluster, seed, uplinkLimitBps);
  const recordError = (error) => run.record.errors.push(error.stack);
  const stallTimers = [recordStalls(run.record.stalls), recordStolenTime(run.record)?.unref()];
  const stopCoreMonitors = recordCoreStalls(run.record.stalls);
  try {
    await run.playShow(roundCount, isExtended).catch(recordError);
    await Promise.all([run.stopClients(), stopCoreMonitors()]);
    await run.crew.readFinalState().catch(recordError);
    for (const timer of stallTimers) clearInterval(timer);
    for (const node of [...run.directors, ...run.hosts]) {
      run.record.errors.push(...(await node.listPanics()));
    }
    await run.writeOutput(outputDirectory);
  } finally {
    await Promise.all([...run.directors, ...run.hosts].map((node) => node.killChild()));
    await cluster.stop();
  }
}
