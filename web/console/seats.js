// The operations with which two hosts exchange their seats in a show.

/** @import { Layout } from "../common/protocol.js" */
/** @import { Manifest, Operation } from "./types.js" */

import { getPublisher } from "./analysis.js";
import { isEqual, replaceSlotSource } from "./layout-merge.js";

/**
 * Lists the tracks that `operations` add beside a host's only one of their kind. An encoder whose
 * URL names no track can no longer choose between them.
 *
 * @param {Manifest} manifest
 * @param {Operation[]} operations
 */
export function listAmbiguousTracks({ tracks }, operations) {
  return operations.flatMap(({ op, track = "", kind }) => {
    if (op !== "add_track") return [];
    const existing = tracks.filter(
      (it) => it.kind === kind && getPublisher(it.track) === getPublisher(track),
    );
    return existing.length === 1 ? { added: track, existing: existing[0].track } : [];
  });
}

/**
 * Gives each of the two hosts the other's slots, subscribers, subscriptions and layout, live and in
 * every scene. A host's name in a label follows. A seat is on the program bus: each host keeps
 * its monitor subscriptions, and also gets the talkback that the other has from a third host.
 *
 * @param {Manifest} manifest
 * @param {string} first
 * @param {string} second
 * @returns {Operation[]}
 */
export function buildSeatSwap(manifest, first, second) {
  const partners = new Map([
    [first, second],
    [second, first],
  ]);
  const swapHost = (/** @type {string} */ host) => partners.get(host) ?? host;
  /** @type {Map<string, Operation[]>} The operations that add each missing track. */
  const trackAdditions = new Map();

  /** @param {string} track */
  function swapTrack(track) {
    const publisher = getPublisher(track);
    const swapped = swapHost(publisher) + track.slice(publisher.length);
    const template = manifest.tracks.find((entry) => entry.track === track);
    if (template && !manifest.tracks.some((entry) => entry.track === swapped)) {
      const { kind, bitrate_bps, renditions, max_input_delay_ms } = template;
      trackAdditions.set(swapped, [
        { op: "add_track", track: swapped, kind, bitrate_bps, renditions },
        { op: "set_input_delay", track: swapped, max_input_delay_ms },
      ]);
    }
    return swapped;
  }

  const swapLayout = (/** @type {Layout} */ layout) => ({
    ...layout,
    slots: layout.slots.map((slot) => {
      const swapped = slot.source ? replaceSlotSource(slot, swapTrack(slot.source)) : slot;
      return partners.has(slot.label ?? "")
        ? { ...swapped, label: swapHost(slot.label ?? "") }
        : swapped;
    }),
  });

  /** @type {Operation[]} */
  const operations = [];
  /** @param {{host: string, track: string}} subscription */
  const getKey = ({ host, track }) => `${host}/${track}`;
  const current = new Map(manifest.subscriptions.map((it) => [getKey(it), it]));
  const program = manifest.subscriptions.filter(({ bus }) => bus !== "monitor");
  const monitor = manifest.subscriptions.filter(({ bus }) => bus === "monitor");
  const talkback = monitor.filter(({ track }) => !partners.has(getPublisher(track)));
  // Later entries take precedence.
  const expected = new Map(
    [
      ...talkback.map((it) => ({ ...it, host: swapHost(it.host) })),
      ...monitor,
      ...program.map((it) => ({ ...it, host: swapHost(it.host), track: swapTrack(it.track) })),
    ].map((it) => [getKey(it), it]),
  );
  for (const [key, subscription] of expected) {
    if (!isEqual(current.get(key), subscription))
      operations.push({ op: "subscribe", bus: "program", ...subscription });
  }
  for (const { host, track } of program.filter((it) => !expected.has(getKey(it)))) {
    operations.push({ op: "unsubscribe", host, track });
  }
  const layouts = new Map(manifest.hosts.map(({ host, layout }) => [host, layout]));
  for (const [previousHost, previousLayout] of layouts) {
    const [host, layout] = [swapHost(previousHost), swapLayout(previousLayout)];
    if (!isEqual(layouts.get(host), layout)) operations.push({ op: "set_layout", host, layout });
  }
  const monitorKeys = new Set(
    [...monitor, ...expected.values()].filter(({ bus }) => bus === "monitor").map(getKey),
  );
  for (const [name, { hosts }] of Object.entries(manifest.scenes)) {
    const [previous, entries] = [false, true].map((isSwapped) =>
      Object.entries(hosts).map(([host, { subscriptions, layout }]) => [
        isSwapped ? swapHost(host) : host,
        {
          // Without a bus, a stored scene would take that of the host's current subscription.
          // Stating each one would make the change of a large show exceed the size of a request.
          subscriptions: subscriptions.map(({ track, bus = "program", ...settings }) => {
            const storedTrack = isSwapped ? swapTrack(track) : track;
            const key = getKey({ host: isSwapped ? swapHost(host) : host, track: storedTrack });
            const isStated = bus !== "program" || monitorKeys.has(key);
            return { ...settings, bus: isStated ? bus : undefined, track: storedTrack };
          }),
          layout: isSwapped ? swapLayout(layout) : layout,
        },
      ]),
    );
    if (!isEqual(previous, entries))
      operations.push({ op: "set_scene", name, scene: { hosts: Object.fromEntries(entries) } });
  }
  // This follows `set_scene`, or `leave_scene` would end the current scene.
  const [isFirstOnScene, isSecondOnScene] = [first, second].map((host) =>
    Boolean(manifest.hosts_on_scene?.includes(host)),
  );
  if (isFirstOnScene !== isSecondOnScene) {
    const host = isFirstOnScene ? first : second;
    operations.push({ op: "enter_scene", host: swapHost(host) }, { op: "leave_scene", host });
  }
  return [...[...trackAdditions.values()].flat(), ...operations];
}
