// A WebRTC sender for WHIP and Janus, and a receiver for Janus. No ICE server is configured.
/** @import { Run } from "../scenarios.js" */

const JANUS_ROOM = 1;
const JANUS_FEED = 1;
const connection = new RTCPeerConnection({ bundlePolicy: "max-bundle", iceServers: [] });

/** @type {(sdp: string) => string} Chromium uses NACK for Opus only if both descriptions have this. */
const addAudioNack = (sdp) => sdp.replace(/a=rtpmap:(\d+) opus.*\r\n/gi, "$&a=rtcp-fb:$1 nack\r\n");

/**
 * @param {Run} run
 * @param {(offer: string) => Promise<string>} exchangeOffer
 */
async function startSender({ rtpFrameMs, lacksVideo, server, cancelsEcho = false }, exchangeOffer) {
  const stream = await navigator.mediaDevices.getUserMedia({
    audio: {
      echoCancellation: cancelsEcho,
      noiseSuppression: false,
      autoGainControl: false,
      channelCount: 1,
    },
  });
  /** @type {(track: MediaStreamTrack, maxBitrate: number) => RTCRtpTransceiver} */
  const addTrack = (track, maxBitrate) =>
    connection.addTransceiver(track, {
      direction: "sendonly",
      streams: [stream],
      sendEncodings: [{ maxBitrate }],
    });
  addTrack(stream.getAudioTracks()[0], 64_000);
  const video = lacksVideo ? null : addTrack(globalThis.createCamera(), 1_500_000);
  video?.setCodecPreferences(
    (RTCRtpSender.getCapabilities("video")?.codecs ?? []).filter(
      ({ mimeType, sdpFmtpLine = "" }) =>
        mimeType === "video/rtx" || /packetization-mode=1.*42e01f/.test(sdpFmtpLine),
    ),
  );
  const adaptSdp = server === "janus" ? addAudioNack : String;
  const { sdp = "" } = await connection.createOffer();
  await connection.setLocalDescription({ type: "offer", sdp: adaptSdp(sdp) });
  await video?.sender.setParameters({
    ...video.sender.getParameters(),
    degradationPreference: "maintain-resolution",
  });
  while (!connection.localDescription?.sdp.includes("a=candidate"))
    await new Promise((resolve) => setTimeout(resolve, 10));
  const answer = (await exchangeOffer(connection.localDescription.sdp))
    .replace(/a=fmtp:.*profile-level-id.*(?=\r\n)/g, "$&;x-google-start-bitrate=1500")
    .replace(/a=rtpmap:\d+ opus.*\r\n/gi, `$&a=ptime:${rtpFrameMs}\r\n`);
  await connection.setRemoteDescription({ type: "answer", sdp: adaptSdp(answer) });
}

/** @type {(token: string, run: Run) => Promise<void>} */
function publishByWhip(token, run) {
  return startSender(run, async (body) => {
    const headers = { "content-type": "application/sdp", authorization: `Bearer ${token}` };
    const query = `audio=voice${run.lacksVideo ? "" : "&video=camera"}`;
    const response = await fetch(`/v1/whip?${query}`, { method: "POST", headers, body });
    if (!response.ok) throw new Error(`status=${response.status}: ${await response.text()}`);
    return response.text();
  });
}

/** @type {(url: string) => Promise<(request: object) => Promise<any>>} Attaches to the video room. */
async function connectToJanus(url) {
  const socket = new WebSocket(url, "janus-protocol");
  /** @type {Map<string, (reply: any) => void>} */
  const pendingRequests = new Map();
  socket.onmessage = ({ data }) => {
    const reply = JSON.parse(data);
    if (reply.janus !== "ack") pendingRequests.get(reply.transaction)?.(reply);
  };
  await new Promise((resolve) => (socket.onopen = resolve));
  /** @type {Record<string, number>} */
  const ids = {};
  const sendRequest = async (/** @type {object} */ request) => {
    const transaction = crypto.randomUUID();
    socket.send(JSON.stringify({ janus: "message", transaction, ...ids, ...request }));
    const reply = await new Promise((resolve) => pendingRequests.set(transaction, resolve));
    if (reply.error || reply.plugindata?.data.error) throw new Error(JSON.stringify(reply));
    return reply;
  };
  ids.session_id = (await sendRequest({ janus: "create" })).data.id;
  ids.handle_id = (
    await sendRequest({ janus: "attach", plugin: "janus.plugin.videoroom" })
  ).data.id;
  return sendRequest;
}

/** @type {(url: string, run: Run) => Promise<void>} */
async function publishToJanus(url, run) {
  const sendRequest = await connectToJanus(url);
  const body = {
    request: "joinandconfigure",
    ptype: "publisher",
    room: JANUS_ROOM,
    id: JANUS_FEED,
  };
  await startSender(
    run,
    async (sdp) => (await sendRequest({ body, jsep: { type: "offer", sdp } })).jsep.sdp,
  );
  while (connection.connectionState !== "connected")
    await new Promise((resolve) => setTimeout(resolve, 100));
}

/**
 * @param {string} url
 * @param {{ hasVideo: boolean, usesAudioNack: boolean, jitterBufferTarget: number }} options
 */
async function subscribeToJanus(url, { hasVideo, usesAudioNack, jitterBufferTarget }) {
  const sendRequest = await connectToJanus(url);
  const srcObject = new MediaStream();
  document.body.append(
    Object.assign(document.createElement("video"), { autoplay: true, srcObject }),
  );
  connection.ontrack = ({ track, receiver }) => {
    receiver.jitterBufferTarget = jitterBufferTarget;
    srcObject.addTrack(track);
  };
  connection.onicecandidate = ({ candidate }) =>
    sendRequest({ janus: "trickle", candidate: candidate ?? { completed: true } });
  const streams = [{ feed: JANUS_FEED, mid: hasVideo ? undefined : "0" }];
  const { jsep } = await sendRequest({
    body: { request: "join", ptype: "subscriber", room: JANUS_ROOM, streams },
  });
  const adaptSdp = usesAudioNack ? addAudioNack : String;
  await connection.setRemoteDescription({ type: "offer", sdp: adaptSdp(jsep.sdp) });
  const { sdp = "" } = await connection.createAnswer();
  await connection.setLocalDescription({ type: "answer", sdp: adaptSdp(sdp) });
  await sendRequest({ body: { request: "start" }, jsep: connection.localDescription });
}

async function readConcealedMs() {
  let concealedMs = NaN;
  (await connection.getStats()).forEach(({ type, kind, concealedSamples }) => {
    if (type === "inbound-rtp" && kind === "audio") concealedMs = concealedSamples / 48;
  });
  return concealedMs;
}

Object.assign(globalThis, { publishByWhip, publishToJanus, subscribeToJanus, readConcealedMs });
