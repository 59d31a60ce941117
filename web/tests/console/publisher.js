import { once } from "node:events";

import WebSocket from "ws";

/** Publishes 10 opaque frames a second to `track` of `host`, until `stop()`. */
export async function startPublisher(host, track) {
  const url = `${host.api_url}/v1/publish/${encodeURIComponent(track)}?format=opaque`;
  const socket = new WebSocket(url, { headers: { authorization: `Bearer ${host.token}` } });
  await once(socket, "open");
  const publisher = { metadata: { keyframe: true }, stop: () => socket.terminate() };
  const timer = setInterval(() => {
    const metadata = Buffer.from(JSON.stringify(publisher.metadata));
    const length = Buffer.alloc(4);
    length.writeUInt32BE(metadata.length);
    socket.send(Buffer.concat([length, metadata, Buffer.alloc(5000)]));
  }, 100);
  // A `close` event follows every `error` event.
  socket.on("error", () => {}).on("close", () => clearInterval(timer));
  return publisher;
}
