// Talkback, as operations on the subscriptions of the monitor bus.

import { findSubscription, getPublisher, listPerformers } from "./analysis.js";
import { formatList } from "./format.js";

/** @import { Manifest } from "./types.js" */

/** @param {Manifest} manifest */
export function listAudioTracks({ tracks }) {
  return tracks.filter(({ kind }) => kind === "audio").map(({ track }) => track);
}

/**
 * False for the crew's microphone.
 *
 * @param {Manifest} manifest
 * @param {string} track
 */
export function isPartOfShow({ hosts, subscriptions }, track) {
  return (
    subscriptions.some((entry) => entry.track === track && entry.bus !== "monitor") ||
    hosts.some(({ host, layout }) => host === getPublisher(track) && layout.slots.length > 0)
  );
}

/**
 * Returns whose audio a break keeps off air, or "" outside breaks.
 *
 * @param {Manifest} manifest
 */
export function describeBreak(manifest) {
  const { hosts_in_break: names = [], session_in_break: isSessionWide } = manifest;
  if (isSessionWide && names.length === listPerformers(manifest).length)
    return "Off air: all audio";
  const parts = [...names, ...(isSessionWide ? ["any new host"] : [])];
  return parts.length > 0 ? `Off air: the audio of ${formatList(parts, 10)}` : "";
}

/**
 * Lists the hosts that play `track` from their monitor bus.
 *
 * @param {Manifest} manifest
 * @param {string} track
 */
export function listListeners({ subscriptions }, track) {
  return subscriptions
    .filter((entry) => entry.track === track && entry.bus === "monitor" && !entry.standby)
    .map(({ host }) => host);
}

/**
 * Makes exactly `hosts` the listeners of `track`. A host that has it on its program keeps it there.
 *
 * @param {Manifest} manifest
 * @param {string} track
 * @param {string[]} hosts
 */
export function buildTalkOperations(manifest, track, hosts) {
  const additions = hosts.flatMap((host) => {
    const { standby = true, priority = 0 } = findSubscription(manifest, host, track) ?? {};
    return standby ? { op: "subscribe", host, track, priority, bus: "monitor" } : [];
  });
  const removed = listListeners(manifest, track).filter((host) => !hosts.includes(host));
  return [...additions, ...removed.map((host) => ({ op: "unsubscribe", host, track }))];
}
