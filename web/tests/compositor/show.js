import { once } from "node:events";

import WebSocket from "ws";

import { launchBrowser } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { buildTestPicture, buildTrackOperations, startEncoder } from "../support/encoder.js";
import { retryAssertion } from "../support/wait.js";
import { CompositorPage } from "./compositor-page.js";
import { FrameLog } from "./frame-log.js";

/** What each publishing host sends. */
export const SOURCES = {
  "host-00": { picture: buildTestPicture("red"), toneHz: 500 },
  "host-01": {
    picture: buildTestPicture("blue"),
    toneHz: 800,
    audioCodec: "aac",
    sampleRate: 44_100,
    videoOptions: "-bf 2 -b_strategy 0",
  },
  "host-02": { picture: buildTestPicture("yellow"), toneHz: 1300 },
};
/** Declared so high that a 25 Mbit/s uplink carries only 3 copies, and a fourth needs a relay. */
const DECLARED_VIDEO_BITRATE_BPS = 6_000_000;

/** A cluster, its ffmpeg encoders and a browser, which all end with the test. */
export class Show {
  #cleanupSteps = [];

  static async start(test, { hostCount = 3, publishers }) {
    const show = new Show();
    test.after(() => show.#runCleanupSteps());
    show.cluster = await Cluster.start({ hostCount });
    show.deferCleanup(() => show.cluster.stop());
    show.deferCleanup(() => test.passed || show.cluster.printHostLogs());
    show.browser = await launchBrowser();
    show.deferCleanup(() => show.browser.close());
    await show.cluster.submitChange(
      Object.keys(SOURCES).flatMap((name) =>
        buildTrackOperations(name, DECLARED_VIDEO_BITRATE_BPS),
      ),
    );
    for (const name of publishers) await show.startEncoder(name);
    return show;
  }

  deferCleanup(step) {
    this.#cleanupSteps.push(step);
  }

  async startEncoder(hostName, source = SOURCES[hostName]) {
    const encoder = await startEncoder(this.cluster.getHost(hostName), source);
    this.deferCleanup(() => encoder.stop("SIGKILL"));
    this.deferCleanup(() => process.stderr.write(encoder.getLog()));
    return encoder;
  }

  /** Publishes `frame`, which the caller may change, as `track` of host-00, 20 times a second. */
  async startRawPublisher(track, frame) {
    const host = this.cluster.getHost("host-00");
    const socket = new WebSocket(`${host.api_url}/v1/publish/${track}?token=${host.token}`);
    await once(socket, "open");
    const timer = setInterval(() => {
      const metadata = Buffer.from(JSON.stringify({ keyframe: frame.keyframe }));
      socket.send(Buffer.from([0, 0, 0, metadata.length, ...metadata, ...frame.payload]));
    }, 50);
    socket.on("close", () => clearInterval(timer));
    this.deferCleanup(() => socket.terminate());
    return socket;
  }

  /** Adds the track `host-00/screen`, whose frames arrive but never give a picture. */
  async startUndecodableScreen() {
    const track = "host-00/screen";
    await this.cluster.submitChange([
      { op: "add_track", track, kind: "video", bitrate_bps: 100_000 },
    ]);
    await retryAssertion(() =>
      this.startRawPublisher("screen", { keyframe: false, payload: [1, 2, 3] }),
    );
  }

  /** Sets the layout of `host`, and subscribes it to `subscriptions` and to the layout's sources. */
  setLayout(host, layout, subscriptions = []) {
    const sources = layout.slots
      .map(({ source }) => source)
      .filter((track) => track && !track.startsWith(host));
    return this.cluster.submitChange([
      ...[...sources.map((track) => ({ track })), ...subscriptions].map((entry) => ({
        op: "subscribe",
        host,
        ...entry,
      })),
      { op: "set_layout", host, layout },
    ]);
  }

  /** Gives `host` a layout of one slot. */
  showSource(host, source, subscriptions) {
    return this.setLayout(host, { slots: [{ name: "main", source }] }, subscriptions);
  }

  /** Edits `track` from its next frame on, or from the time that `target` gives. */
  submitEdit(track, operation, target = {}) {
    return this.cluster.callSessionApi("edits", { track, operation, ...target });
  }

  clearEdit({ track, id }) {
    return this.submitEdit(track, { type: "clear", edit_id: id });
  }

  async openPage(hostName, parameters) {
    const page = await CompositorPage.open(this.browser, this.cluster.getHost(hostName), {
      parameters,
    });
    this.deferCleanup(() => page.close());
    return page;
  }

  openFrameLog(hostName, track, { page }) {
    const log = new FrameLog(this.cluster.getHost(hostName), track, page);
    this.deferCleanup(() => log.close());
    return log;
  }

  async #runCleanupSteps() {
    const errors = [];
    for (const step of this.#cleanupSteps.reverse()) {
      try {
        await step();
      } catch (error) {
        errors.push(error);
      }
    }
    if (errors.length > 0) throw errors[0];
  }
}

/** Returns the colors that `pictures` have in turn, without consecutive repetitions. */
export function listColorChanges(pictures) {
  return pictures
    .map(({ color }) => color)
    .filter((color, index, colors) => color !== colors[index - 1]);
}
