// Worker thread that counts, impairs and forwards every datagram between hosts.
//
// Each host advertises its own proxy socket. A datagram from host A to the proxy socket of B
// leaves the proxy socket of A, so that the reply also passes through this thread.
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { parentPort, workerData } from "node:worker_threads";

import { getTimeMs, recordStalls } from "./clock.js";

const IP_AND_UDP_HEADER_BYTES = 28;
/** By the sum of two host indices. Every tree must cross a link that is long enough for parity. */
const ONE_WAY_DELAYS_MS = [7, 45, 20, 50];
const SAMPLE_INTERVAL_MS = 20;
const MEAN_LOSS_BURST_LENGTH = 2;
const REORDERING_DELAY_MS = 10;
const ROUTER_QUEUE_MS = 100;
const BLACK_HOLE_MTU_BYTES = 1200;

const { listenIp, listenPorts, payloadMarker } = workerData;
const sentBytes = listenPorts.map(() => 0);
const receivedBytes = listenPorts.map(() => 0);
const traffic = { samples: [], stalls: [], maxPacketBytes: 0, plaintextCount: 0, lostCount: 0 };
const sockets = listenPorts.map(() => createSocket({ type: "udp4", recvBufferSize: 1 << 22 }));
const linksInLossBurst = new Set();
let bottleneckIdleMs = 0;
/**
 * `loss` is the share of datagrams that are lost; a tenth as many each are corrupted, duplicated
 * and reordered. `cut`, `blackHole` and `bottleneck`, which has `capacityBps`, select links by the
 * host indices `source` and `destination`. An omitted index matches every host.
 */
let conditions = {};

function drawLoss(link) {
  const probability = linksInLossBurst.delete(link)
    ? 1 - 1 / MEAN_LOSS_BURST_LENGTH
    : conditions.loss / MEAN_LOSS_BURST_LENGTH;
  if (Math.random() < probability) linksInLossBurst.add(link);
  return linksInLossBurst.has(link);
}

function drawImpairment() {
  return Math.random() < conditions.loss / 10;
}

/** Returns the delay of each copy of a packet that reaches `destination`. */
function drawDelaysMs(source, destination, packetBytes) {
  const { cut, blackHole, bottleneck } = conditions;
  const matchesLink = (links) =>
    links &&
    (links.source ?? source) === source &&
    (links.destination ?? destination) === destination;
  if (matchesLink(cut) || drawLoss(`${source} ${destination}`)) return [];
  if (matchesLink(blackHole) && packetBytes > BLACK_HOLE_MTU_BYTES) return [];
  let delayMs = ONE_WAY_DELAYS_MS[(source + destination) % ONE_WAY_DELAYS_MS.length];
  if (matchesLink(bottleneck)) {
    const nowMs = getTimeMs();
    if (bottleneckIdleMs - nowMs > ROUTER_QUEUE_MS) return [];
    bottleneckIdleMs =
      Math.max(bottleneckIdleMs, nowMs) + (packetBytes * 8000) / bottleneck.capacityBps;
    delayMs += Math.round(bottleneckIdleMs - nowMs);
  }
  if (drawImpairment()) delayMs += REORDERING_DELAY_MS;
  return drawImpairment() ? [delayMs, delayMs + REORDERING_DELAY_MS] : [delayMs];
}

for (const [destination, socket] of sockets.entries()) {
  socket.on("message", (datagram, { port }) => {
    const source = listenPorts.indexOf(port);
    if (source < 0) return;
    const packetBytes = datagram.length + IP_AND_UDP_HEADER_BYTES;
    sentBytes[source] += packetBytes;
    receivedBytes[destination] += packetBytes;
    traffic.maxPacketBytes = Math.max(traffic.maxPacketBytes, packetBytes);
    if (datagram.includes(payloadMarker)) traffic.plaintextCount += 1;
    if (drawImpairment()) datagram[Math.floor(Math.random() * datagram.length)] ^= 1;
    const delaysMs = drawDelaysMs(source, destination, packetBytes);
    if (delaysMs.length === 0) traffic.lostCount += 1;
    const sendDatagram = () => sockets[source].send(datagram, listenPorts[destination], listenIp);
    for (const delayMs of delaysMs) setTimeout(sendDatagram, delayMs);
  });
  await once(socket.bind(0, "127.0.0.1"), "listening");
}

recordStalls(traffic.stalls);
setInterval(
  () => traffic.samples.push(structuredClone({ timeMs: getTimeMs(), sentBytes, receivedBytes })),
  SAMPLE_INTERVAL_MS,
);
parentPort.on("message", (message) => {
  if (message === "report") parentPort.postMessage(traffic);
  else conditions = message;
});
parentPort.postMessage(sockets.map((socket) => socket.address().port));
