// Plays a signal through the monitor's reorder queue and buffer, on a virtual clock and without a codec.
import { execFileSync } from "node:child_process";

import { AdaptiveBuffer } from "../../compositor/audio/monitor/adaptive-buffer.js";
import { ReorderQueue } from "../../compositor/audio/monitor/reorder-queue.js";

export const SAMPLES_PER_MS = 48;
const BLOCK_LENGTH = 128;
const EPOCH_US = 1.8e15;
/** The right channel is a ramp, too faint to affect the buffer, that gives each sample's time. */
const RAMP_PER_MS = 1e-9;
const DELIVERY_DEADLINE_MS = 400;
const SENTENCE =
  "Welcome back to the stream everyone. We are three players down, and the next round starts " +
  "in a minute. Keep an eye on the left side of the map, because that is where they will push.";

export const buildTone = (seconds, frequencyHz = 220, sampleRate = 48_000) =>
  Float32Array.from(
    { length: seconds * sampleRate },
    (_, index) => 0.5 * Math.sin((2 * Math.PI * frequencyHz * index) / sampleRate),
  );

/** Returns synthesized speech. The voice `slt` is female, and `rms` is male. */
export function buildSpeech(seconds, voice) {
  const source = `flite=voice=${voice}:text='${SENTENCE.replaceAll(",", "")}'`;
  const options = `-af aloop=-1:1000000 -t ${seconds} -ar 48000 -f f32le -`.split(" ");
  const output = execFileSync(
    "ffmpeg",
    ["-loglevel", "error", "-f", "lavfi", "-i", source, ...options],
    { maxBuffer: Infinity },
  );
  return new Float32Array(Uint8Array.from(output).buffer);
}

/** Lists the messages of the host's WebSockets, in the order of their times. */
function listMessages(frames) {
  const messages = [];
  let [releaseMs, gap] = [0, true];
  for (const frame of frames) {
    const isLost = frame.transitMs > DELIVERY_DEADLINE_MS;
    releaseMs = Math.max(releaseMs, frame.sentMs + Math.min(frame.transitMs, DELIVERY_DEADLINE_MS));
    if (!isLost) messages.push({ timeMs: releaseMs, isEarly: false, frame: { ...frame, gap } });
    gap = isLost;
  }
  const getArrivalMs = ({ frame }) => frame.sentMs + frame.transitMs;
  const waiting = messages.filter((message) => getArrivalMs(message) < message.timeMs);
  const lastSequences = [-2, -2];
  for (const message of waiting.sort((left, right) => getArrivalMs(left) - getArrivalMs(right))) {
    const { sequence } = message.frame;
    const lane = lastSequences.findIndex((last) => last < sequence);
    if (lane < 0) continue;
    const frame = { ...message.frame, gap: sequence !== lastSequences[lane] + 1 };
    messages.push({ timeMs: getArrivalMs(message), isEarly: true, frame });
    lastSequences[lane] = sequence;
  }
  return messages.sort((left, right) => left.timeMs - right.timeMs);
}

/**
 * `getTransitMs(timeMs)` gives the time that the frame which starts at `timeMs` takes from its last
 * sample to the host: `Infinity` if it is lost, and null if the publisher omits it.
 */
export function playSignal(signal, getTransitMs, options = {}) {
  const { frameMs = 10, sampleRate = 48_000, isMuted = () => false } = options;
  const { getClockMs = (timeMs) => timeMs } = options;
  const frameLength = Math.round((frameMs * sampleRate) / 1000);
  const frames = [];
  for (let start = 0; start + frameLength <= signal.length; start += frameLength) {
    const timeMs = (start * 1000) / sampleRate;
    const transitMs = getTransitMs(timeMs);
    if (transitMs === null) continue;
    const ramp = (_, index) => (timeMs + (index * 1000) / sampleRate) * RAMP_PER_MS;
    frames.push({
      incarnation: 1,
      sequence: frames.length,
      timestamp_us: EPOCH_US + Math.round(timeMs * 1000),
      channels: isMuted(timeMs)
        ? null
        : [signal.subarray(start, start + frameLength), new Float32Array(frameLength).map(ramp)],
      sentMs: timeMs + frameMs,
      transitMs,
    });
  }

  const buffer = new AdaptiveBuffer();
  const [heldFrames, releasedSequences] = [new Set(), []];
  let [nowUs, followsMute] = [0, false];
  const queue = new ReorderQueue({
    onRelease(frame) {
      const { channels, timestamp_us: timestampUs } = frame;
      const chunk = { timestampUs, sampleRate, channels, followsGap: frame.gap || followsMute };
      if (channels) buffer.appendChunk(chunk, nowUs, heldFrames.has(frame));
      else buffer.recordSilence(timestampUs);
      followsMute = !channels;
      releasedSequences.push(frame.sequence);
    },
    onHold(frame) {
      heldFrames.add(frame);
      buffer.recordHeldFrame(frame.timestamp_us, nowUs);
    },
    onLate: (frame) => buffer.recordLateFrame(frame.timestamp_us, nowUs),
  });
  const messages = listMessages(frames).reverse();
  const blockCount = Math.floor((signal.length / sampleRate) * (48_000 / BLOCK_LENGTH));
  const output = [0, 1].map(() => new Float32Array(blockCount * BLOCK_LENGTH));
  for (let start = 0; start < output[0].length; start += BLOCK_LENGTH) {
    nowUs = (start / SAMPLES_PER_MS) * 1000;
    while (messages.length > 0 && getClockMs(messages.at(-1).timeMs) * 1000 <= nowUs) {
      const { isEarly, frame } = messages.pop();
      if (isEarly) queue.addEarlyFrame(frame);
      else queue.addOrderedFrame(frame);
    }
    const dueUs = buffer.takeDueTimestamp(nowUs);
    buffer.writeSamples(
      output.map((samples) => samples.subarray(start, start + BLOCK_LENGTH)),
      nowUs,
    );
    if (dueUs !== undefined) queue.releaseFrames(dueUs);
  }

  /** Returns the time in `signal` of what is played at `timeMs`. */
  const getSourceMs = (timeMs) => output[1][Math.round(timeMs * SAMPLES_PER_MS)] / RAMP_PER_MS;
  /** Returns the delay, sorted, of each millisecond between two times. */
  const listDelaysMs = (startMs, endMs = output[0].length / SAMPLES_PER_MS - 1) =>
    Float64Array.from(
      { length: endMs - startMs },
      (_, index) => startMs + index - getClockMs(getSourceMs(startMs + index)),
    ).sort();
  const concealedMs = buffer.concealedUs / 1000;
  return { samples: output[0], concealedMs, releasedSequences, getSourceMs, listDelaysMs };
}
