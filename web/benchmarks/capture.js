// Compares the talent page's encoder with WHIP from the same browser: the delay of a microphone's
// beep until its packet is at a subscriber, and the bytes that the publisher sends.
//
// Usage: node benchmarks/capture.js [RUN_COUNT] [SECONDS]

import { setTimeout as sleep } from "node:timers/promises";

import { EncoderSession, buildApiUrl } from "../tests/encoders/session.js";
import { createPage, launchBrowser } from "../tests/support/browser.js";

const [runCount = 3, durationSeconds = 15] = process.argv.slice(2).map(Number);
const BITRATE_BPS = 64_000;

/** Runs in the page. Records the capture time of each beep in `onsetsMs`. */
async function publishMicrophone({ method, token, bitrateBps }) {
  const { openMicrophone } = await import("/talent/capture/devices.js");
  const track = await openMicrophone({ cancelsEcho: true });
  globalThis.createOnsetDetector = (onsetsMs) => (frame, startMs) => {
    const samples = new Float32Array(frame.numberOfFrames);
    frame.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
    const index = samples.findIndex((sample) => Math.abs(sample) > 0.2);
    const onsetMs = startMs + (index * 1000) / frame.sampleRate;
    if (index >= 0 && !(onsetMs - onsetsMs.at(-1) < 200)) onsetsMs.push(onsetMs);
    frame.close();
  };
  const detectOnset = globalThis.createOnsetDetector((globalThis.onsetsMs = []));
  const write = (frame) =>
    detectOnset(frame, performance.timeOrigin + performance.now() - frame.duration / 1000);
  new globalThis.MediaStreamTrackProcessor({ track }).readable.pipeTo(
    new WritableStream({ write }),
  );

  if (method === "page") {
    const { TrackPublisher } = await import("/talent/capture/publisher.js");
    const settings = { token, trackName: "voice", kind: "audio", bitrateBps };
    const publisher = (globalThis.publisher = new TrackPublisher(settings, () => {}));
    publisher.setMode("live");
    return publisher.setSource(track);
  }
  const connection = (globalThis.connection = new RTCPeerConnection());
  connection.addTransceiver(track, { direction: "sendonly" });
  await connection.setLocalDescription();
  const response = await fetch(`/v1/whip?audio=voice&token=${token}`, {
    method: "POST",
    headers: { "content-type": "application/sdp" },
    body: connection.localDescription.sdp,
  });
  const packetMs = method.split("-")[1];
  const sdp = (await response.text()).replace(
    /a=fmtp:(\d+) .*/,
    `$&;maxaveragebitrate=${bitrateBps}\r\na=ptime:${packetMs}`,
  );
  await connection.setRemoteDescription({ type: "answer", sdp });
}

/** Runs in the page. Returns each beep's delay, if its packet played from its arrival on. */
async function measureDelays(packets) {
  const onsetsMs = [];
  const detectOnset = globalThis.createOnsetDetector(onsetsMs);
  let packetIndex = 0;
  const decoder = new AudioDecoder({
    output: (frame) => detectOnset(frame, packets[packetIndex++].arrivalMs),
    error: console.error,
  });
  decoder.configure({ codec: "opus", sampleRate: 48_000, numberOfChannels: 1 });
  for (const { payload } of packets) {
    decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: 0, data: payload }));
  }
  await decoder.flush();
  return onsetsMs.slice(1).map((it) => it - globalThis.onsetsMs.findLast((start) => start < it));
}

async function measureMethod(method) {
  const session = await EncoderSession.start();
  try {
    const browser = await launchBrowser([
      "--use-fake-device-for-media-stream",
      "--use-fake-ui-for-media-stream",
      ...(process.env.AUDIO_FILE
        ? [`--use-file-for-fake-audio-capture=${process.env.AUDIO_FILE}`]
        : []),
    ]);
    session.addCleanup(() => browser.close());
    const { page } = await createPage(browser);
    const { api_url: apiUrl, token } = session.publisher;
    await page.goto(`${apiUrl}/healthz`);
    await page.evaluate(publishMicrophone, { method, token, bitrateBps: BITRATE_BPS });
    await session.waitForFrames(["voice"], 150);
    const getSentBytes = async () =>
      (await (await fetch(buildApiUrl(session.publisher, "/v1/status"))).json()).transport
        .sent_ip_bytes;
    const [firstIndex, startBytes] = [session.frames.voice.length, await getSentBytes()];
    await sleep(durationSeconds * 1000);
    const frames = session.frames.voice.slice(firstIndex);
    const sentBytes = (await getSentBytes()) - startBytes;
    const packets = frames.map(({ payload, receivedAtMs }) => ({
      payload: payload.slice(),
      arrivalMs: performance.timeOrigin + receivedAtMs,
    }));
    const delaysMs = (await page.evaluate(measureDelays, packets)).sort((a, b) => a - b);
    const toKbps = (byteCount) => Math.round((byteCount * 8) / durationSeconds / 1000);
    return {
      method,
      medianDelayMs: delaysMs[delaysMs.length >> 1]?.toFixed(1),
      maxDelayMs: delaysMs.at(-1)?.toFixed(1),
      packetsPerSecond: Math.round(frames.length / durationSeconds),
      payloadKbps: toKbps(frames.reduce((sum, { payload }) => sum + payload.length, 0)),
      wireKbps: toKbps(sentBytes),
    };
  } finally {
    await session.stop();
  }
}

const results = [];
for (let runIndex = 0; runIndex < runCount; runIndex++) {
  for (const method of ["page", "whip-20", "whip-10"]) results.push(await measureMethod(method));
}
console.table(results);
