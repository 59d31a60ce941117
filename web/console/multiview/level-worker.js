// Reports the peak of each audio track, with its edits applied. It needs no audio output, which a
// browser blocks until a click.

import { AudioSource } from "../../compositor/audio/source.js";
import { FrameReceiver } from "../../compositor/frame-receiver.js";

const REPORT_INTERVAL_MS = 100;

/** @type {Map<string, number>} By track, the greatest sample since the previous report. */
const peaks = new Map();
const receiver = new FrameReceiver(
  (track, reader) =>
    new AudioSource(reader, { onChunk: ({ channels }) => recordPeak(track, channels) }),
  () => {},
);

/**
 * @param {string} track
 * @param {Float32Array[]} channels
 */
function recordPeak(track, channels) {
  let peak = peaks.get(track) ?? 0;
  for (const samples of channels) {
    for (let index = 0; index < samples.length; index++)
      peak = Math.max(peak, Math.abs(samples[index]));
  }
  peaks.set(track, peak);
}

self.onmessage = ({ data: reception }) => receiver.setReception(reception);
setInterval(() => {
  self.postMessage(peaks);
  peaks.clear();
}, REPORT_INTERVAL_MS);
