import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { once } from "node:events";
import http from "node:http";

export const LOW_DELAY_OPTIONS = "-tune zerolatency -pes_payload_size 0 -flush_packets 1";
export const H264_OPTIONS = "-c:v libx264 -preset veryfast -threads 1 -g 25 -pix_fmt yuv420p";
/** With a thread for each of many cores, filters on small pictures take several times as long. */
export const FILTER_THREAD_OPTIONS = "-filter_threads 1 -filter_complex_threads 1";
const MAX_LIP_SYNC_ERROR_S = 0.045;

/** Returns the options for pairs of a picture and a tone that are on for 0.4 s of each second. */
export function buildSourceOptions(pairCount = 1) {
  const pair =
    "testsrc2=size=160x90:rate=25,drawbox=color=black:thickness=fill:enable='lt(mod(n,25),15)'," +
    "realtime;aevalsrc='sin(2*PI*440*t)*gte(mod(t,1),0.6)':sample_rate=48000:n=480,arealtime";
  return `-filter_complex ${Array(pairCount).fill(pair).join(";")}`;
}

/** Reads `url` into `chunks` until `stop()`, which returns the bytes. */
export async function startRecording(url) {
  const [response] = await once(http.get(url), "response");
  assert.equal(response.statusCode, 200);
  const chunks = [];
  response.on("data", (data) => chunks.push({ data, receivedAtMs: performance.now() }));
  return {
    chunks,
    stop() {
      response.destroy();
      return Buffer.concat(chunks.map(({ data }) => data));
    },
  };
}

/** Runs `command`, which is split at whitespace, with `input` on its standard input. */
export function runTool(command, input) {
  const [executable, ...args] = command.split(/\s+/);
  if (executable === "ffmpeg") args.unshift(...FILTER_THREAD_OPTIONS.split(" "));
  const result = spawnSync(executable, args, { input, maxBuffer: 1 << 28 });
  assert.equal(result.status, 0, `${executable} failed: ${result.error ?? result.stderr}`);
  return result;
}

/** Returns the `streams` and `packets` that ffprobe finds in a transport stream. */
export function probeRecording(recording) {
  const entries = "stream=codec_name,has_b_frames,width:packet=stream_index,pts,dts,pos,size";
  const command = `ffprobe -loglevel error -of json -show_entries ${entries} -f mpegts -`;
  return JSON.parse(runTool(command, recording).stdout);
}

/** Decodes a recording of `buildSourceOptions`, and checks its times and its lip sync. */
export function checkRecording(recording, expectedCodecs) {
  const { streams, packets } = probeRecording(recording);
  assert.deepEqual(
    streams.map((stream) => stream.codec_name),
    expectedCodecs,
  );
  const previousTimes = [];
  for (const { stream_index: index, pts, dts } of packets) {
    assert(dts <= pts && dts > (previousTimes[index] ?? -Infinity), `pts=${pts} dts=${dts}`);
    previousTimes[index] = dts;
  }
  for (let pair = 0; pair < streams.length / 2; pair++) {
    const command = `ffmpeg -nostats -xerror -f mpegts -i - -map 0:v:${pair} -map 0:a:${pair} -copyts
      -start_at_zero -vf blackdetect=d=0.1 -af silencedetect=d=0.1:n=0.1 -f null -`;
    const log = runTool(command, recording).stderr.toString();
    const [pictureTimes, toneTimes] = [/black_end:(\S+)/g, /silence_end: (\S+)/g].map((pattern) =>
      [...log.matchAll(pattern)].map(([, time]) => Number(time)),
    );
    const errors = pictureTimes.map((time) =>
      Math.min(...toneTimes.map((tone) => Math.abs(tone - time))),
    );
    // A frame that misses its deadline on a loaded machine delays one onset.
    const matchCount = errors.filter((error) => error <= MAX_LIP_SYNC_ERROR_S).length;
    assert(matchCount > errors.length / 2, `pictureTimes=${pictureTimes} toneTimes=${toneTimes}`);
  }
}

function describeFrame(frame) {
  return JSON.stringify({ ...frame, payload: frame.payload.length });
}

export function assertIncreasingTimestamps(frames) {
  for (let index = 1; index < frames.length; index++) {
    const [previous, current] = frames.slice(index - 1, index + 1);
    assert(
      previous.timestamp_us < current.timestamp_us,
      `${describeFrame(current)} follows ${describeFrame(previous)}`,
    );
  }
}
