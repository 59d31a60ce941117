import { createPage, launchBrowser } from "../support/browser.js";
import { FIRST_TRACKS_QUERY } from "./session.js";

/** Runs in the page. Returns the reply to the offer, and logs encoded video in `encodedFrames`. */
async function publishFakeDevices({ url, token, videoCodec }) {
  const media = await navigator.mediaDevices.getUserMedia({
    video: { width: 640, height: 360, frameRate: 30 },
    audio: true,
  });
  const connection = new RTCPeerConnection({
    encodedInsertableStreams: true,
    bundlePolicy: "max-bundle",
  });
  Object.assign(globalThis, { connection, encodedFrames: [] });
  for (const track of media.getTracks()) {
    const transceiver = connection.addTransceiver(track, { direction: "sendonly" });
    const isVideo = track.kind === "video";
    if (isVideo) {
      const { codecs } = RTCRtpSender.getCapabilities("video");
      transceiver.setCodecPreferences(codecs.filter(({ mimeType }) => mimeType === videoCodec));
    }
    const transform = (frame, controller) => {
      const suffix = new Uint8Array(frame.data.slice(-16)).join();
      const timeMs = performance.timeOrigin + performance.now();
      if (isVideo) globalThis.encodedFrames.push({ suffix, timeMs });
      controller.enqueue(frame);
    };
    const { readable, writable } = transceiver.sender.createEncodedStreams();
    readable.pipeThrough(new TransformStream({ transform })).pipeTo(writable);
  }
  await connection.setLocalDescription();
  const response = await fetch(url, {
    method: "POST",
    headers: { authorization: `Bearer ${token}`, "content-type": "application/sdp" },
    body: connection.localDescription.sdp,
  });
  const body = await response.text();
  if (response.ok) await connection.setRemoteDescription({ type: "answer", sdp: body });
  return { status: response.status, location: response.headers.get("location"), body };
}

/** Runs in the page. Publishes one video track, whose top is noise, for each of `rotations`. */
export async function publishVideoTracks({ url, rotations }) {
  const connection = (globalThis.connection = new RTCPeerConnection({
    bundlePolicy: "max-bundle",
  }));
  const canvas = new OffscreenCanvas(320, 180);
  const image = new ImageData(canvas.width, canvas.height);
  for (const rotation of rotations) {
    const track = new globalThis.MediaStreamTrackGenerator({ kind: "video" });
    const writer = track.writable.getWriter();
    setInterval(() => {
      crypto.getRandomValues(image.data.subarray(0, 65_536));
      canvas.getContext("2d").putImageData(image, 0, 0);
      writer.write(new VideoFrame(canvas, { timestamp: performance.now() * 1000, rotation }));
    }, 33);
    const { codecs } = RTCRtpSender.getCapabilities("video");
    connection
      .addTransceiver(track, { direction: "sendonly" })
      .setCodecPreferences(codecs.filter(({ mimeType }) => mimeType === "video/H264"));
  }
  await connection.setLocalDescription();
  const headers = { "content-type": "application/sdp" };
  const response = await fetch(url, {
    method: "POST",
    headers,
    body: connection.localDescription.sdp,
  });
  await connection.setRemoteDescription({ type: "answer", sdp: await response.text() });
}

/** Opens a Chromium page that can publish its fake camera and microphone to `session`. */
export async function openWhipPage(session) {
  const browser = await launchBrowser([
    "--use-fake-device-for-media-stream=fps=30",
    "--use-fake-ui-for-media-stream",
  ]);
  session.addCleanup(() => browser.close());
  const { page } = await createPage(browser);
  const { api_url: apiUrl, token } = session.publisher;
  await page.goto(`${apiUrl}/healthz`);
  const sendOffer = (videoCodec = "video/H264") =>
    page.evaluate(publishFakeDevices, {
      url: `${apiUrl}/v1/whip?${FIRST_TRACKS_QUERY}`,
      token,
      videoCodec,
    });
  return { page, sendOffer };
}
