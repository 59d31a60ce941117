// Lists the subscriptions that a plan does not fully serve, by state and cause.

import { createElement } from "../../common/dom.js";
import { DEGRADATION_STATES } from "../analysis.js";
import { createBadge, createTable } from "../elements.js";
import { formatList } from "../format.js";

/** @type {Record<string, string>} */
const CAUSES = {
  uplink_capacity: "The uplinks are full",
  downlink_capacity: "The subscriber's downlink is full",
  backup_capacity: "No uplink has room for a backup",
  delay_budget: "Every path is too slow",
  no_link: "The hosts cannot reach each other",
  route_transition: "An earlier route is still in use",
  publisher_down: "The publisher is not connected",
  subscriber_down: "The subscriber is not connected",
};
const SUMMARY_LENGTH = 3;

/** @param {import("../types.js").Degradations} degradations */
export function createDegradationTable(degradations) {
  const rows = DEGRADATION_STATES.flatMap((state) =>
    [...new Set(degradations[state].map(({ cause }) => cause))].map((cause) => {
      const names = degradations[state]
        .filter((entry) => entry.cause === cause)
        .map(({ host, track }) => `${track} → ${host}`);
      const summary = formatList(names, SUMMARY_LENGTH);
      const rest = names.slice(SUMMARY_LENGTH).join(", ");
      return [
        createBadge(state),
        CAUSES[cause] ?? cause,
        rest ? createElement("details", {}, createElement("summary", {}, summary), rest) : summary,
      ];
    }),
  );
  return createTable(
    ["State", "Why", "Subscriptions"],
    rows,
    "Every subscription is served at full quality and protected.",
  );
}
