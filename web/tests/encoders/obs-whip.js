import { randomInt } from "node:crypto";
import dgram from "node:dgram";
import { once } from "node:events";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import * as rtc from "node-datachannel";

import { H264_OPTIONS, runTool } from "./ffmpeg.js";

export const VIDEO_PAYLOAD_TYPE = 96;
export const AUDIO_PAYLOAD_TYPE = 111;
const TICK_MS = 20;
const MAX_FRAGMENT_BYTES = 1200;
const RECONNECT_DELAY_MS = 500;
const EXIT_TIMEOUT_MS = 1000;
/** The host writes the same delimiter. */
const DELIMITER = Buffer.from([0, 0, 0, 1, 9]);

// The state callback of a connection that never reports `closed` keeps the process alive, and
// `rtc.cleanup()` crashes.
after(() => {
  setTimeout(() => process.exit(), EXIT_TIMEOUT_MS).unref();
});

/** Returns the access units of one keyframe interval of 1 s. */
export function encodePictures(source = "testsrc2=size=320x180", options = "") {
  const { stdout } = runTool(`ffmpeg -f lavfi -i ${source} -frames:v 25 ${H264_OPTIONS}
    -tune zerolatency -aud 1 ${options} -f h264 -`);
  const parts = stdout.toString("latin1").split(DELIMITER.toString("latin1")).slice(1);
  return parts.map((part) => Buffer.concat([DELIMITER, Buffer.from(part, "latin1")]));
}

/**
 * A stand-in for the WHIP output of OBS, on the same library, libdatachannel. As in its
 * `whip-output.cpp` and `obs-output.c`, it has no RTX, answers NACKs, ignores keyframe requests,
 * retries after the state `disconnected` until it connects, and stops after `failed`.
 */
export class ObsWhipOutput {
  /** The status of each response to an offer. */
  statuses = [];
  states = [];
  /** The latest SDP answer. */
  answer;
  /** Is added to each offered SSRC. A new value also restarts the sequence numbers at random. */
  ssrcIndex = 0;
  #options;
  #isStopped = false;
  #close = () => {};

  /**
   * `dropPacket` gets each datagram to the host. `editOffer` may change the SDP. `layers` has the
   * pictures of each simulcast layer, in place of `pictures`.
   */
  constructor(session, options = {}) {
    this.#options = { host: session.publisher, pictures: encodePictures(), ...options };
    session.addCleanup(() => this.stop());
    this.#connect(false);
  }

  stop() {
    this.#isStopped = true;
    this.#close();
  }

  async #connect(isReconnecting) {
    if (this.#isStopped) return;
    const connection = new rtc.PeerConnection("obs", { iceServers: [], bindAddress: "127.0.0.1" });
    const timer = this.#startMedia(connection);
    const proxy = dgram.createSocket({ type: "udp4", recvBufferSize: 4 << 20 });
    let isClosed = false;
    const close = (this.#close = () => {
      if (isClosed) return;
      isClosed = true;
      clearInterval(timer);
      connection.close();
      proxy.close();
    });
    const reconnect = async () => {
      close();
      await sleep(RECONNECT_DELAY_MS);
      this.#connect(true);
    };
    connection.onStateChange((state) => {
      this.states.push(state);
      if (state === "disconnected") reconnect();
      if (state === "failed") this.stop();
    });
    await once(proxy.bind(0, "127.0.0.1"), "listening");
    connection.setLocalDescription();
    const offer = addLayers(connection.localDescription().sdp, this.#options.layers);
    const answer = (this.answer = await this.#sendOffer(offer));
    if (isClosed) return;
    if (answer) connection.setRemoteDescription(this.#insertProxy(proxy, answer), "answer");
    else if (isReconnecting) reconnect();
    else this.stop();
  }

  async #sendOffer(offer) {
    const { host, editOffer = String } = this.#options;
    const response = await fetch(`${host.api_url}/v1/whip?video=camera&audio=voice`, {
      method: "POST",
      headers: { "content-type": "application/sdp", authorization: `Bearer ${host.token}` },
      body: editOffer(offer),
    }).catch(() => undefined);
    this.statuses.push(response?.status);
    return response?.status === 201 && response.text();
  }

  /** Returns `answer` with `proxy` as its only candidate. */
  #insertProxy(proxy, answer) {
    const hostPort = Number(answer.match(/127\.0\.0\.1 (\d+) typ host/)[1]);
    let encoderPort;
    proxy.on("message", (datagram, { port }) => {
      if (port === hostPort) return proxy.send(datagram, encoderPort, "127.0.0.1");
      encoderPort = port;
      if (!this.#options.dropPacket?.(datagram)) proxy.send(datagram, hostPort, "127.0.0.1");
    });
    return answer
      .replace(/a=candidate:(?!.* 127\.0\.0\.1 ).*\r\n/g, "")
      .replaceAll(` ${hostPort} typ`, ` ${proxy.address().port} typ`);
  }

  #startMedia(connection) {
    const audio = new rtc.Audio("0", "SendOnly");
    audio.addOpusCodec(AUDIO_PAYLOAD_TYPE);
    const sendAudio = addTrack(connection, audio, AUDIO_PAYLOAD_TYPE, 48_000, (config) => {
      return new rtc.RtpPacketizer(config);
    });
    const video = new rtc.Video("1", "SendOnly");
    video.addH264Codec(VIDEO_PAYLOAD_TYPE);
    const createPacketizer = (config) => {
      return new rtc.H264RtpPacketizer("StartSequence", config, MAX_FRAGMENT_BYTES);
    };
    const { pictures, layers } = this.#options;
    const videoSenders = layers
      ? addLayeredTrack(connection, video, layers.length)
      : [addTrack(connection, video, VIDEO_PAYLOAD_TYPE, 90_000, createPacketizer)];
    const startedAtMs = performance.now();
    let tick = 0;
    return setInterval(() => {
      for (; tick * TICK_MS < performance.now() - startedAtMs; tick++) {
        // An Opus packet of 20 ms whose payload is a counter.
        sendAudio(tick * TICK_MS, Buffer.from([0xfc, tick >> 8, tick]), this.ssrcIndex);
        if (tick % 2 !== 0) continue;
        (layers ?? [pictures]).forEach((layer, index) => {
          videoSenders[index](tick * TICK_MS, layer[(tick / 2) % layer.length], this.ssrcIndex);
        });
      }
    }, TICK_MS / 2);
  }
}

/** node-datachannel exposes neither the simulcast attributes nor their header extensions. */
function addLayers(offer, layers) {
  if (!layers) return offer;
  const rids = [...layers.keys()];
  const lines = [
    "a=mid:1",
    "a=extmap:1 urn:ietf:params:rtp-hdrext:sdes:mid",
    "a=extmap:2 urn:ietf:params:rtp-hdrext:sdes:rtp-stream-id",
    ...rids.map((rid) => `a=rid:${rid} send`),
    `a=simulcast:send ${rids.join(";")}`,
  ];
  return offer.replace("a=mid:1", lines.join("\r\n"));
}

/** Returns the RTP payloads of an access unit (RFC 6184, sections 5.6 and 5.8). */
function packetizePicture(picture) {
  const units = picture.toString("latin1").split("\0\0\x01").slice(1);
  return units.flatMap((text) => {
    const unit = Buffer.from(text.replace(/\0+$/, ""), "latin1");
    if (unit.length <= MAX_FRAGMENT_BYTES) return [unit];
    const fragments = [];
    for (let start = 1; start < unit.length; start += MAX_FRAGMENT_BYTES) {
      const end = start + MAX_FRAGMENT_BYTES;
      const flags = (start === 1 ? 0x80 : 0) | (end >= unit.length ? 0x40 : 0);
      const header = Buffer.from([(unit[0] & 0xe0) | 28, flags | (unit[0] & 31)]);
      fragments.push(Buffer.concat([header, unit.subarray(start, end)]));
    }
    return fragments;
  });
}

/** Returns the function that sends a frame, for each layer. The offer has none of their SSRCs. */
function addLayeredTrack(connection, description, layerCount) {
  const ssrc = randomInt(1, 2 ** 31);
  description.addSSRC(ssrc, "obs", "stream", "stream-video");
  const track = connection.addTrack(description);
  return Array.from({ length: layerCount }, (_, rid) => {
    const extensions = Buffer.from(`\xbe\xde\0\x01\x101\x20${rid}`, "latin1");
    let sequence = 0;
    return (timeMs, picture) => {
      packetizePicture(picture).forEach((payload, index, { length }) => {
        const header = Buffer.alloc(12, 0x90);
        header.writeUInt8(VIDEO_PAYLOAD_TYPE | (index === length - 1 ? 0x80 : 0), 1);
        header.writeUInt16BE(sequence++ % 2 ** 16, 2);
        header.writeUInt32BE(timeMs * 90, 4);
        header.writeUInt32BE(ssrc + 1 + rid, 8);
        sendMessage(track, Buffer.concat([header, extensions, payload]));
      });
    };
  });
}

function sendMessage(track, message) {
  try {
    if (track.isOpen()) track.sendMessageBinary(message);
  } catch {
    // The connection has closed on the library's thread.
  }
}

/** Returns the function that sends a frame. */
function addTrack(connection, description, payloadType, clockRate, createPacketizer) {
  const ssrc = randomInt(1, 2 ** 31);
  description.addSSRC(ssrc, "obs", "stream", `stream-${payloadType}`);
  const track = connection.addTrack(description);
  let config;
  let currentIndex;
  const startStream = (ssrcIndex) => {
    currentIndex = ssrcIndex;
    config = new rtc.RtpPacketizationConfig(ssrc + ssrcIndex, "obs", payloadType, clockRate);
    const packetizer = createPacketizer(config);
    packetizer.addToChain(new rtc.RtcpSrReporter(config));
    packetizer.addToChain(new rtc.RtcpNackResponder());
    track.setMediaHandler(packetizer);
  };
  startStream(0);
  return (timeMs, payload, ssrcIndex) => {
    if (ssrcIndex !== currentIndex) startStream(ssrcIndex);
    config.timestamp = (timeMs * clockRate) / 1000;
    sendMessage(track, payload);
  };
}
