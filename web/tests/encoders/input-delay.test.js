// No `clear` airs a picture that was captured under its edit, and encoders return to air.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { test } from "node:test";

import { retryAssertion, waitUntil } from "../support/wait.js";
import { H264_OPTIONS, LOW_DELAY_OPTIONS, runTool } from "./ffmpeg.js";
import { EncoderSession, buildApiUrl } from "./session.js";

const TRACK = "host-00/camera";
const [BEFORE_LUMA, HIDDEN_LUMA, AFTER_LUMA] = [60, 240, 150];
const SOURCE_OPTIONS = `-re -f lavfi -i color=white:s=160x90:r=25 ${H264_OPTIONS} ${LOW_DELAY_OPTIONS}`;

function setInputDelay(session, delayMs) {
  const operation = { op: "set_input_delay", track: TRACK, max_input_delay_ms: delayMs };
  return session.cluster.submitChange([operation]);
}

async function blankAndClear(session) {
  const id = await session.submitEdit("camera", { type: "blank" });
  await waitUntil("the blank applies", () => session.frames.camera.at(-1).edits.length > 0);
  await session.submitEdit("camera", { type: "clear", edit_id: id });
}

function waitForPictures(session) {
  const startIndex = session.frames.camera.length;
  const countPictures = () =>
    session.frames.camera.slice(startIndex).filter(({ payload }) => payload.length > 0).length;
  return waitUntil("pictures arrive", () => countPictures() >= 10);
}

async function findStream(session) {
  return (await session.listConnections()).findLast(({ open }) => open)?.streams[0];
}

test("an encoder with a lookahead airs nothing from under a blank", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const options = `-v error -probesize 32 -analyzeduration 0 -f rawvideo -pix_fmt gray -s 160x90 -r 25
    -i - ${H264_OPTIONS} -rc-lookahead 20 -bf 0 -flush_packets 1 -f mpegts
    ${session.buildIngestUrl("video=camera")}`;
  const encoder = spawn("ffmpeg", options.split(/\s+/), { stdio: ["pipe", "ignore", "ignore"] });
  encoder.stdin.on("error", () => {});
  let [luma, pictureCount] = [BEFORE_LUMA, 0];
  const startMs = performance.now();
  const timer = setInterval(() => {
    for (; pictureCount * 40 < performance.now() - startMs; pictureCount++) {
      encoder.stdin.write(Buffer.alloc(160 * 90, luma));
    }
  }, 10);
  session.addCleanup(() => (clearInterval(timer), encoder.kill("SIGKILL")));
  await waitForPictures(session);
  const id = await session.submitEdit("camera", { type: "blank" });
  luma = HIDDEN_LUMA;
  await session.waitForFrames(["camera"], 25);
  luma = AFTER_LUMA;
  const requestedUs = session.frames.camera.at(-1).timestamp_us;
  const operation = { type: "clear", edit_id: id };
  const clear = await session.cluster.callSessionApi("edits", { track: TRACK, operation });
  assert(clear.target_timestamp_us >= requestedUs + 3_000_000, JSON.stringify(clear));
  await waitForPictures(session);
  const stream = Buffer.concat(session.frames.camera.map(({ payload }) => Buffer.from(payload)));
  const command = "ffmpeg -v fatal -f h264 -i - -s 1x1 -pix_fmt gray -f rawvideo -";
  const lumas = [...runTool(command, stream).stdout];
  assert(Math.abs(lumas.at(-1) - AFTER_LUMA) < 20, `lumas=${lumas}`);
  assert(Math.max(...lumas) < AFTER_LUMA + 20, `lumas=${lumas}`);
});

for (const confirmer of ["crew", "host"]) {
  test(`an encoder whose start was missed is withheld after a clear until the ${confirmer} confirms it`, async (context) => {
    const session = await EncoderSession.startForTest(context);
    await setInputDelay(session, 100);
    const url = session.buildIngestUrl("video=camera");
    await session.startFfmpeg(`${SOURCE_OPTIONS} -output_ts_offset 1000 -f mpegts ${url}`);
    await waitForPictures(session);
    assert.equal((await findStream(session)).is_verified, false);
    await blankAndClear(session);
    await retryAssertion(async () => {
      assert.match(JSON.stringify(await session.cluster.callSessionApi("status")), /confirm_input/);
    });
    assert.equal(session.frames.camera.at(-1).payload.length, 0);
    if (confirmer === "crew") {
      await session.cluster.submitChange([{ op: "confirm_input", track: TRACK }]);
    } else {
      const confirmTrack = (track) =>
        fetch(buildApiUrl(session.publisher, "/v1/input-confirmations"), {
          method: "POST",
          headers: { "content-type": "application/json" },
          body: JSON.stringify({ track }),
        });
      assert.equal((await confirmTrack("screen")).status, 404);
      assert.equal((await confirmTrack("camera")).status, 204);
    }
    await waitForPictures(session);
    assert.equal((await session.listConnections()).length, 1);
  });
}

test("an encoder of an edited track returns to air by itself after the host crashes", async (context) => {
  const session = await EncoderSession.startForTest(context);
  await setInputDelay(session, 100);
  await session.startFfmpeg(`${SOURCE_OPTIONS} -map 0:v -f fifo -fifo_format mpegts
    -attempt_recovery 1 -recover_any_error 1 -recovery_wait_time 1 -drop_pkts_on_overflow 1
    -restart_with_keyframe 1 -format_opts flush_packets=1 ${session.buildIngestUrl("video=camera")}`);
  await waitForPictures(session);
  await blankAndClear(session);
  // From 5 s on, the encoder's time is not that of a start.
  await session.waitForFrames(["camera"], 125);
  await session.restartPublisher("SIGKILL");
  await waitForPictures(session);
  assert.equal((await findStream(session)).is_verified, true);
});
