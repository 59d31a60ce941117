import assert from "node:assert/strict";
import { copyFile, mkdir, readFile, readdir, stat, writeFile } from "node:fs/promises";
import { userInfo } from "node:os";
import path from "node:path";
import { after, before, test } from "node:test";

import WebSocket from "ws";

import { decodeFrameMessage } from "../../compositor/frame-message.js";
import { FILTER_THREAD_OPTIONS, H264_OPTIONS, runTool } from "../encoders/ffmpeg.js";
import { buildApiUrl } from "../encoders/session.js";
import { Cluster } from "../support/cluster.js";
import { startProcess } from "../support/process.js";
import { retryAssertion, waitUntil } from "../support/wait.js";
import { WINDOWS_BINARY, WinePrefix } from "./wine.js";

const PROGRAM = "C:\\配信 tools\\trackmesh.exe";
/** Under Wine, a UDP socket must also accept IPv6. */
const HOST_OPTIONS = ["--uplink-limit=25Mbps", "--listen=[::]:0", "--api-listen=127.0.0.1:0"];

/** Small enough for a program that is not optimized. No width is a halving of another. */
const RENDITIONS = [
  { name: "medium", bitrate_bps: 200_000, size: { width: 120, height: 72 } },
  { name: "small", bitrate_bps: 100_000, size: { width: 80, height: 48 } },
];

const wine = new WinePrefix();
let cluster;

before(async () => {
  await wine.start();
  await mkdir(path.join(wine.driveDirectory, "配信 tools"));
  await copyFile(WINDOWS_BINARY, path.join(wine.driveDirectory, "配信 tools/trackmesh.exe"));
  const browser = 'cmd /c echo "%1" >> C:\\browser.log';
  await wine.runProgram("reg", "add", "HKCR\\http\\shell\\open\\command", "/f", "/d", browser);
  cluster = await Cluster.start({ hostCount: 2 });
});

after(() => Promise.all([wine.stop(), cluster?.stop()]));

async function readOpenedUrls() {
  const log = await readFile(path.join(wine.driveDirectory, "browser.log"), "utf8").catch(() => "");
  return [...log.matchAll(/http:\S+#token=\w{64}/g)].map(([url]) => new URL(url));
}

/** Runs `action`, and returns the API of the page that it opens. */
async function captureOpenedPage(action) {
  const index = (await readOpenedUrls()).length;
  await action();
  const url = await waitUntil("a page is open", async () => (await readOpenedUrls())[index]);
  return { api_url: url.origin, token: new URLSearchParams(url.hash.slice(1)).get("token") };
}

async function inviteHost(host, role) {
  await cluster.submitChange([{ op: "add_host", host, role }]);
  const { invitation } = await cluster.callSessionApi("invitations", { host });
  await writeFile(path.join(wine.driveDirectory, `${host} 1.trackmesh`), `${invitation}\r\n`);
  return `C:\\${host} 1.trackmesh`;
}

/** Opens `invitationFile`, as when it is dragged onto the program, and waits for the join. */
async function startHost(context, invitationFile) {
  let child;
  const api = await captureOpenedPage(async () => {
    child = await wine.startProgram(PROGRAM, invitationFile, ...HOST_OPTIONS);
    context.after(() => child.stop("SIGKILL").then(() => console.error(child.getLog())));
  });
  await waitUntil("the host is ready", async () => (await fetch(`${api.api_url}/readyz`)).ok);
  return { ...api, ...child };
}

/** Publishes a flat color as `track` of `publisher`, and returns the frames at `subscriber`. */
async function streamVideo(context, { publisher, track, subscriber }) {
  await cluster.submitChange([
    { op: "add_track", track, kind: "video", bitrate_bps: 500_000, renditions: RENDITIONS },
    { op: "subscribe", host: subscriber.name, track },
  ]);
  const { version } = await cluster.callSessionApi("manifest");
  await waitUntil("both hosts have the track", async () => {
    const replies = [publisher, subscriber].map((it) => fetch(buildApiUrl(it, "/v1/manifest")));
    const manifests = await Promise.all(replies.map(async (reply) => (await reply).json()));
    return manifests.every((manifest) => manifest.version >= version);
  });
  const frames = [];
  const socket = new WebSocket(buildApiUrl(subscriber, `/v1/frames?track=${track}`));
  socket.binaryType = "arraybuffer";
  socket.on("message", (message) => frames.push(decodeFrameMessage(message)));
  const options = `-nostdin -loglevel error ${FILTER_THREAD_OPTIONS}
    -filter_complex color=0x40c080:size=200x120:rate=10,realtime ${H264_OPTIONS} -tune zerolatency
    -flush_packets 1 -f mpegts ${buildApiUrl(publisher, "/v1/ingest?video=camera")}`;
  const encoder = await startProcess("ffmpeg", options.split(/\s+/));
  context.after(() => (socket.terminate(), encoder.stop("SIGKILL")));
  return frames;
}

/** Waits for a keyframe of `rendition` and its next 4 frames, and checks their color and width. */
async function checkPictures(frames, rendition, expectedWidth) {
  const sequence = await waitUntil(`rendition=${rendition} has 5 frames in a row`, () =>
    frames
      .map((_, index) => frames.slice(index, index + 5))
      .filter((run) => run.length === 5 && run[0].keyframe)
      .find((run) => run.every((it, index) => it.rendition === rendition && !(index && it.gap))),
  );
  const stream = Buffer.concat(sequence.map((frame) => frame.payload));
  const command = "ffmpeg -v error -xerror -f h264 -i - -vf scale=1:1 -pix_fmt rgb24 -f rawvideo -";
  const colors = [...runTool(command, stream).stdout];
  assert.equal(colors.length, 15);
  assert(
    colors.every((value, index) => Math.abs(value - [0x40, 0xc0, 0x80][index % 3]) <= 8),
    `colors=${colors}`,
  );
  const probe = "ffprobe -v error -show_entries stream=width -of csv=p=0 -f h264 -";
  const width = Number(runTool(probe, stream).stdout);
  // A stage with too little CPU time halves its pictures, at most twice.
  assert([1, 2, 4].includes(expectedWidth / width), `rendition=${rendition} width=${width}`);
}

test("a Windows publisher makes the renditions that a Linux host needs", async (context) => {
  const publisher = await startHost(context, await inviteHost("aoi", "performer"));
  const [track, subscriber] = ["aoi/camera", cluster.hosts[1]];
  const frames = await streamVideo(context, { publisher, track, subscriber });
  for (const [rendition, side, expectedWidth] of [
    [0, 1, 200],
    [1, 1 / 20, 120],
    [2, 1 / 40, 80],
  ]) {
    const slots = [{ name: "a", source: track, region: { x: 0, y: 0, width: side, height: side } }];
    await cluster.submitChange([{ op: "set_layout", host: subscriber.name, layout: { slots } }]);
    await checkPictures(frames, rendition, expectedWidth);
  }
});

test("a Windows relay node is the only path between two Linux hosts", async (context) => {
  await startHost(context, await inviteHost("relay", "relay"));
  const [publisher, subscriber] = cluster.hosts;
  await cluster.submitChange([{ op: "update_host", host: publisher.name, private: true }]);
  const track = `${publisher.name}/camera`;
  await checkPictures(await streamVideo(context, { publisher, track, subscriber }), 0, 200);
  await retryAssertion(async () => {
    const { links } = await (await fetch(buildApiUrl(publisher, "/v1/status"))).json();
    assert.deepEqual(
      links.map((link) => link.peer),
      ["relay"],
    );
  });
});

test("a double click opens the page of a running host, whose private key outlasts it", async (context) => {
  const invitationFile = await inviteHost("葵", "performer");
  const first = await startHost(context, invitationFile);
  await wine.runProgram(PROGRAM, "register");
  // Windows merges these keys by itself, and Wine does not.
  await wine.runProgram("reg", "copy", "HKCU\\Software\\Classes", "HKCR", "/s", "/f");
  const page = await captureOpenedPage(() => wine.runProgram("start", "/wait", invitationFile));
  assert.equal(page.token, first.token);
  assert(!first.hasExited());
  await first.stop("SIGINT");
  await startHost(context, invitationFile);

  const directory = path.join(
    wine.driveDirectory,
    "users",
    userInfo().username,
    "AppData/Local/trackmesh",
  );
  const secretFiles = (await readdir(directory)).filter((name) => /\.(key|token)$/.test(name));
  assert(secretFiles.length >= 2, `secretFiles=${secretFiles}`);
  // Wine maps an access control list to a mode, and the user's entry also to the group's bits.
  for (const name of secretFiles)
    assert.equal((await stat(path.join(directory, name))).mode & 0o7, 0);
});
