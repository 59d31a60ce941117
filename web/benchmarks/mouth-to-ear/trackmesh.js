/** @import { ChildProcess } from "node:child_process" */
/** @import { Receiver, Run, System } from "./scenarios.js" */
/** @import { Site } from "./testbed.js" */
import fs from "node:fs";

import { openBrowser } from "./browser.js";
import { SCREEN_SIZE, startScreen } from "./devices.js";
import { ADDRESSES, runCommand, startProcess, waitUntil } from "./testbed.js";

const DIRECTOR_ADDRESS = `${ADDRESSES.server}:7400`;
/** Each site has its own loopback interface. */
const DAEMON_URL = "http://127.0.0.1:7500";
const CURL = ["curl", "--silent", "--show-error", "--fail-with-body", "--noproxy", "*"];

const readToken = (/** @type {string} */ name) => fs.readFileSync(`${name}.token`, "utf8").trim();

/** @type {(route: string, body?: object) => any} */
function callDirector(route, body) {
  const reply = runCommand("server", [
    // This run's own director has a self-signed certificate.
    ...[...CURL, "--insecure", "--oauth2-bearer", readToken("admin")],
    ...(body ? ["--json", JSON.stringify(body)] : []),
    `https://${DIRECTOR_ADDRESS}/v1/sessions${route}`,
  ]);
  return JSON.parse(reply);
}

/** @type {(run: Run) => string[]} */
const listExtraVideos = ({ extraVideoCount = 0 }) =>
  Array.from({ length: extraVideoCount }, (_, index) => `clip${index}`);

/**
 * The camera fills both hosts' screens, and the receiver's has the extra videos along its bottom.
 *
 * @param {Run} run
 */
function listTrackOperations(run) {
  const clips = listExtraVideos(run);
  const videos = run.lacksVideo ? [] : ["camera", ...clips];
  const slots = videos.map((name, index) => ({
    name,
    source: `sender/${name}`,
    region:
      index > 0
        ? { x: (index - 1) / clips.length, y: 0.875, width: 1 / clips.length, height: 0.125 }
        : undefined,
  }));
  const tracks = [
    { track: "sender/voice", kind: "audio", bitrate_bps: 64_000 },
    ...videos.map((name) => ({ track: `sender/${name}`, kind: "video", bitrate_bps: 1_600_000 })),
  ];
  const layout = { background: "#000000", canvas_size: SCREEN_SIZE };
  return [
    ...tracks.flatMap((track) => [
      { op: "add_track", ...track },
      { op: "subscribe", host: "receiver", track: track.track, quality: "source" },
    ]),
    { op: "set_layout", host: "receiver", layout: { ...layout, slots } },
    { op: "set_layout", host: "sender", layout: { ...layout, slots: slots.slice(0, 1) } },
  ];
}

/**
 * Returns the daemons by host. With `usesRelays`, the sender is a private host, so its tracks cross
 * one of two relay nodes.
 *
 * @param {Run} run
 */
async function startSession(run) {
  const { binary, usesRelays = false } = run;
  const director = [binary, "director"];
  const options = ["--group-file=group.toml", "--data-directory=director-data"];
  runCommand("server", [
    ...director,
    "init",
    ...options,
    "--token-file=admin.token",
    `--replica=${DIRECTOR_ADDRESS}`,
  ]);
  startProcess("director", "server", [...director, ...options, `--listen=${DIRECTOR_ADDRESS}`]);
  await waitUntil("the session exists", () => callDirector("", { name: "show" }));
  const hosts = [
    { host: "sender", private: usesRelays },
    { host: "receiver" },
    ...(usesRelays ? ["relay0", "relay1"] : []).map((host) => ({ host, role: "relay" })),
  ];
  const additions = hosts.map((host) => ({ op: "add_host", ...host }));
  callDirector("/show/changes", { operations: [...additions, ...listTrackOperations(run)] });
  /** @type {Record<string, ChildProcess>} */
  const daemons = {};
  for (const [index, { host }] of hosts.entries()) {
    const site = /** @type {Site} */ (host in ADDRESSES ? host : "server");
    const address = `${ADDRESSES[site]}:${7600 + index}`;
    const hostOptions = `host --key-file=${host}.key --api-token-file=${host}.token --listen=${address}
      --advertise=${address} --uplink-limit=${site === "server" ? "1Gbps" : "24Mbps"}
      --api-listen=127.0.0.1:${site === "server" ? 7500 + index : 7500}`;
    daemons[host] = startProcess(`${host}-daemon`, site, [binary, ...hostOptions.split(/\s+/)], {
      TRACKMESH_INVITATION: callDirector("/show/invitations", { host }).invitation,
    });
  }
  for (const site of /** @type {const} */ (["sender", "receiver"])) {
    await waitUntil(`host=${site} has joined`, () =>
      runCommand(site, [...CURL, "--write-out", "ready", `${DAEMON_URL}/readyz`]),
    );
  }
  return daemons;
}

/**
 * @param {{ name: string, site: Site, bus: string }} page
 * @param {number} speaker
 * @param {Run} run
 * @returns {Promise<Receiver>}
 */
async function openReceiver({ name, site, bus }, speaker, run) {
  const isMonitor = bus === "monitor";
  const screen = isMonitor ? undefined : await startScreen(`${name}-screen`, site, run);
  const query = new URLSearchParams({ token: readToken(site), bus, status: String(isMonitor) });
  const browser = await openBrowser(name, site, `${DAEMON_URL}/compositor?${query}`, {
    screen,
    speaker,
  });
  const readConcealedMs = async () => {
    const text = await waitUntil("the status panel lists the voice", async () =>
      (await browser.evaluateScript("document.body.textContent")).match(/(\d+) ms concealed/),
    );
    return Number(text[1]);
  };
  return { name, screen, browser, readConcealedMs: isMonitor ? readConcealedMs : undefined };
}

/** @type {(run: Run) => Promise<System>} */
export async function startTrackmesh(run) {
  const daemons = await startSession(run);
  /** @type {{ name: string, site: Site, bus: string }[]} */
  const pages = [{ name: "monitor", site: "receiver", bus: "monitor" }];
  if (!run.lacksVideo) pages.push({ name: "program", site: "receiver", bus: "program" });
  if (run.hasOwnProgram) pages.push({ name: "own-program", site: "sender", bus: "program" });
  const scripts = ["camera.js", run.rtpFrameMs ? "webrtc.js" : "capture.js"];
  const [sender, receivers] = await Promise.all([
    // Any document of the daemon's origin can load its modules and call its API.
    openBrowser("sender", "sender", `${DAEMON_URL}/compositor/style.css`, { scripts }),
    Promise.all(pages.map((page, speaker) => openReceiver(page, speaker, run))),
  ]);
  const token = readToken("sender");
  for (const name of listExtraVideos(run)) {
    const options = `-nostdin -loglevel warning -re -stream_loop -1 -i ${run.buildDirectory}/clip.mkv -c copy
      -muxdelay 0 -flush_packets 1 -f mpegts ${DAEMON_URL}/v1/ingest?token=${token}&video=${name}`;
    startProcess(name, "sender", ["ffmpeg", ...options.split(/\s+/)]);
  }
  await sender.callFunction(run.rtpFrameMs ? "publishByWhip" : "publishFromPage", token, run);
  return {
    receivers,
    async findForwarder() {
      /** @type {{ routes: { track: string, nodes: { host: string, parent: string }[] }[] }} */
      const { routes } = callDirector("/show/plan");
      const nodes = routes.find(({ track }) => track === "sender/voice")?.nodes;
      return daemons[nodes?.find(({ host }) => host === "receiver")?.parent ?? ""];
    },
  };
}
