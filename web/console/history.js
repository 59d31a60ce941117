// Bounds the history that a tab keeps, without forgetting who last changed a value.

/** @import { HistoryEntry } from "./types.js" */

/** The latest changes, which keep all their operations. */
export const COMPLETE_ENTRY_COUNT = 100;

/**
 * Reduces the older entries to the takes, layouts and subscriptions that no later one has replaced.
 *
 * @param {HistoryEntry[]} history
 */
export function compactHistory(history) {
  const keys = new Set();
  const older = history
    .slice(0, -COMPLETE_ENTRY_COUNT)
    .reverse()
    .flatMap((entry) => {
      const operations = entry.operations.toReversed().filter(({ op, host, track, name, bus }) => {
        if (!["take_scene", "set_layout", "subscribe", "unsubscribe"].includes(op)) return false;
        // Talkback gives back the subscription that it has replaced.
        const key = [host, track, name, bus === "monitor"].join("\n");
        return !keys.has(key) && keys.add(key);
      });
      return operations.length > 0 ? { ...entry, operations: operations.reverse() } : [];
    });
  return [...older.reverse(), ...history.slice(-COMPLETE_ENTRY_COUNT)];
}
