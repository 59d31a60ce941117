import assert from "node:assert/strict";
import { once } from "node:events";
import { request } from "node:http";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

import { getTimeMs } from "./clock.js";

const REQUEST_TIMEOUT_MS = 6000;
const POLL_TIMEOUT_MS = 30_000;

async function openResponse(node, path, { body, key, signal, method = body ? "POST" : "GET" }) {
  const headers = { authorization: `Bearer ${node.token}`, ...(key && { "idempotency-key": key }) };
  const outgoing = request(node.api_url + path, { method, headers, signal });
  // An error after the response headers also fails the response stream.
  outgoing.on("error", () => {}).end(JSON.stringify(body));
  return (await once(outgoing, "response"))[0];
}

/** Sends one request. `status` is 0 after a timeout or a connection error. */
export async function sendRequest(node, path, options = {}) {
  const result = { node: node.name, startMs: getTimeMs(), status: 0 };
  const signal = AbortSignal.timeout(options.timeoutMs ?? REQUEST_TIMEOUT_MS);
  try {
    const response = await openResponse(node, path, { ...options, signal });
    const content = await text(response);
    result.status = response.statusCode;
    if (response.headers["content-type"]?.includes("json")) result.body = JSON.parse(content);
  } catch (error) {
    if (!error.code) throw error;
  }
  return { ...result, endMs: getTimeMs() };
}

/** Returns the server-sent events of one connection, once it has closed. */
export async function readEventFeed(node, path, signal) {
  const feed = { node: node.name, startMs: getTimeMs(), events: [] };
  try {
    const input = await openResponse(node, path, { signal });
    for await (const line of createInterface({ input })) {
      if (!line.startsWith("data:")) continue;
      feed.events.push({ ...JSON.parse(line.slice("data:".length)), timeMs: getTimeMs() });
    }
  } catch (error) {
    if (!error.code) throw error;
  }
  return feed;
}

/** Returns the first truthy result of `getValue`. */
export async function pollUntil(description, getValue) {
  const deadlineMs = getTimeMs() + POLL_TIMEOUT_MS;
  for (;;) {
    const value = await getValue();
    if (value) return value;
    assert(getTimeMs() < deadlineMs, `timeout after ${POLL_TIMEOUT_MS} ms until ${description}`);
    await sleep(40);
  }
}
