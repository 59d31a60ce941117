/** @import { Receiver, Run, System } from "./scenarios.js" */
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { EMPTY_PAGE_URL, openBrowser } from "./browser.js";
import { startScreen } from "./devices.js";
import { ADDRESSES, runCommand, startProcess, waitUntil } from "./testbed.js";

const PORT = 8188;
const CONFIGURATION_FILES = {
  "janus.jcfg": `general: { plugins_folder = "modules/plugins"; transports_folder = "modules/transports"
    loggers_folder = "modules"; events_folder = "modules"; session_timeout = 0 }
    nat: { ice_lite = true }
    media: { min_nack_queue = 500; twcc_period = 100 }`,
  "janus.transport.websockets.jcfg": `general: { ws = true; ws_port = ${PORT} }`,
  "janus.plugin.videoroom.jcfg": `general: {}
    room-1: { audiocodec = "opus"; videocodec = "h264"; h264_profile = "42e01f"; opus_fec = true
    bitrate = 2000000; playoutdelay_ext = true; transport_wide_cc_ext = true }`,
};
/** The tuned receivers take no video, so that lip sync cannot delay them. */
const RECEIVERS = [
  { name: "default", hasVideo: true, usesAudioNack: false, jitterBufferTarget: 0 },
  { name: "nack", hasVideo: false, usesAudioNack: true, jitterBufferTarget: 0 },
  { name: "nack-120ms", hasVideo: false, usesAudioNack: true, jitterBufferTarget: 120 },
];
/** The start of the browsers saturates the CPUs, which would inflate the jitter buffers. */
const BROWSER_SETTLING_MS = 1000;

/** Starts Debian's Janus with only the video room and the WebSocket transport. */
async function startServer() {
  const files = execFileSync("dpkg", ["--listfiles", "janus"], { encoding: "utf8" }).split("\n");
  for (const file of files.filter((it) => /libjanus_(videoroom|websockets)\.so$/.test(it))) {
    const directory = `modules/${path.basename(path.dirname(file))}`;
    fs.mkdirSync(directory, { recursive: true });
    fs.symlinkSync(file, `${directory}/${path.basename(file)}`);
  }
  for (const [name, text] of Object.entries(CONFIGURATION_FILES))
    fs.writeFileSync(name, `${text}\n`);
  const server = startProcess("janus", "server", [
    "janus",
    "--configs-folder=.",
    "--config=janus.jcfg",
  ]);
  await waitUntil("Janus listens", () =>
    runCommand("server", ["ss", "-Hltn"]).includes(`:${PORT}`),
  );
  return server;
}

/** @type {(run: Run) => Promise<System>} */
export async function startJanus(run) {
  const server = await startServer();
  const scripts = ["camera.js", "webrtc.js"];
  /** @type {(options: typeof RECEIVERS[0], speaker: number) => Promise<Receiver>} */
  const openReceiver = async ({ name, hasVideo }, speaker) => {
    const screen =
      hasVideo && !run.lacksVideo ? await startScreen("screen", "receiver", run) : undefined;
    const browser = await openBrowser(name, "receiver", EMPTY_PAGE_URL, {
      screen,
      speaker,
      scripts,
    });
    return {
      name,
      screen,
      browser,
      readConcealedMs: () => browser.callFunction("readConcealedMs"),
    };
  };
  const [sender, receivers] = await Promise.all([
    openBrowser("sender", "sender", EMPTY_PAGE_URL, { scripts }),
    Promise.all(RECEIVERS.map(openReceiver)),
  ]);
  await sleep(BROWSER_SETTLING_MS);
  const url = `ws://${ADDRESSES.server}:${PORT}`;
  await sender.callFunction("publishToJanus", url, run);
  await Promise.all(
    receivers.map(({ browser, screen }, index) =>
      browser.callFunction("subscribeToJanus", url, { ...RECEIVERS[index], hasVideo: !!screen }),
    ),
  );
  return { receivers, findForwarder: async () => server };
}
