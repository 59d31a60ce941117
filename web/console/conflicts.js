// Finds the changes of other producers that an action would undo, although no tab need show them.

import { findSubscription, getPublisher } from "./analysis.js";
import { isEqual } from "./layout-merge.js";

/** @import { HistoryEntry, Manifest, Operation, Scene, Subscription } from "./types.js" */
/** @typedef {HistoryEntry & {isOwn: boolean, precedesTab: boolean}} RecentChange */

/**
 * Returns one value for all spellings that the director takes for one name.
 *
 * @param {string} name
 */
export function foldName(name) {
  return name
    .replace(/\p{Default_Ignorable_Code_Point}/gu, "")
    .normalize("NFKC")
    .replace(/\s+/gu, " ")
    .trim();
}

/**
 * Lists the layouts and subscriptions that others have saved since their host's last take, and that
 * a take of the scene `name` would replace. A layout has no `track`. What precedes the tab counts
 * only for a host that shows a scene, so that the set-up of a show does not.
 *
 * @param {Manifest} manifest
 * @param {RecentChange[]} changes
 * @param {string} name
 */
export function listDiscardedChanges(manifest, changes, name) {
  const names = [...manifest.hosts.map((it) => it.host), ...manifest.tracks.map((it) => it.track)];
  const spellings = new Map(names.map((it) => [foldName(it), it]));
  const findSpelling = (text = "") => spellings.get(foldName(text));
  /** @type {Map<string, {host: string, track?: string}>} */
  const saved = new Map();
  for (const { operations, isOwn, precedesTab } of changes) {
    for (const operation of operations) {
      const [host, track] = [findSpelling(operation.host), findSpelling(operation.track)];
      if (operation.op === "take_scene") {
        const [, scene] =
          Object.entries(manifest.scenes).find(
            ([it]) => foldName(it) === foldName(operation.name ?? ""),
          ) ?? [];
        for (const [key, entry] of saved) if (scene?.hosts[entry.host]) saved.delete(key);
      } else if (
        host &&
        (operation.op === "set_layout" || (track && operation.op.endsWith("subscribe")))
      ) {
        const key = JSON.stringify([host, track]);
        if (isOwn || (precedesTab && !manifest.hosts_on_scene?.includes(host))) saved.delete(key);
        else saved.set(key, { host, track });
      }
    }
  }
  const currentScene =
    manifest.current_scene === null ? undefined : manifest.scenes[manifest.current_scene];
  return [...saved.values()].filter(
    (entry) =>
      compareWithScene(manifest, manifest.scenes[name], entry) === "different" &&
      compareWithScene(manifest, currentScene, entry) !== "equal",
  );
}

/**
 * Compares the live layout of `host`, or its subscription of `track`, with that in `scene`.
 *
 * @param {Manifest} manifest
 * @param {Scene | undefined} scene
 * @param {{host: string, track?: string}} entry
 * @returns {"equal" | "different" | "unaffected"}
 */
function compareWithScene(manifest, scene, { host, track }) {
  if (!scene || !Object.hasOwn(scene.hosts, host)) return "unaffected";
  const { layout, subscriptions } = scene.hosts[host];
  if (!track) {
    const live = manifest.hosts.find((it) => it.host === host)?.layout;
    return isEqual(live, layout) ? "equal" : "different";
  }
  const live = findSubscription(manifest, host, track);
  const stored = subscriptions.find((it) => it.track === track);
  // No take removes talkback.
  if (live?.bus === "monitor" && (!stored || stored.standby)) return "unaffected";
  const listSettings = (/** @type {Omit<Subscription, "host"> | undefined} */ it) =>
    it && [it.priority, it.standby, it.quality ?? "slot", it.bus ?? live?.bus ?? "program"];
  return isEqual(listSettings(live), listSettings(stored)) ? "equal" : "different";
}

/**
 * Returns whether `operation` gives one of `hosts` a seat, or changes what its seat shows.
 *
 * @param {Operation} operation
 * @param {string[]} hosts
 */
export function isSeatChange({ op, host, track, bus, layout, scene }, hosts) {
  const sources = (layout?.slots ?? []).flatMap(({ source }) => source ?? []);
  const names = {
    subscribe: bus === "monitor" ? [] : [host, getPublisher(track ?? "")],
    set_layout: [host, ...sources.map(getPublisher)],
    set_scene: Object.keys(scene?.hosts ?? {}),
  }[op];
  return (names ?? []).some((name) => hosts.some((it) => foldName(it) === foldName(name ?? "")));
}
