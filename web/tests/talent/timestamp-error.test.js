import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";

import WebSocket from "ws";

import { EncoderSession } from "../encoders/session.js";
import { retryAssertion, waitUntil } from "../support/wait.js";
import { getSessionTimeUs } from "./talent-page.js";

test("a frame is withheld if its stated error reaches back into a cleared blank", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const { publisher } = session;
  const track = `${publisher.name}/camera`;
  const submitEdit = (operation) => session.cluster.callSessionApi("edits", { track, operation });
  const blank = await submitEdit({ type: "blank" });
  await submitEdit({ type: "clear", edit_id: blank.id });
  const query = `format=opaque&receipts=true&token=${publisher.token}`;
  const socket = new WebSocket(`${publisher.api_url}/v1/publish/camera?${query}`);
  session.addCleanup(() => socket.terminate());
  await once(socket, "open");
  let resolveReceipt;
  socket.on("message", (text) => {
    const message = JSON.parse(text);
    if (message.type === "receipt") resolveReceipt(message.is_published);
  });
  const publishFrame = async (errorUs) => {
    const timestampUs = await waitUntil("the clock is known", () => getSessionTimeUs(publisher));
    const fields = { timestamp_us: timestampUs, timestamp_error_us: errorUs };
    const metadata = Buffer.from(JSON.stringify({ keyframe: true, ...fields }));
    socket.send(Buffer.concat([Buffer.of(0, 0, 0, metadata.length), metadata, Buffer.of(1)]));
    return new Promise((resolve) => (resolveReceipt = resolve));
  };
  await retryAssertion(async () => {
    await publishFrame(0);
    assert(session.frames.camera.some(({ payload }) => payload.length > 0));
  });
  assert.equal(await publishFrame(3_600_000_000), false);
});
