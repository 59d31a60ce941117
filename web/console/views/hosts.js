// Each host's uplink, delay and bad links, and what is shed or unprotected.

import { createElement } from "../../common/dom.js";
import { BAD_ROUND_TRIP_US, DEGRADATION_STATES, computePathDelays } from "../analysis.js";
import { createBadge, createBox, createFilter, createTable, renderChildren } from "../elements.js";
import {
  describePacketLoss,
  describeReleases,
  formatIdentifier,
  formatList,
  formatMbps,
} from "../format.js";
import { describeEncoder } from "../tally.js";
import { createDegradationTable } from "./degradations.js";

/** @import { HostStatus, View } from "../types.js" */

/**
 * @param {import("../session.js").Session} session
 * @returns {View}
 */
export function createHostsView(session) {
  const degradations = createBox("");
  const hosts = createBox("");
  const filter = createFilter("Filter hosts", update);

  function update() {
    const { status, plan } = session.state;
    renderChildren(
      degradations,
      DEGRADATION_STATES.map((state) => status[state]),
      () => [createDegradationTable(status)],
    );
    const delays = plan.routes.map((route) => computePathDelays(route, status));
    const upHosts = new Set(
      status.hosts.filter(({ state }) => state === "up").map(({ host }) => host),
    );
    const rows = status.hosts
      .filter(({ host }) => filter.matches(host))
      .map((host) => {
        const cells = [host.host, createBadge(formatIdentifier(host.state), host.state)];
        if (host.release)
          return [...cells, "", "", "", createBox("problem", describeReleases(host, status))];
        if (host.state !== "up") return [...cells, "", "", "", ""];
        if (!host.measurement)
          return [...cells, "", "", "", createBox("problem", "no current report")];
        const { send_rate_bps: sendRateBps, uplink_estimate_bps: estimateBps } = host.measurement;
        const losses = status.packet_losses.filter(({ sender, receiver }) =>
          [sender, receiver].includes(host.host),
        );
        const problems = [
          ...losses.map(describePacketLoss),
          ...listProblems(host.measurement, upHosts),
        ];
        return [
          ...cells,
          createLoadBar(host, estimateBps),
          `${formatMbps(sendRateBps)} of ${formatMbps(estimateBps)} Mbps`,
          `${Math.max(0, ...delays.map((delay) => delay.get(host.host) ?? 0))} ms`,
          createBox("problem", formatList(problems, 3)),
        ];
      });
    const headings = [
      "Host",
      "State",
      "Planned load and backup reserve",
      "Sending",
      "Longest path",
      "Problems",
    ];
    hosts.replaceChildren(createTable(headings, rows, "No host"));
  }

  return {
    element: createBox(
      "",
      createElement("h2", {}, "Subscriptions"),
      degradations,
      createElement("h2", {}, "Hosts"),
      createBox("toolbar", filter.element),
      hosts,
    ),
    update,
  };
}

/**
 * @param {HostStatus} host
 * @param {number} uplinkBps
 */
function createLoadBar({ planned_bps: planned, reserve_bps: reserve }, uplinkBps) {
  const parts = Object.entries({ planned, reserve }).map(([className, bitsPerSecond]) => {
    const part = createBox(className);
    part.style.width = `${(100 * bitsPerSecond) / uplinkBps}%`;
    return part;
  });
  return createElement(
    "div",
    {
      className: "load-bar",
      title: `${formatMbps(planned)} Mbps planned, ${formatMbps(reserve)} Mbps in reserve`,
    },
    ...parts,
  );
}

/**
 * @param {NonNullable<HostStatus["measurement"]>} measurement
 * @param {Set<string>} upHosts
 */
function listProblems(measurement, upHosts) {
  const problems = [
    ...measurement.encoders
      .filter(({ state }) => state === "stopped" || state === "refused")
      .map((encoder) => `${encoder.track}: ${describeEncoder(encoder)}`),
    ...(measurement.refused_input ? [`refused input: ${measurement.refused_input}`] : []),
    ...measurement.tracks_over_bitrate.map((track) => `${track} exceeds its bitrate`),
  ];
  if (measurement.uplink_estimate_bps < measurement.uplink_limit_bps) {
    problems.push(`uplink is below its limit of ${formatMbps(measurement.uplink_limit_bps)} Mbps`);
  }
  if (measurement.downlink_estimate_bps) {
    problems.push(`downlink carries only ${formatMbps(measurement.downlink_estimate_bps)} Mbps`);
  }
  for (const link of measurement.links.filter(({ peer }) => upHosts.has(peer))) {
    if (!link.reachable) problems.push(`cannot reach ${link.peer}`);
    else if (link.round_trip_us >= BAD_ROUND_TRIP_US)
      problems.push(`${Math.round(link.round_trip_us / 1000)} ms round trip to ${link.peer}`);
  }
  return problems;
}
