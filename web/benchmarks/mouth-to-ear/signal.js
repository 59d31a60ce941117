// The microphone's test signals, as one period of 16-bit mono samples.
import { execFileSync } from "node:child_process";

export const SAMPLE_RATE = 48_000;
export const TONE_COUNT = 16;
export const TONE_AMPLITUDE = 8000;
const TONE_MS = 125;
const SPEECH_TEXT =
  "Welcome back to the stream, everyone. We are three players down, and the next round starts in " +
  "a minute. Keep an eye on the left side of the map, because that is where they will push. " +
  "Did you see that? I cannot believe it worked!";

export const getToneFrequencyHz = (/** @type {number} */ toneIndex) =>
  400 + 200 * ((toneIndex * 7) % TONE_COUNT);

/**
 * `tones` is a continuous tone whose frequency changes every `TONE_MS`.
 *
 * @param {"tones" | "speech"} signal
 */
export function generateSignal(signal) {
  if (signal === "tones") {
    return Int16Array.from({ length: (TONE_COUNT * TONE_MS * SAMPLE_RATE) / 1000 }, (_, index) => {
      const seconds = index / SAMPLE_RATE;
      const frequencyHz = getToneFrequencyHz(Math.floor((seconds * 1000) / TONE_MS));
      return TONE_AMPLITUDE * Math.sin(2 * Math.PI * frequencyHz * seconds);
    });
  }
  const maxBuffer = Infinity;
  const input = execFileSync("espeak-ng", ["--stdout", SPEECH_TEXT], { maxBuffer });
  const options = `-loglevel error -i - -af volume=0.5 -ar ${SAMPLE_RATE} -f s16le -`.split(" ");
  return new Int16Array(
    Uint8Array.from(execFileSync("ffmpeg", options, { input, maxBuffer })).buffer,
  );
}
