// Worker thread that counts, delays and forwards every datagram between hosts.
//
// Each host advertises its own proxy socket. A datagram from host A to the proxy socket of B
// leaves the proxy socket of A, so that the reply also passes through this thread.
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { parentPort, workerData } from "node:worker_threads";

import { getTimeMs, recordStalls } from "./clock.js";

const IP_AND_UDP_HEADER_BYTES = 28;
const ONE_WAY_DELAYS_MS = [7, 20, 35];
const SAMPLE_INTERVAL_MS = 20;

const { listenPorts, payloadMarker } = workerData;
const sentBytes = listenPorts.map(() => 0);
const receivedBytes = listenPorts.map(() => 0);
const traffic = { samples: [], stalls: [], maxPacketBytes: 0, plaintextCount: 0 };
const sockets = listenPorts.map(() => createSocket({ type: "udp4", recvBufferSize: 1 << 22 }));

for (const [destination, socket] of sockets.entries()) {
  socket.on("message", (datagram, { port }) => {
    const source = listenPorts.indexOf(port);
    if (source < 0) return;
    const packetBytes = datagram.length + IP_AND_UDP_HEADER_BYTES;
    sentBytes[source] += packetBytes;
    receivedBytes[destination] += packetBytes;
    traffic.maxPacketBytes = Math.max(traffic.maxPacketBytes, packetBytes);
    if (datagram.includes(payloadMarker)) traffic.plaintextCount += 1;
    const delayMs = ONE_WAY_DELAYS_MS[(source + destination) % ONE_WAY_DELAYS_MS.length];
    setTimeout(
      () => sockets[source].send(datagram, listenPorts[destination], "127.0.0.1"),
      delayMs,
    );
  });
  await once(socket.bind(0, "127.0.0.1"), "listening");
}

recordStalls(traffic.stalls);
setInterval(
  () => traffic.samples.push(structuredClone({ timeMs: getTimeMs(), sentBytes, receivedBytes })),
  SAMPLE_INTERVAL_MS,
);
parentPort.on("message", () => parentPort.postMessage(traffic));
parentPort.postMessage(sockets.map((socket) => socket.address().port));
