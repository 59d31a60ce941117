// One network namespace per machine. This process's own namespace routes between them, so nftables
// can drop the packets of any pair while the clients still reach every machine.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { promisify } from "node:util";

import { getTime, logAction, record } from "./record.js";

export const runCommand = promisify(execFile);

const RULES = `table ip faults {
  set blocked { type ipv4_addr . ipv4_addr; }
  set traffic { type ipv4_addr . ipv4_addr; flags dynamic; size 4096; }
  chain forward {
    type filter hook forward priority 0;
    update @traffic { ip saddr . ip daddr counter }
    ip saddr . ip daddr @blocked drop
  }
}`;

let machineCount = 0;

export async function createRouter() {
  await runCommand("sh", ["-ec", "ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward"]);
  await runCommand("nft", [RULES]);
}

/** Returns the machine's `address` and the `pid` that holds its namespace. */
export async function createMachine() {
  const index = ++machineCount;
  const holder = spawn("unshare", ["--net", "sh", "-c", "echo; exec sleep infinity"]);
  await once(holder.stdout, "data");
  const subnet = `10.42.${index}`;
  await runCommand("sh", [
    "-ec",
    `ip link add port${index} type veth peer name eth0 netns ${holder.pid}
     ip address add ${subnet}.1/24 dev port${index}
     ip link set port${index} up
     nsenter --target ${holder.pid} --net sh -ec '
       ip link set lo up; ip address add ${subnet}.2/24 dev eth0; ip link set eth0 up
       ip route add default via ${subnet}.1'`,
  ]);
  return { address: `${subnet}.2`, pid: holder.pid };
}

/** Drops the packets from `sources` to `destinations`, and by default those of the reverse path. */
export async function cutLinks(sources, destinations, { isOneWay = false } = {}) {
  const elements = sources.flatMap((source) =>
    destinations.flatMap((destination) => [
      `${source.address} . ${destination.address}`,
      ...(isOneWay ? [] : [`${destination.address} . ${source.address}`]),
    ]),
  );
  if (elements.length === 0) return;
  await runCommand("nft", [`add element ip faults blocked { ${elements.join(", ")} }`]);
  const formatNames = (machines) => [...new Set(machines.map(({ name }) => name))].join(",");
  logAction(`cut ${formatNames(sources)} ${isOneWay ? "->" : "<->"} ${formatNames(destinations)}`);
}

/** Restores every link, except those between `sources` and `destinations`, in one transaction. */
export async function restoreLinks(sources = [], destinations = []) {
  const commands = sources.flatMap(({ address: first }) =>
    destinations.map(
      ({ address: second }) =>
        `add element ip faults blocked { ${first} . ${second}, ${second} . ${first} }`,
    ),
  );
  await runCommand("nft", [["flush set ip faults blocked", ...commands].join("\n")]);
  logAction(`restore links, except ${commands.length} pairs`);
}

/** Records the IP bytes that each machine has sent to each other one, dropped packets included. */
export async function sampleTraffic() {
  const start = getTime();
  const { stdout } = await runCommand("nft", ["--json", "list set ip faults traffic"]);
  const { set } = JSON.parse(stdout).nftables.find((entry) => entry.set);
  const pairs = (set.elem ?? []).map(({ elem }) => ({
    source: elem.val.concat[0],
    destination: elem.val.concat[1],
    byteCount: elem.counter.bytes,
  }));
  record.trafficSamples.push({ start, end: getTime(), pairs });
}
