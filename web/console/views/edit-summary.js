// Whose edits are in force or scheduled on each track.

import { listActiveEdits } from "../analysis.js";
import { formatList, formatTime } from "../format.js";

const MAX_LISTED_GROUPS = 6;

/**
 * Returns a description for each track that has edits. Edits of one type and author are counted
 * together, those in force apart from the scheduled ones.
 *
 * @param {import("../types.js").SessionState} state
 * @returns {Map<string, string>}
 */
export function summarizeEdits({ edits, status }) {
  /** @param {import("../types.js").Edit} edit */
  const getFutureTargetUs = ({ target_timestamp_us: targetUs }) =>
    targetUs && targetUs > status.timestamp_us ? targetUs : undefined;
  const tracks = Map.groupBy(listActiveEdits(edits, status.timestamp_us), ({ track }) => track);
  return new Map(
    [...tracks].map(([track, trackEdits]) => {
      const groups = Map.groupBy(trackEdits, (edit) =>
        JSON.stringify([edit.operation.type, edit.author, !getFutureTargetUs(edit)]),
      );
      const descriptions = [...groups.values()].map((group) => {
        const [{ operation, author }] = group;
        const startUs = Math.min(...group.map((edit) => getFutureTargetUs(edit) ?? 0));
        const count = group.length > 1 ? `${group.length} × ` : "";
        return `${count}${operation.type} by ${author}${startUs ? ` from ${formatTime(startUs)}` : ""}`;
      });
      return [track, formatList(descriptions, MAX_LISTED_GROUPS)];
    }),
  );
}
