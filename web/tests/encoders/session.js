import { execFileSync } from "node:child_process";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";

import WebSocket from "ws";

import { decodeFrameMessage } from "../../compositor/frame-message.js";
import { Cluster } from "../support/cluster.js";
import { startProcess } from "../support/process.js";
import { retryAssertion, waitUntil } from "../support/wait.js";
import { FILTER_THREAD_OPTIONS } from "./ffmpeg.js";

export const TRACK_KINDS = { camera: "video", screen: "video", voice: "audio", music: "audio" };
export const BITRATES_BPS = { video: 1_500_000, audio: 160_000 };

/** The queries of an encoder that sends one stream of each kind, and of one that sends two. */
export const FIRST_TRACKS_QUERY = "video=camera&audio=voice";
export const ALL_TRACKS_QUERY = "video=camera&video=screen&audio=voice&audio=music";

export function buildApiUrl(host, resource) {
  const url = new URL(resource, host.api_url);
  url.searchParams.append("token", host.token);
  return url.href;
}

function isRunning(pid) {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}

/** A cluster in which `subscriber` receives the four tracks of `publisher`. */
export class EncoderSession {
  /** The delivered frames, by track name without the host prefix. */
  frames = { camera: [], screen: [], voice: [], music: [] };
  #cleanups = [];

  static async start() {
    const session = new EncoderSession();
    const cluster = (session.cluster = await Cluster.start({ hostCount: 2 }));
    [session.publisher, session.subscriber] = cluster.hosts;
    await cluster.submitChange(
      Object.entries(TRACK_KINDS).flatMap(([name, kind]) => {
        const track = `${session.publisher.name}/${name}`;
        return [
          { op: "add_track", track, kind, bitrate_bps: BITRATES_BPS[kind] },
          { op: "subscribe", host: session.subscriber.name, track },
        ];
      }),
    );
    const socket = new WebSocket(buildApiUrl(session.subscriber, "/v1/frames"));
    socket.binaryType = "arraybuffer";
    socket.on("message", (message) => {
      const frame = { ...decodeFrameMessage(message), receivedAtMs: performance.now() };
      session.frames[frame.track.split("/")[1]].push(frame);
    });
    session.addCleanup(() => socket.terminate());
    await waitUntil("all tracks have routes", async () => {
      return (await cluster.callSessionApi("plan")).routes.length === 4;
    });
    return session;
  }

  /** Starts a session that stops when the test of `context` ends. */
  static async startForTest(context) {
    const session = await EncoderSession.start();
    context.after(() => session.stop());
    return session;
  }

  addCleanup(cleanup) {
    this.#cleanups.unshift(cleanup);
  }

  async stop() {
    for (const cleanup of this.#cleanups) await cleanup();
    await this.cluster.stop();
  }

  async startProcess(executable, args) {
    const child = await startProcess(executable, args);
    this.addCleanup(() => child.stop("SIGKILL"));
    return child;
  }

  /** `options` is split at whitespace. */
  startFfmpeg(options, executable = "ffmpeg") {
    const allOptions = `-nostdin -y -loglevel error ${FILTER_THREAD_OPTIONS} ${options}`;
    return this.startProcess(executable, allOptions.split(/\s+/));
  }

  /** Ends the publisher with `signal`, and runs `command` until it has joined. */
  async restartPublisher(signal, [executable, ...args] = this.publisher.argv) {
    const { pid } = this.publisher;
    process.kill(pid, signal);
    await waitUntil("the publisher has exited", () => !isRunning(pid));
    const host = await this.startProcess(executable, args);
    Object.assign(this.publisher, { pid: host.pid, getLog: host.getLog });
    await waitUntil("the publisher has joined", () => host.getLog().includes("joined the session"));
    return host;
  }

  /** Restarts the publisher with `--ingest`. Returns its UDP URL, TCP URL and standard input path. */
  async enableIngestListeners(query = FIRST_TRACKS_QUERY) {
    const directory = await mkdtemp(path.join(tmpdir(), "trackmesh-pipe-"));
    this.addCleanup(() => rm(directory, { recursive: true }));
    const pipePath = path.join(directory, "pipe");
    execFileSync("mkfifo", [pipePath]);
    const options = ["udp://:0", "tcp://:0", "pipe:"].map((url) => `--ingest=${url}?${query}`);
    const command = ["sh", "-c", 'exec "$@" <> "$0"', pipePath, ...this.publisher.argv, ...options];
    const host = await this.restartPublisher("SIGTERM", command);
    const [[, udp], [, tcp]] = host.getLog().matchAll(/waiting for MPEG-TS address=(\S+)/g);
    return [`udp://${udp}`, `tcp://${tcp}`, pipePath];
  }

  async listConnections(host = this.publisher) {
    return (await fetch(buildApiUrl(host, "/v1/media"))).json();
  }

  /** Waits until each of `trackNames` has delivered `frameCount` more frames. */
  async waitForFrames(trackNames, frameCount) {
    const targets = trackNames.map((name) => [name, this.frames[name].length + frameCount]);
    await retryAssertion(async () => {
      if (targets.every(([name, count]) => this.frames[name].length >= count)) return;
      throw new Error(
        `too few frames; connections=${JSON.stringify(await this.listConnections())}`,
      );
    });
  }

  /** Applies `operation` from the next frame on, and returns the ID of the edit. */
  async submitEdit(trackName, operation) {
    const track = `${this.publisher.name}/${trackName}`;
    return (await this.cluster.callSessionApi("edits", { track, operation })).id;
  }

  buildIngestUrl(query = FIRST_TRACKS_QUERY) {
    return buildApiUrl(this.publisher, `/v1/ingest?${query}`);
  }

  buildOutputUrl(query = "") {
    return buildApiUrl(this.subscriber, `/v1/output/${this.publisher.name}?${query}`);
  }
}
