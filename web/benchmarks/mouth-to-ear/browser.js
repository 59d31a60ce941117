// Drives Chromium through its DevTools pipe. No DevTools domain is enabled, so none uses CPU time.
/** @import { Screen } from "./devices.js" */
/** @import { Site } from "./testbed.js" */
import { once } from "node:events";
import fs from "node:fs";

import { SCREEN_SIZE } from "./devices.js";
import { startProcess, waitUntil } from "./testbed.js";

/** An empty secure context. */
export const EMPTY_PAGE_URL = `file://${import.meta.dirname}/pages/empty.html`;
const BROWSER_OPTIONS = `--remote-debugging-pipe --no-sandbox --test-type --no-first-run --disable-sync
  --disable-background-networking --disable-component-update --disable-gpu --disable-quic
  --disable-extensions --no-proxy-server --password-store=basic --enable-logging=stderr
  --disable-features=WebRtcHideLocalIpsWithMdns,MediaRouter,Translate
  --allow-loopback-in-peer-connection --autoplay-policy=no-user-gesture-required
  --use-fake-ui-for-media-stream --disable-background-timer-throttling`;

/** @typedef {Awaited<ReturnType<typeof openBrowser>>} Browser */

/**
 * Opens `url`, headless unless `screen` is given, and runs the files `scripts` of pages/ in it.
 *
 * @param {string} name
 * @param {Site} site
 * @param {string} url
 * @param {{ screen?: Screen, speaker?: number, scripts?: string[] }} options
 */
export async function openBrowser(name, site, url, { screen, speaker = 0, scripts = [] }) {
  const windowSize = `--window-size=${SCREEN_SIZE.width},${SCREEN_SIZE.height}`;
  const command = [
    process.env.CHROMIUM ?? "chromium",
    `--user-data-dir=${name}-profile`,
    ...BROWSER_OPTIONS.split(/\s+/),
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE 10.42.0.*",
    ...(screen ? ["--kiosk", "--window-position=0,0", windowSize] : ["--headless"]),
    url,
  ];
  const environment = { PULSE_SINK: `speaker${speaker}`, DISPLAY: screen?.display ?? "" };
  const child = startProcess(name, site, command, environment, ["pipe", "pipe"]);
  const [requests, replies] = /** @type {import("node:stream").Duplex[]} */ (child.stdio.slice(3));
  let [input, nextId] = ["", 1];
  replies.on("data", (data) => {
    const messages = (input + data).split("\0");
    input = messages.pop() ?? "";
    for (const message of messages.map((text) => JSON.parse(text)))
      child.emit(`reply${message.id}`, message);
  });

  /** @type {(method: string, params?: object, sessionId?: string) => Promise<any>} */
  async function callDevTools(method, params, sessionId) {
    requests.write(`${JSON.stringify({ id: nextId, method, params, sessionId })}\0`);
    const [{ result, error }] = await once(child, `reply${nextId++}`);
    const failure = error ?? result.exceptionDetails;
    if (failure) throw new Error(`browser=${name}: ${JSON.stringify(failure)}`);
    return result;
  }

  const { targetId } = await waitUntil(`browser=${name} has a page`, async () => {
    const { targetInfos } = await callDevTools("Target.getTargets");
    return targetInfos.find((/** @type {{ type: string }} */ { type }) => type === "page");
  });
  const { sessionId } = await callDevTools("Target.attachToTarget", { targetId, flatten: true });
  /** @type {(expression: string) => Promise<any>} */
  const evaluateScript = async (expression) => {
    const params = { expression, awaitPromise: true, returnByValue: true };
    return (await callDevTools("Runtime.evaluate", params, sessionId)).result.value;
  };
  await waitUntil(`browser=${name} has loaded`, () =>
    evaluateScript(`document.readyState === "complete" && location.protocol !== "about:"`),
  );
  for (const script of scripts) {
    const source = fs.readFileSync(`${import.meta.dirname}/pages/${script}`, "utf8");
    await evaluateScript(`${source}; undefined`);
  }
  return {
    evaluateScript,
    /** @type {(functionName: string, ...values: unknown[]) => Promise<any>} */
    callFunction: (functionName, ...values) =>
      evaluateScript(`${functionName}(...${JSON.stringify(values)})`),
  };
}
