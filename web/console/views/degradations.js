// Lists the subscriptions that a plan does not fully serve, by state and cause.

import { createElement } from "../../common/dom.js";
import { DEGRADATION_STATES } from "../analysis.js";
import { createBadge, createTable } from "../elements.js";
import { describeCause, formatList } from "../format.js";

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
        describeCause(cause),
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
