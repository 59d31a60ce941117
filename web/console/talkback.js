// Talkback, as operations on the subscriptions of the monitor bus.

import { findSubscription, getPublisher, listPerformers } from "./analysis.js";
import { formatList } from "./format.js";

/** @import { HistoryEntry, Manifest } from "./types.js" */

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
 * Returns the track that can only be the crew's microphone, or "". An invited guest who waits for
 * a seat is no part of the show either, but has a camera.
 *
 * @param {Manifest} manifest
 */
export function findCrewMicrophone(manifest) {
  const stored = Object.values(manifest.scenes)
    .flatMap(({ hosts }) => Object.values(hosts))
    .flatMap(({ subscriptions }) => subscriptions.filter(({ bus }) => bus !== "monitor"));
  const shown = [...stored, ...manifest.tracks.filter(({ kind }) => kind === "video")];
  const performers = new Set(shown.map(({ track }) => getPublisher(track)));
  const tracks = listAudioTracks(manifest).filter(
    (track) => !performers.has(getPublisher(track)) && !isPartOfShow(manifest, track),
  );
  return tracks.length === 1 ? tracks[0] : "";
}

/**
 * Returns the listeners of each audio track that has some.
 *
 * @param {Manifest} manifest
 */
export function listTalkback(manifest) {
  return listAudioTracks(manifest)
    .map((track) => ({ track, hosts: listListeners(manifest, track) }))
    .filter(({ hosts }) => hosts.length > 0);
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
export function listListeners(manifest, track) {
  const performers = new Set(listPerformers(manifest));
  return manifest.subscriptions
    .filter(({ host }) => performers.has(host))
    .filter((entry) => entry.track === track && entry.bus === "monitor" && !entry.standby)
    .map(({ host }) => host);
}

/**
 * Makes exactly `hosts` the listeners of `track`. A host that has it on its program keeps it there.
 *
 * @param {Manifest} manifest
 * @param {string} track
 * @param {string[]} hosts
 * @param {HistoryEntry[]} history
 */
export function buildTalkOperations(manifest, track, hosts, history) {
  const additions = hosts.flatMap((host) => {
    const { standby = true, priority = 0 } = findSubscription(manifest, host, track) ?? {};
    return standby ? { op: "subscribe", host, track, priority, bus: "monitor" } : [];
  });
  const removed = listListeners(manifest, track).filter((host) => !hosts.includes(host));
  return [
    ...additions,
    ...removed.map((host) => {
      if (!wasOnStandby(manifest, history, host, track)) return { op: "unsubscribe", host, track };
      const { priority } = findSubscription(manifest, host, track) ?? {};
      return { op: "subscribe", host, track, priority, standby: true, bus: "program" };
    }),
  ];
}

/**
 * Returns whether talkback has replaced a standby subscription: by the last change that concerns
 * it, or else by the current scene.
 *
 * @param {Manifest} manifest
 * @param {HistoryEntry[]} history
 * @param {string} host
 * @param {string} track
 */
function wasOnStandby({ scenes, current_scene: currentScene }, history, host, track) {
  const findSceneHost = (/** @type {string | null | undefined} */ name) =>
    scenes[name ?? ""]?.hosts?.[host];
  const operations = history.flatMap((entry) => entry.operations);
  const index = operations.findLastIndex((it) =>
    it.op === "take_scene"
      ? findSceneHost(it.name)
      : (it.op === "add_host" && it.host === host) ||
        (it.op === "add_track" && it.track === track) ||
        (it.op.endsWith("subscribe") &&
          it.host === host &&
          it.track === track &&
          it.bus !== "monitor"),
  );
  const last = operations[index];
  if (last && last.op !== "take_scene") return last.standby === true;
  const name = last?.name ?? currentScene;
  // A scene that has changed since says nothing about its take.
  if (operations.slice(index + 1).some((it) => it.op === "set_scene" && it.name === name))
    return false;
  const { subscriptions = [] } = findSceneHost(name) ?? {};
  return subscriptions.some((it) => it.track === track && it.standby);
}
