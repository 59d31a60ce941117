// The badges in the page header, which every tab shows.

import { DEGRADATION_STATES, listShowHosts } from "./analysis.js";
import { getToken } from "./api.js";
import { createButton } from "./buttons.js";
import { createBadge, renderChildren } from "./elements.js";
import { getReplica } from "./replicas.js";
import { describeBreak } from "./talkback.js";
import { getTallies } from "./tally.js";

const summary = /** @type {HTMLElement} */ (document.querySelector("#summary"));

/** @param {import("./session.js").Session} [session] Absent if no current state is known. */
export function showSummary(session) {
  const badges = session ? listBadges(session) : [];
  const { origin } = getReplica();
  renderChildren(summary, [badges, origin], () => [
    origin === location.origin ? "" : createReplicaButton(origin),
    ...badges.map(([text, className]) => createBadge(text, className)),
  ]);
}

/** @param {import("./session.js").Session} session */
function listBadges({ state, isReadOnly }) {
  const { manifest, status } = state;
  const hosts = listShowHosts(status);
  const upCount = hosts.filter((host) => host.state === "up").length;
  const missingCount = [...getTallies(state).values()].filter(
    ({ missingAt }) => missingAt.size > 0,
  ).length;
  const badges = [
    status.restore_unconfirmed && ["restore not confirmed", "alarm"],
    describeBreak(manifest) !== "" && ["break", "alarm"],
    missingCount > 0 && [`${missingCount} source${missingCount > 1 ? "s" : ""} missing`, "alarm"],
    status.packet_losses.length > 0 && ["packet loss", "warning"],
    ...DEGRADATION_STATES.map(
      (name) => status[name].length > 0 && [`${status[name].length} ${name}`, name],
    ),
    [`${upCount}/${hosts.length} hosts up`, upCount === hosts.length ? "up" : "down"],
    [`version ${status.manifest_version}`, ""],
    isReadOnly && ["read-only", ""],
  ];
  return badges.filter((badge) => badge !== false);
}

/** @param {string} origin */
function createReplicaButton(origin) {
  const openReplica = () => {
    const parameters = new URLSearchParams(location.hash.slice(1));
    parameters.set("token", getToken() ?? "");
    location.replace(`${origin}/#${parameters}`);
  };
  return createButton(`Director changed to ${new URL(origin).host}`, openReplica, {
    className: "badge warning",
    title: `${location.host} did not answer, so a reload may fail. Click to load this page from the other director.`,
  });
}
