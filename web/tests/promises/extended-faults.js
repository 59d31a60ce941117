// Repeatable steps for which the default run has no time.
import { setTimeout as sleep } from "node:timers/promises";

import { formatSubscription } from "./checks/common.js";
import { getTimeMs } from "./clock.js";
import { FAULT_DURATION_MS, findBusiestRelay, startEditBurst } from "./faults.js";

const STATUS_INTERVAL_MS = 100;
const BLACK_HOLE_TIMING = { durationMs: 4000, recoveryMs: 2500 };
const SLOW_DOWNLINK_TIMING = { durationMs: 8000, recoveryMs: 8000 };
const OVERLOAD_TIMING = { durationMs: 6000, recoveryMs: 4000 };
const SLOW_UPLINK_TIMING = { durationMs: 5000, recoveryMs: 2500 };
/** Fits one copy of any host's own tracks. */
const SLOW_UPLINK_BPS = 1_500_000;
/** With headers and audio, cameras of this bitrate need about 120% of all uplinks. */
const OVERLOAD_CAMERA_BPS = 900_000;

async function recordStatuses(run, statuses, durationMs) {
  const endMs = getTimeMs() + durationMs;
  while (getTimeMs() < endMs) {
    await sleep(STATUS_INTERVAL_MS);
    statuses.push({ ...(await run.crew.getResource("status")), timeMs: getTimeMs() });
  }
}

/** Reads the session's status for `durationMs` after `setActive(true)`, and `recoveryMs` longer. */
async function recordImpairment(run, { durationMs, recoveryMs, ...properties }, setActive) {
  const impairment = { ...properties, statuses: [], startMs: getTimeMs() };
  await setActive(true);
  await recordStatuses(run, impairment.statuses, durationMs);
  impairment.endMs = getTimeMs();
  await setActive(false);
  await recordStatuses(run, impairment.statuses, recoveryMs);
  run.record.impairments.push(impairment);
  return impairment;
}

/** Applies `conditions`. `properties.host`, if present, counts as failed for their duration. */
async function impairNetwork(run, properties, conditions) {
  const { host, startMs, endMs } = await recordImpairment(run, properties, (isActive) =>
    run.setConditions(isActive ? conditions : {}),
  );
  if (host) run.record.faults.push({ host, startMs, endMs });
}

/** The relay still receives, and keeps its director connection. */
async function cutRelayUplink(run) {
  const host = await findBusiestRelay(run);
  await startEditBurst(run, host);
  await impairNetwork(
    run,
    { kind: "cutUplink", host: host.name, durationMs: FAULT_DURATION_MS, recoveryMs: 0 },
    { cut: { source: run.hosts.indexOf(host) } },
  );
}

async function limitRelayUplink(run) {
  const host = await findBusiestRelay(run);
  await impairNetwork(
    run,
    { kind: "slowUplink", host: host.name, ...SLOW_UPLINK_TIMING },
    { bottleneck: { source: run.hosts.indexOf(host), capacityBps: SLOW_UPLINK_BPS } },
  );
}

/** Limits one host's downlink to 70% of its subscriptions. */
async function limitDownlink(run) {
  const host = run.chooseItem(run.hosts);
  const tracks = run.record.tracks.filter(({ publisher }) => publisher !== host.name);
  const capacityBps = 0.7 * tracks.reduce((sum, { bitrateBps }) => sum + bitrateBps, 0);
  await impairNetwork(
    run,
    { kind: "slowDownlink", host: host.name, ...SLOW_DOWNLINK_TIMING },
    { bottleneck: { destination: run.hosts.indexOf(host), capacityBps } },
  );
}

async function dropLargeDatagramsOfRelay(run) {
  const host = await findBusiestRelay(run);
  await startEditBurst(run, host);
  await impairNetwork(
    run,
    { kind: "blackHoleHost", host: host.name, ...BLACK_HOLE_TIMING },
    { blackHole: { source: run.hosts.indexOf(host) } },
  );
}

/** Impairs the link from the publisher of a large camera to its first child. Neither host fails. */
async function dropLargeDatagramsOnLink(run) {
  const { hosts, tracks } = run.record;
  const { routes } = await run.crew.getResource("plan");
  const { nodes } = routes.find(({ track }) => track === tracks[0].name);
  const ends = nodes.slice(0, 2).map(({ host }) => host);
  const [source, destination] = ends.map((host) => hosts.indexOf(host));
  // Only a toggled track can lack another subscriber that forwards it.
  const sheddable = tracks
    .filter(({ isToggled, publisher }) => isToggled && ends.includes(publisher))
    .flatMap(({ name }) => ends.map((host) => formatSubscription({ host, track: name })));
  await impairNetwork(
    run,
    { kind: "blackHoleLink", ends, sheddable, ...BLACK_HOLE_TIMING },
    { blackHole: { source, destination } },
  );
}

/** Raises the declared and the actual bitrate of every camera, so that the demand does not fit. */
async function overloadUplinks(run) {
  const cameras = run.record.tracks.filter(({ kind }) => kind === "video");
  const sheddable = cameras.flatMap(({ name }) =>
    run.record.hosts.map((host) => formatSubscription({ host, track: name })),
  );
  const setActive = async (isActive) => {
    const getBitrateBps = (track) => (isActive ? OVERLOAD_CAMERA_BPS : track.bitrateBps);
    const configureEncoders = () => {
      for (const track of cameras) {
        run.hostClients.get(track.publisher).bitrateFactor =
          getBitrateBps(track) / track.bitrateBps;
      }
    };
    // An encoder never exceeds the saved bitrate.
    if (!isActive) configureEncoders();
    await run.crew.submitChange(
      cameras.map((track) => ({
        op: "update_track",
        track: track.name,
        bitrate_bps: getBitrateBps(track),
      })),
    );
    configureEncoders();
  };
  await recordImpairment(run, { kind: "overload", sheddable, ...OVERLOAD_TIMING }, setActive);
}

export const EXTENDED_STEPS = [
  cutRelayUplink,
  limitDownlink,
  limitRelayUplink,
  dropLargeDatagramsOfRelay,
  dropLargeDatagramsOnLink,
  overloadUplinks,
];
