// The processes and network namespaces of one run. This process is in the receiver's namespace.
/** @import { ChildProcess } from "node:child_process" */
/** @import { Run } from "./scenarios.js" */
import { execFileSync, spawn } from "node:child_process";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

/** @typedef {keyof typeof ADDRESSES} Site */
export const ADDRESSES = { receiver: "10.42.0.1", sender: "10.42.0.2", server: "10.42.0.3" };
/** For the processes that stand in for hardware. */
export const REALTIME_PREFIX = ["chrt", "--fifo", "10"];
/** Each host is 12.5 ms from the server, and has an uplink of 25 Mbps. */
const ACCESS_LINK = "12500:25e6";
const WAIT_TIMEOUT_MS = 20_000;

const namespacePaths = { receiver: `/proc/${process.pid}/ns/net`, sender: "", server: "" };
/** @type {ChildProcess[]} */
const children = [];

process.on("exit", () => {
  for (const { pid } of children) {
    try {
      if (pid) process.kill(-pid, "SIGKILL");
    } catch (error) {
      if (/** @type {NodeJS.ErrnoException} */ (error).code !== "ESRCH") throw error;
    }
  }
});
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));

/**
 * Returns the first truthy result of `getResult`. An exception counts as false.
 *
 * @template T
 * @param {string} description
 * @param {() => T | Promise<T>} getResult
 * @returns {Promise<NonNullable<T>>}
 */
export async function waitUntil(description, getResult) {
  let cause;
  for (const endMs = Date.now() + WAIT_TIMEOUT_MS; Date.now() < endMs; await sleep(20)) {
    try {
      const result = await getResult();
      if (result) return result;
    } catch (error) {
      cause = error;
    }
  }
  throw new Error(`condition "${description}" was not met in ${WAIT_TIMEOUT_MS} ms`, { cause });
}

/** @type {(site: Site, command: string[]) => string} */
export function runCommand(site, command) {
  const options = /** @type {const} */ ({ encoding: "utf8", stdio: "pipe" });
  return execFileSync("nsenter", [`--net=${namespacePaths[site]}`, ...command], options);
}

/**
 * Starts `command` in its own process group, with its output in `NAME.out` and `NAME.log`.
 *
 * @param {string} name
 * @param {Site} site
 * @param {string[]} command
 * @param {Record<string, string>} environment
 * @param {"pipe"[]} extraStreams
 */
export function startProcess(name, site, command, environment = {}, extraStreams = []) {
  const PULSE_SERVER = `unix:${path.resolve("pulse.socket")}`;
  const child = spawn("nsenter", [`--net=${namespacePaths[site]}`, ...command], {
    detached: true,
    env: { PATH: process.env.PATH, HOME: process.cwd(), PULSE_SERVER, ...environment },
    stdio: [
      "ignore",
      fs.openSync(`${name}.out`, "w"),
      fs.openSync(`${name}.log`, "w"),
      ...extraStreams,
    ],
  });
  children.push(child);
  return child;
}

/**
 * Returns a function that starts the loss and the jitter, which are totals for the whole path.
 *
 * @param {Run} run
 */
export async function startNetwork({ seed, lossFraction = 0, jitterMs = 0, buildDirectory }) {
  const sites = /** @type {Site[]} */ (Object.keys(ADDRESSES));
  for (const site of sites.slice(1)) {
    const { pid } = startProcess(`${site}-namespace`, "receiver", [
      "unshare",
      "--net",
      "sleep",
      "infinity",
    ]);
    namespacePaths[site] = `/proc/${pid}/ns/net`;
    await waitUntil(
      `the namespace of site=${site} exists`,
      () => fs.readlinkSync(namespacePaths[site]) !== fs.readlinkSync(namespacePaths.receiver),
    );
  }
  const emulator = startProcess("link-emulator", "receiver", [
    ...REALTIME_PREFIX,
    `${buildDirectory}/link-emulator`,
    ...[seed, lossFraction / 2, (jitterMs / 2) * 1000].map(String),
    ...sites.map((site) => `${namespacePaths[site]}:${site === "server" ? "0:0" : ACCESS_LINK}`),
  ]);
  for (const site of sites) {
    await waitUntil(`site=${site} has tun0`, () =>
      runCommand(site, ["ip", "link", "show", "tun0"]),
    );
    const script = `ip link set lo up; ip address add ${ADDRESSES[site]}/24 dev tun0
      ip link set tun0 addrgenmode none txqueuelen 4096 up; ip route add default dev tun0`;
    runCommand(site, ["sh", "-ec", script]);
  }
  return () => emulator.kill("SIGUSR1");
}

/** @type {(site: Site) => number} The IP bytes that `site` has sent. */
export function readSentBytes(site) {
  const [link] = JSON.parse(runCommand(site, ["ip", "-json", "-stats", "link", "show", "tun0"]));
  return link.stats64.tx.bytes;
}

/** Returns the mean time for which a hypervisor has withheld each CPU. It shows a disturbed run. */
export function readStolenMs() {
  const stolenTicks = Number(fs.readFileSync("/proc/stat", "utf8").split(/\s+/)[8]);
  return (10 * stolenTicks) / os.cpus().length;
}
