// The product's processes, and the encoder and player that each host process has.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { openSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import WebSocket from "ws";

import { getTime, logAction, record } from "./record.js";

export const BINARY = path.resolve(
  process.env.TRACKMESH_BINARY ?? path.join(import.meta.dirname, "../../../target/debug/trackmesh"),
);
export const TRACKS = [
  { name: "camera", kind: "video", bitrateBps: 400_000, hidingEdit: "blank" },
  { name: "voice", kind: "audio", bitrateBps: 32_000, hidingEdit: "mute" },
];
const FRAME_INTERVAL_MS = 50;

/** Resolves to `{status, body}`; `status` is 0 after a timeout or a connection error. */
export function sendRequest(url, token, { method = "GET", body, key, timeoutMs = 1000 } = {}) {
  const headers = { authorization: `Bearer ${token}`, ...(key && { "idempotency-key": key }) };
  // The replicas' certificate is self-signed, and they are inside this test's namespaces.
  const options = { method, headers, rejectUnauthorized: false };
  return new Promise((resolve) => {
    const request = (url.startsWith("https") ? https : http).request(url, options, (response) => {
      const chunks = [];
      response.on("data", (chunk) => chunks.push(chunk));
      response.on("error", () => resolve({ status: 0 }));
      response.on("end", () => {
        const isJson = response.headers["content-type"]?.includes("json");
        const text = Buffer.concat(chunks).toString();
        resolve({ status: response.statusCode, body: isJson ? JSON.parse(text) : text });
      });
    });
    const timer = setTimeout(() => request.destroy(new Error("timeout")), timeoutMs);
    request.on("close", () => clearTimeout(timer));
    request.on("error", () => resolve({ status: 0 }));
    request.end(body && JSON.stringify(body));
  });
}

export class NodeProcess {
  #child;

  constructor(machine, logDirectory, commandArguments) {
    this.machine = machine;
    /** This process's entry in the record. */
    this.entry = { index: record.processes.length, name: machine.name, start: getTime() };
    this.entry.pauses = [];
    record.processes.push(this.entry);
    this.label = `${machine.name}#${this.entry.index}`;
    const logFile = openSync(path.join(logDirectory, `${this.label}.log`), "w");
    this.#child = spawn("nsenter", [`-t${machine.pid}`, "--net", BINARY, ...commandArguments], {
      stdio: ["ignore", logFile, logFile],
    });
    this.pid = this.#child.pid;
    this.exited = once(this.#child, "exit").then(([code, signal]) => {
      Object.assign(this.entry, { end: getTime(), exitStatus: code ?? signal });
      logAction(`${this.label} exited with ${code ?? signal}`);
    });
    logAction(`start ${this.label} at ${machine.address}`);
  }

  get isRunning() {
    return this.entry.end === undefined;
  }

  get isPaused() {
    return this.entry.pauses.at(-1)?.end === Infinity;
  }

  pause() {
    if (!this.isRunning || this.isPaused) return;
    this.entry.pauses.push({ start: getTime(), end: Infinity });
    this.#child.kill("SIGSTOP");
    logAction(`pause ${this.label}`);
  }

  resume() {
    if (!this.isPaused) return;
    this.#child.kill("SIGCONT");
    this.entry.pauses.at(-1).end = getTime();
    logAction(`resume ${this.label}`);
  }

  async kill() {
    this.entry.isExitExpected = true;
    this.#child.kill("SIGKILL");
    await this.exited;
  }
}

/** Returns a payload that repeats `track`, the publishing process and the frame's send time. */
function createPayload(track, processIndex, sendTime, size) {
  return Buffer.alloc(size, `${track} ${processIndex} ${sendTime};`);
}

export class HostProcess extends NodeProcess {
  /** By track, the last delivered frame. */
  lastFrames = new Map();
  manifestVersion = 0;

  constructor(machine, logDirectory, commandArguments, { token, isPublisher }) {
    super(machine, logDirectory, commandArguments);
    this.token = token;
    this.#readFrames();
    this.#readManifests();
    if (isPublisher) for (const track of TRACKS) this.#publishFrames(track);
  }

  async #keepConnected(route, handleSocket) {
    while (this.isRunning) {
      const socket = new WebSocket(`ws://${this.machine.address}:7500${route}`, {
        headers: { authorization: `Bearer ${this.token}` },
      });
      // The API is unreachable while the process starts and after it exits.
      socket.on("error", () => {});
      handleSocket(socket);
      await new Promise((resolve) => socket.on("close", resolve));
      await sleep(50);
    }
  }

  #publishFrames({ name, kind, bitrateBps }) {
    const size = Math.floor((bitrateBps * FRAME_INTERVAL_MS * 0.95) / 8000);
    const track = `${this.machine.name}/${name}`;
    this.#keepConnected(`/v1/publish/${name}?format=opaque`, (socket) => {
      const timer = setInterval(() => {
        if (socket.readyState !== WebSocket.OPEN) return;
        const sendTime = Math.floor(getTime());
        // The host assigns the timestamps of audio. Those of video allow for its clock's error.
        const timestamp = kind === "video" ? { timestamp_us: (sendTime - 5) * 1000 } : {};
        const metadata = Buffer.from(JSON.stringify({ keyframe: true, ...timestamp }));
        const header = Buffer.alloc(4);
        header.writeUInt32BE(metadata.length);
        const payload = createPayload(track, this.entry.index, sendTime, size);
        socket.send(Buffer.concat([header, metadata, payload]));
      }, FRAME_INTERVAL_MS);
      socket.on("close", () => clearInterval(timer));
    });
  }

  #readFrames() {
    this.#keepConnected("/v1/frames", (socket) =>
      socket.on("message", (message, isBinary) => {
        if (!isBinary) return;
        const payloadOffset = 4 + message.readUInt32BE();
        const metadata = JSON.parse(message.subarray(4, payloadOffset));
        const payload = message.subarray(payloadOffset);
        // Spread syntax takes more memory here, and its collection stalls the client.
        const frame = Object.assign(metadata, {
          edits: metadata.edits.map(({ id }) => id),
          time: getTime(),
          host: this.machine.name,
          processIndex: this.entry.index,
          payloadSize: payload.length,
        });
        if (payload.length > 0) {
          const [, source, sendTime] = payload.toString("latin1", 0, 64).split(/[ ;]/);
          const expected = createPayload(frame.track, source, sendTime, payload.length);
          frame.isCorrupt = !payload.equals(expected);
          frame.sourceIndex = Number(source);
          frame.sendTime = Number(sendTime);
        }
        record.frames.push(frame);
        this.lastFrames.set(frame.track, frame);
      }),
    );
  }

  async #readManifests() {
    while (this.isRunning) {
      const start = getTime();
      const url = `http://${this.machine.address}:7500/v1/manifest`;
      const { status, body } = await sendRequest(url, this.token);
      if (status === 200) {
        this.manifestVersion = body.version;
        const reader = { host: this.machine.name, processIndex: this.entry.index };
        record.manifestReads.push({ ...reader, start, end: getTime(), ...summarizeManifest(body) });
      }
      await sleep(150);
    }
  }
}

/** The `marker` is the label that the latest change of the workload has set. */
export function summarizeManifest({ version, hosts, tracks, subscriptions }) {
  const marker = hosts.flatMap(({ layout }) => layout.slots)[0]?.label;
  const subscriptionNames = subscriptions.map(({ host, track }) => `${host}<${track}`).sort();
  const names = [...hosts.map(({ host }) => host), ...tracks.map(({ track }) => track)].sort();
  return { version, marker, content: [marker, ...names, ...subscriptionNames].join(" ") };
}
