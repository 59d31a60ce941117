import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { retryAssertion } from "../support/wait.js";
import { H264_OPTIONS, probeRecording, runTool, startRecording } from "./ffmpeg.js";
import { EncoderSession, buildApiUrl } from "./session.js";

/** By rendition of a 1.5 Mbps track, the side of a slot that selects it, as a share of the canvas. */
const SLOT_SIDES = [1, 1 / 3, 1 / 6];

/** Returns after the encoder's last keyframe. A busy host may drop the first ones as a backlog. */
async function startEncoder(session, options) {
  await session.startFfmpeg(`-filter_complex testsrc2=size=704x396:rate=15,realtime
    ${H264_OPTIONS} ${options} -b:v 600k -g 10000 -sc_threshold 0 -force_key_frames 1,2,3
    -flush_packets 1 -f mpegts ${buildApiUrl(session.publisher, "/v1/ingest?video=camera")}`);
  await session.waitForFrames(["camera"], 50);
}

/** Draws the camera in a slot for `rendition`, and waits for 10 frames from a keyframe of it on. */
async function selectRendition(session, rendition) {
  const region = { x: 0, y: 0, width: SLOT_SIDES[rendition], height: SLOT_SIDES[rendition] };
  const slots = [{ name: "main", source: `${session.publisher.name}/camera`, region }];
  const start = session.frames.camera.length;
  await session.cluster.submitChange([
    { op: "set_layout", host: session.subscriber.name, layout: { slots } },
  ]);
  await retryAssertion(() => {
    const frames = session.frames.camera.slice(start).filter((it) => it.rendition === rendition);
    const index = frames.findIndex((frame) => frame.keyframe);
    assert(index >= 0 && frames.length >= index + 10, `rendition=${rendition} has no picture`);
  });
}

for (const [name, options] of [
  ["without B-frames", "-tune zerolatency"],
  ["with B-frames", "-bf 2 -b_strategy 0 -rc-lookahead 0"],
]) {
  test(`a recording follows the slot's size without a keyframe of an encoder ${name}`, async (context) => {
    const session = await EncoderSession.startForTest(context);
    await startEncoder(session, options);
    await selectRendition(session, 1);
    const recording = await startRecording(session.buildOutputUrl("track=camera"));
    for (const rendition of [2, 0, 1, 0, 2]) await selectRendition(session, rendition);
    const bytes = recording.stop();

    const { packets } = probeRecording(bytes);
    assert(packets.every(({ dts }, index) => index === 0 || dts > packets[index - 1].dts));
    const command = "ffprobe -v error -show_entries frame=width -of default=nw=1:nk=1 -f mpegts -";
    const { stdout, stderr } = runTool(command, bytes);
    assert.equal(stderr.toString(), "");
    const widths = stdout.toString().trim().split("\n");
    const changeCount = widths.filter((it, index) => index > 0 && it !== widths[index - 1]).length;
    assert(changeCount >= 4 && widths.length >= 40, `widths=${widths}`);
  });
}

test("pictures resume after a pause of their publisher without a keyframe of the encoder", async (context) => {
  const session = await EncoderSession.startForTest(context);
  await startEncoder(session, "-tune zerolatency");
  for (const rendition of [1, 0]) {
    await selectRendition(session, rendition);
    process.kill(session.publisher.pid, "SIGSTOP");
    await sleep(3000);
    process.kill(session.publisher.pid, "SIGCONT");
    const [start, resumedAtMs] = [session.frames.camera.length, performance.now()];
    await session.waitForFrames(["camera"], 20);
    const keyframe = session.frames.camera.slice(start).find((frame) => frame.keyframe);
    assert(keyframe, `rendition=${rendition} has no keyframe`);
    context.diagnostic(`first_picture_ms=${Math.round(keyframe.receivedAtMs - resumedAtMs)}`);
  }
});
