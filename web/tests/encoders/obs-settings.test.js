// OBS's recording output passes its bitrate, keyframe interval and encoder settings to libavcodec,
// so ffmpeg stands in for it.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { probeRecording, runTool } from "./ffmpeg.js";

const BITRATE_BPS = 1_500_000;
const FRAME_RATE = 30;

test("the documented OBS settings keep to the bitrate when motion follows a still picture", () => {
  const manual = readFileSync(new URL("../../../docs/encoders.md", import.meta.url), "utf8");
  const [, settings] = manual.match(/Video Encoder, Settings \| `libx264`, `(.*?)`/);
  const options = settings.replaceAll(/(\S+?)=(\S+)/g, "-$1 $2");
  const source = `color=gray:size=320x180:rate=${FRAME_RATE},noise=alls=60:allf=t:enable='gte(t,10)'`;
  const { stdout } = runTool(`ffmpeg -v error -f lavfi -i ${source} -t 12 -pix_fmt yuv420p
    -c:v libx264 -threads 1 -b:v ${BITRATE_BPS} -g ${FRAME_RATE} ${options} -f mpegts -`);
  const lastPackets = probeRecording(stdout).packets.slice(-2 * FRAME_RATE);
  const bitrateBps = lastPackets.reduce((sum, { size }) => sum + size * 8, 0) / 2;
  assert(bitrateBps < 1.25 * BITRATE_BPS, `bitrateBps=${bitrateBps}`);
});

test("the documented Opus options keep a steady tone to its bitrate", () => {
  const manual = readFileSync(new URL("../../../docs/encoders.md", import.meta.url), "utf8");
  const [options] = manual.match(/-c:a libopus .*?-b:a 64k.*?(?= -max_interleave_delta)/);
  const command = `ffmpeg -v error -f lavfi -i sine=r=48000:d=10 ${options} -map 0 -f data -`;
  const bitrateBps = (runTool(command).stdout.length * 8) / 10;
  assert(bitrateBps < 1.02 * 64_000, `bitrateBps=${bitrateBps}`);
});
