// The cluster, its session and its background workload.
import { cp, mkdir, readFile, rm, writeFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";

import { Crew, SESSION_PATH } from "./crew.js";
import { createMachine, createRouter, restoreLinks, runCommand, sampleTraffic } from "./network.js";
import { BINARY, HostProcess, NodeProcess, TRACKS } from "./processes.js";
import { Random } from "./random.js";
import { getTime, logAction, record, waitUntil } from "./record.js";

// A slow host cannot send its tracks to all five subscribers, so other hosts must relay them.
const HOSTS = [
  { name: "slow-0", uplinkBps: 2_000_000 },
  { name: "slow-1", uplinkBps: 2_000_000 },
  { name: "fast-0", uplinkBps: 10_000_000 },
  { name: "fast-1", uplinkBps: 10_000_000 },
  { name: "fast-2", uplinkBps: 10_000_000 },
  { name: "private", uplinkBps: 4_000_000, isPrivate: true },
  { name: "relay", uplinkBps: 10_000_000, isRelay: true },
];
const HOST_TOKEN = "0123456789abcdef".repeat(4);
const GROUP_OPTIONS = ["--group-file", "group.toml"];

export const getTrackNames = (host) =>
  host.isRelay ? [] : TRACKS.map(({ name }) => `${host.name}/${name}`);
export const getMachines = (hosts) => hosts.flatMap(({ machines }) => machines);

/** Runs in the current directory, which holds every node's files. */
export class Show {
  hosts = [];
  replicas = [];
  /** Subscriptions, as `HOST<TRACK`, that a step has removed. */
  unsubscribed = new Set();
  #workloads = new Map();
  /** The ended processes that `recover` has seen. */
  #recovered = new Set();

  constructor({ seed, replicaCount, logDirectory }) {
    Object.assign(this, { seed, replicaCount, logDirectory });
  }

  get performers() {
    return this.hosts.filter(({ isRelay }) => !isRelay);
  }

  get publicPerformers() {
    return this.performers.filter(({ isPrivate }) => !isPrivate);
  }

  getHost(name) {
    return this.hosts.find((host) => host.name === name);
  }

  getOtherHosts(...hosts) {
    return this.hosts.filter((host) => !hosts.includes(host));
  }

  async start() {
    await createRouter();
    for (let index = 0; index < this.replicaCount; index++) {
      this.replicas.push({ ...(await createMachine()), name: `replica-${index}` });
    }
    for (const host of HOSTS) {
      // The second machine runs a replacement process.
      const machines = await Promise.all([createMachine(), createMachine()]);
      for (const machine of machines) machine.name = host.name;
      this.hosts.push({ ...host, machines, processes: [] });
    }
    record.replicaAddresses = this.replicas.map(({ address }) => address);
    record.hosts = this.hosts.map((host) => ({ ...host, processes: undefined }));

    await this.#createGroup("init");
    this.crew = new Crew(this.replicas, (await readFile("admin.token", "utf8")).trim());
    await this.startReplicas();
    await this.crew.writeRoute("/v1/sessions", { name: "show" });
    await this.crew.saveChange([
      { op: "add_host", host: "marker" },
      ...this.hosts.flatMap((host) => this.#listHostOperations(host)),
      ...this.listSubscriptions(this.hosts).map(createSubscribeOperation),
    ]);
    for (const host of this.hosts) await this.#inviteHost(host);

    this.#startLoop("traffic", () => sampleTraffic().then(() => sleep(1000)));
    for (const replica of this.replicas) {
      this.#startLoop(replica.name, () => this.crew.readManifest(replica).then(() => sleep(150)));
    }
  }

  async #createGroup(...subcommand) {
    await runCommand(BINARY, [
      ...["director", ...subcommand, ...GROUP_OPTIONS, "--token-file", "admin.token"],
      ...["--data-directory", `data/${this.replicas[0].name}`],
      ...this.replicas.flatMap(({ address }) => ["--replica", `${address}:7400`]),
    ]);
  }

  #listHostOperations(host) {
    const role = host.isRelay ? "relay" : "performer";
    return [
      { op: "add_host", host: host.name, role, private: host.isPrivate === true },
      ...getTrackNames(host).map((track, index) => {
        const { kind, bitrateBps } = TRACKS[index];
        return { op: "add_track", track, kind, bitrate_bps: bitrateBps };
      }),
    ];
  }

  async #inviteHost(host) {
    const { body } = await this.crew.writeRoute(`${SESSION_PATH}/invitations`, { host: host.name });
    await writeFile(`${host.name}.invitation`, body.invitation);
    await this.startHost(host, host.machines[0]);
  }

  /** Starts a process of `host`, with a copy of the key of its previous process. */
  async startHost(host, machine = host.process.machine) {
    const directory = `${host.name}-${host.processes.length}`;
    await mkdir(directory);
    if (host.directory) {
      // A process that is killed early has not created its key.
      await cp(`${host.directory}/key`, `${directory}/key`).catch((error) => {
        if (error.code !== "ENOENT") throw error;
      });
    }
    host.directory = directory;
    await this.#spawnHost(host, machine);
  }

  /** Kills the process of `host` and starts another in its directory, which needs no confirmation. */
  async restartHost(host) {
    await host.process.kill();
    this.#recovered.add(host.process);
    await this.#spawnHost(host, host.process.machine);
  }

  async #spawnHost(host, machine) {
    const { directory } = host;
    await writeFile(`${directory}/token`, HOST_TOKEN, { mode: 0o600 });
    const commandArguments = [
      ...["host", "--invitation-file", `${host.name}.invitation`, "--key-file", `${directory}/key`],
      ...["--listen", `${machine.address}:7600`, "--api-listen", `${machine.address}:7500`],
      ...["--api-token-file", `${directory}/token`, "--uplink-limit", `${host.uplinkBps}bps`],
      ...(host.isRelay ? ["--advertise", `${machine.address}:7600`] : []),
    ];
    const options = { token: HOST_TOKEN, isPublisher: !host.isRelay };
    host.process = new HostProcess(machine, this.logDirectory, commandArguments, options);
    host.processes.push(host.process);
  }

  /** Starts a second process of `host` on its other machine, and leaves the first running. */
  async replaceHost(host) {
    const previous = host.process;
    const machine = host.machines.find((candidate) => candidate !== previous.machine);
    previous.entry.isExitExpected = true;
    await this.startHost(host, machine);
  }

  /** Removes `host` with its tracks, whose edits end with them. */
  async removeHost(host) {
    logAction(`remove ${host.name}`);
    for (const edit of record.edits) {
      if (getTrackNames(host).includes(edit.body.track)) edit.discardTime ??= getTime();
    }
    host.process.entry.isExitExpected = true;
    host.isRemoved = true;
    for (const track of getTrackNames(host)) this.#stopLoop(track);
    return this.crew.saveChange([{ op: "remove_host", host: host.name }]);
  }

  async unsubscribe(host, track) {
    logAction(`unsubscribe ${host.name} from ${track}`);
    this.unsubscribed.add(`${host.name}<${track}`);
    return this.crew.saveChange([{ op: "unsubscribe", host: host.name, track }]);
  }

  startReplica(replica) {
    if (replica.process?.isRunning) return;
    replica.process = new NodeProcess(replica, this.logDirectory, [
      ...["director", ...GROUP_OPTIONS, "--data-directory", `data/${replica.name}`],
      ...["--listen", `${replica.address}:7400`],
    ]);
  }

  async startReplicas() {
    for (const replica of this.replicas) this.startReplica(replica);
    await waitUntil("replicas are ready", undefined, async () => {
      const requests = this.replicas.map((replica) => this.crew.sendToReplica(replica, "/readyz"));
      return (await Promise.all(requests)).every(({ status }) => status === 200);
    });
  }

  async killReplicas() {
    await Promise.all(this.replicas.map((replica) => replica.process.kill()));
  }

  async findLeader() {
    const { body } = await this.crew.readRoute("/v1/status");
    const leader = body.members.find((member) => member.replica_id === body.leader);
    const matches = ({ address }) => leader?.address === `${address}:7400`;
    return this.replicas.find(matches) ?? this.replicas[0];
  }

  async writeBackup() {
    await rm("backup", { force: true });
    await runCommand(BINARY, ["director", "backup", ...GROUP_OPTIONS, "--backup-file", "backup"]);
  }

  async restoreBackup() {
    await rm("data", { recursive: true });
    await rm("group.toml");
    await this.#createGroup("restore", "--backup-file", "backup");
  }

  /** Returns every `{host, track}` among `hosts` that no step has removed. */
  listSubscriptions(hosts) {
    const performers = hosts.filter(({ isRelay }) => !isRelay);
    return performers
      .flatMap((host) =>
        performers
          .filter((publisher) => publisher !== host)
          .flatMap(getTrackNames)
          .map((track) => ({ host: host.name, track })),
      )
      .filter(({ host, track }) => !this.unsubscribed.has(`${host}<${track}`));
  }

  /** Waits until each subscription among `hosts` has delivered a frame from after this call. */
  waitForDelivery(name, limitMs, hosts) {
    const startUs = getTime() * 1000;
    const listSilent = () =>
      this.listSubscriptions(hosts).filter(
        ({ host, track }) =>
          !(this.getHost(host).process.lastFrames.get(track)?.timestamp_us > startUs),
      );
    const describe = () => listSilent().map(({ host, track }) => `${host}<${track}`);
    return waitUntil(name, limitMs, () => listSilent().length === 0, describe);
  }

  /** Requires the subscriptions among `hosts` not to freeze while `runFault` runs. */
  async requireDelivery(hosts, runFault, { isLossless = false } = {}) {
    const interval = { start: getTime(), isLossless };
    await runFault();
    const subscriptions = this.listSubscriptions(hosts);
    record.deliveryIntervals.push({ ...interval, end: getTime(), subscriptions });
  }

  /** Ends every fault, and waits until the whole show runs again. */
  async recover() {
    await restoreLinks();
    const processes = this.hosts.flatMap((host) => host.processes);
    for (const node of [...processes, ...this.replicas.map((replica) => replica.process)]) {
      node.resume();
    }
    await this.startReplicas();
    const listObsolete = () =>
      processes.filter((node) => node.isRunning && node.entry.isExitExpected);
    await waitUntil(
      "replaced and removed processes exit",
      undefined,
      () => listObsolete().length === 0,
      () => listObsolete().map(({ label }) => label),
    );
    await Promise.all(listObsolete().map((node) => node.kill()));

    const removedHosts = this.hosts.filter(({ isRemoved }) => isRemoved);
    await this.stopEdits(removedHosts);
    this.unsubscribed.clear();
    const version = await this.crew.saveChange([
      ...removedHosts.flatMap((host) => this.#listHostOperations(host)),
      ...this.listSubscriptions(this.hosts).map(createSubscribeOperation),
    ]);
    for (const host of this.hosts) {
      if (host.isRemoved) await this.#inviteHost(host);
      else if (!host.process.isRunning) await this.startHost(host);
      host.isRemoved = false;
    }
    await this.waitForVersion("hosts catch up after the faults", undefined, this.hosts, version);
    for (const host of this.performers) {
      await this.#confirmStoppedProcesses(host, removedHosts.includes(host));
    }
    await this.waitForDelivery("media resumes after the faults", undefined, this.hosts);
    this.startWorkload();
    let degraded;
    const isPlanComplete = async () => {
      const { body } = await this.crew.readRoute(`${SESSION_PATH}/plan`);
      degraded = { shed: body.shed, staged: body.staged, inactive: body.inactive };
      return Object.values(degraded).flat().length === 0;
    };
    const describe = () => JSON.stringify(degraded);
    await waitUntil("the plan has every subscription", undefined, isPlanComplete, describe);
  }

  /** Does the crew's part for the ended processes of `host` that could not report their exit. */
  async #confirmStoppedProcesses(host, wasRemoved) {
    const ended = host.processes.filter((node) => !node.isRunning && !this.#recovered.has(node));
    for (const node of ended) this.#recovered.add(node);
    if (wasRemoved || ended.some(({ entry }) => entry.exitStatus === "SIGKILL")) {
      await this.crew.writeRoute(`${SESSION_PATH}/stop-confirmations`, { host: host.name });
      // The confirmation takes effect within this time; see docs/api.md.
      await sleep(1000);
    }
  }

  waitForVersion(name, limitMs, hosts, version) {
    const listBehind = () => hosts.filter((host) => host.process.manifestVersion < version);
    const describe = () => listBehind().map((host) => host.process.label);
    return waitUntil(name, limitMs, () => listBehind().length === 0, describe);
  }

  #startLoop(name, runIteration) {
    if (this.#workloads.has(name)) return;
    const loop = { isStopped: false };
    this.#workloads.set(name, loop);
    (async () => {
      while (!loop.isStopped) await runIteration();
      this.#workloads.delete(name);
    })();
  }

  #stopLoop(name) {
    if (this.#workloads.has(name)) this.#workloads.get(name).isStopped = true;
  }

  async #stopLoops(names) {
    for (const name of names) this.#stopLoop(name);
    const listRunning = () => names.filter((name) => this.#workloads.has(name));
    const isDone = () => listRunning().length === 0;
    await waitUntil("requests get a result", undefined, isDone, listRunning);
  }

  /** Starts two writers of changes, and on each track a series of edits that hide it. */
  startWorkload() {
    for (const name of ["writer-0", "writer-1"]) {
      this.#startLoop(name, () => this.crew.saveChange().then(() => sleep(300)));
    }
    for (const host of this.performers) {
      getTrackNames(host).forEach((track, index) => {
        const random = new Random(`${this.seed} ${track} ${record.steps.length}`);
        this.#startLoop(track, async () => {
          const offsetUs = random.drawItem([undefined, -300_000, 20_000, 150_000, 400_000]);
          const operation = { type: TRACKS[index].hidingEdit };
          const edit = this.crew.createEdit(track, operation, { offset_us: offsetUs });
          await this.crew.settleEdit(edit);
          await sleep(Math.max(offsetUs ?? 0, 0) / 1000 + random.drawInteger(50, 200));
          await this.crew.clearEdit(edit);
          await sleep(random.drawInteger(200, 700));
        });
      });
    }
  }

  stopEdits(hosts = this.hosts) {
    return this.#stopLoops(hosts.flatMap(getTrackNames));
  }

  async stopWorkload() {
    await Promise.all([this.stopEdits(), this.#stopLoops(["writer-0", "writer-1"])]);
  }
}

function createSubscribeOperation(subscription) {
  return { op: "subscribe", ...subscription };
}
