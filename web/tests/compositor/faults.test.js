import assert from "node:assert/strict";
import { test } from "node:test";

import { listBrowserProcesses } from "../support/browser.js";
import { buildTestPicture } from "../support/encoder.js";
import { waitUntil } from "../support/wait.js";
import { SOURCES, Show, listColorChanges } from "./show.js";

const TRACK = "host-00/camera";

/** Asserts that the slot was never empty, corrupt or moving backward. */
function assertContinuity(pictures) {
  assert.deepEqual(listColorChanges(pictures), ["red"]);
  const numbers = pictures.map(({ barcode }) => barcode);
  assert.deepEqual(
    numbers,
    [...new Set(numbers)].sort((left, right) => left - right),
  );
}

test("the picture resumes after its relay is killed, without a director", async (context) => {
  const show = await Show.start(context, { hostCount: 5, publishers: ["host-00"] });
  const { cluster } = show;
  for (const { name } of cluster.hosts.slice(1)) await show.showSource(name, TRACK);
  const { host, parent } = await waitUntil("a subscriber has a relay and a backup", async () => {
    const { routes } = await cluster.callSessionApi("plan");
    const [{ nodes }, ...otherRoutes] = routes.filter(({ track }) => track === TRACK);
    const isSettled = otherRoutes.length === 0 && nodes.length === cluster.hosts.length;
    return isSettled && nodes.find((node) => node.backup && node.parent !== "host-00");
  });
  const compositor = await show.openPage(host);
  const frameLog = show.openFrameLog(host, TRACK, compositor);
  await compositor.waitForPicture(() => true);

  process.kill(cluster.directors[0].pid, "SIGKILL");
  process.kill(cluster.getHost(parent).pid, "SIGKILL");
  const keyframeNumber = await frameLog.waitForKeyframeNumber();
  const pictures = await compositor.waitForPicture(({ barcode }) => barcode > keyframeNumber + 60);
  assertContinuity(pictures);
  const frameCount = pictures.at(-1).barcode - pictures[0].barcode + 1;
  context.diagnostic(`${pictures.length} of ${frameCount} frames were shown`);
});

test("a stalled page returns to live without replaying its backlog", async (context) => {
  const show = await Show.start(context, { publishers: ["host-00"] });
  await show.showSource("host-02", TRACK);
  const compositor = await show.openPage("host-02");
  await compositor.waitForPicture(() => true);

  const stallFrameCount = 90;
  const renderers = (await listBrowserProcesses(show.browser)).filter(
    ({ type }) => type === "renderer",
  );
  const frameLog = show.openFrameLog("host-02", TRACK, compositor);
  for (const { id } of renderers) process.kill(id, "SIGSTOP");
  await frameLog.waitForFrames(stallFrameCount).finally(() => {
    for (const { id } of renderers) process.kill(id, "SIGCONT");
  });

  const liveNumber = await frameLog.waitForKeyframeNumber();
  const pictures = await compositor.waitForPicture(({ barcode }) => barcode >= liveNumber);
  assertContinuity(pictures);
  const skippedCount = pictures.at(-1).barcode - pictures[0].barcode + 1 - pictures.length;
  assert(skippedCount > stallFrameCount / 2, `skippedCount=${skippedCount}`);
});

test("the page holds its picture through a restart of the encoder", async (context) => {
  const show = await Show.start(context, { publishers: [] });
  const encoder = await show.startEncoder("host-00");
  await show.showSource("host-02", TRACK);
  const compositor = await show.openPage("host-02");
  await compositor.waitForPicture(() => true);

  await encoder.stop("SIGKILL");
  const picture = buildTestPicture("cyan", 144);
  await show.startEncoder("host-00", {
    ...SOURCES["host-00"],
    picture,
    videoOptions: "-profile:v baseline",
  });
  const pictures = await compositor.waitForPicture(({ color }) => color === "cyan");
  assert.deepEqual(listColorChanges(pictures), ["red", "cyan"]);
});

test("undecodable frames are reported, and a later encoder plays", async (context) => {
  const show = await Show.start(context, { publishers: [] });
  await show.showSource("host-02", TRACK, [{ track: "host-00/voice" }]);
  const compositor = await show.openPage("host-02", { status: true });
  const waitForStatus = (name) => compositor.page.getByRole("row", { name }).waitFor();

  const videoFrame = { keyframe: true, payload: [1, 2, 3] };
  await show.startRawPublisher("camera", videoFrame);
  await show.startRawPublisher("voice", { keyframe: true, payload: [0xff, 0xf1, 0x7c] });
  await waitForStatus(/camera.*the keyframe has no SPS/);
  await waitForStatus(/voice.*sampleRate/);
  videoFrame.payload = [0, 0, 1, 0x67, 0x42, 0, 0x1f, 0xff, 0, 0, 1, 0x65, 0xff, 0xff];
  await waitForStatus(/camera.*decod/i);

  await show.startEncoder("host-00");
  assertContinuity(await compositor.waitForPicture(() => true));
  await waitForStatus(/voice.* ok$/);
});
