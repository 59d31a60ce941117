// The conditions and the systems of the benchmark. Every path has a one-way delay of 25 ms.

/**
 * @typedef {object} Scenario
 * @property {"tones" | "speech"} signal
 * @property {number} [lossFraction] The share of the time that outages of 20 ms on average take.
 * @property {number} [jitterMs]
 * @property {boolean} [usesRelays] Whether trackmesh takes two hops, as Janus always does.
 * @property {number} [hangMs] The voice's relay, or Janus, stops for this long.
 * @property {number} [extraVideoCount] Tracks of 1.5 Mbps on trackmesh's path. Janus gets none.
 * @property {boolean} [hasOwnProgram] Whether the sender's own program is measured too.
 * @property {boolean} [lacksVideo]
 */

const LOSSY_PATH = { lossFraction: 0.02, jitterMs: 15 };

/** @satisfies {Record<string, Scenario>} */
export const SCENARIOS = {
  clean: { signal: "tones", hasOwnProgram: true },
  lossy: { signal: "tones", ...LOSSY_PATH },
  hang: { signal: "tones", usesRelays: true, hangMs: 5000 },
  "full-load": { signal: "speech", usesRelays: true, extraVideoCount: 9 },
  "lossy-speech": { signal: "speech", usesRelays: true, ...LOSSY_PATH },
  "voice-only": { signal: "speech", lacksVideo: true },
};

/**
 * @typedef {object} SystemOptions
 * @property {"trackmesh" | "janus"} server
 * @property {number} [rtpFrameMs] If set, the sender is WebRTC. Otherwise it is the host's page.
 * @property {boolean} [cancelsEcho] Without it, Chromium on Linux captures 21 ms blocks, not 10 ms.
 */

/** @satisfies {Record<string, SystemOptions>} */
export const SYSTEMS = {
  trackmesh: { server: "trackmesh", cancelsEcho: true },
  "trackmesh-raw": { server: "trackmesh" },
  "trackmesh-whip": { server: "trackmesh", rtpFrameMs: 20, cancelsEcho: true },
  "trackmesh-whip-10ms": { server: "trackmesh", rtpFrameMs: 10, cancelsEcho: true },
  janus: { server: "janus", rtpFrameMs: 20, cancelsEcho: true },
  "janus-raw": { server: "janus", rtpFrameMs: 20 },
  "janus-10ms": { server: "janus", rtpFrameMs: 10, cancelsEcho: true },
};

/**
 * @typedef {object} RunOptions
 * @property {string} scenario
 * @property {string} system
 * @property {number} seed
 * @property {number} warmUpMs
 * @property {number} durationMs
 * @property {string} binary
 * @property {string} buildDirectory Holds the compiled helpers and the video clip.
 */

/** @typedef {Scenario & SystemOptions & RunOptions} Run */

/**
 * @typedef {object} Receiver
 * @property {string} name
 * @property {import("./browser.js").Browser} browser
 * @property {import("./devices.js").Screen} [screen]
 * @property {() => Promise<number>} [readConcealedMs] The receiver's own count.
 */

/**
 * A system that is sending. Receiver N plays on the speaker N.
 *
 * @typedef {object} System
 * @property {Receiver[]} receivers
 * @property {() => Promise<import("node:child_process").ChildProcess>} findForwarder
 */
