/** @import { Show, Track } from "./types.js" */

/**
 * Counts the present hosts whose broadcast uses one of this host's tracks, this host included, and
 * the others that play it only in their headphones. `outputCount` counts those that do not draw a
 * picture, and whose `/v1/output` can still air it. A host that the plan does not serve
 * is in no count. A guest's own layout and mix count only while a broadcast reads them.
 *
 * @param {Show} show
 * @param {Track} track
 */
export function countAudience(
  { manifest, composition, status, connections, unservedKeys, isGuest, pageState },
  { track, kind },
) {
  const absentHosts = new Set(composition?.absent_hosts);
  const requested = manifest.subscriptions.filter(
    (it) => it.track === track && it.host !== status.name && !absentHosts.has(it.host),
  );
  const subscriptions = requested.filter(({ host }) => !unservedKeys?.has(`${host}/${track}`));
  const hasOwnOutput = connections.some(
    ({ role, open, streams }) =>
      role === "output" && open && streams.some((it) => it.track === track),
  );
  const hasOwnBroadcast = !isGuest || pageState.has_program_reader || hasOwnOutput;
  if (kind === "video") {
    const receivers = subscriptions.filter(({ bus }) => bus !== "monitor").map(({ host }) => host);
    const viewers = manifest.hosts
      .filter(({ layout }) => layout.slots.some(({ source }) => source === track))
      .map(({ host }) => host)
      .filter((host) => (host === status.name && hasOwnBroadcast) || receivers.includes(host));
    const outputs = [...receivers, ...(hasOwnOutput ? [status.name] : [])];
    const outputCount = outputs.filter((host) => !viewers.includes(host)).length;
    return { broadcastCount: viewers.length, headphoneCount: 0, outputCount };
  }
  const listeners = subscriptions.filter(({ standby }) => !standby);
  if (composition?.off_air_tracks.includes(track)) {
    return { broadcastCount: 0, headphoneCount: listeners.length, outputCount: 0 };
  }
  const headphoneCount = listeners.filter(({ bus }) => bus === "monitor").length;
  return {
    broadcastCount: Number(hasOwnBroadcast) + listeners.length - headphoneCount,
    headphoneCount,
    outputCount: 0,
  };
}

/**
 * Counts the present hosts that subscribe to `track` for their broadcast, and do not get it.
 *
 * @param {Show} show
 * @param {Track} track
 */
export function countUnserved({ manifest, composition, unservedKeys }, { track }) {
  return manifest.subscriptions.filter(
    (it) =>
      it.track === track &&
      !it.standby &&
      it.bus !== "monitor" &&
      unservedKeys?.has(`${it.host}/${track}`) &&
      !composition?.absent_hosts.includes(it.host),
  ).length;
}

/**
 * Without a director, the host's manifest may be out of date.
 *
 * @param {Show["status"]} status
 */
export function reachesDirector(status) {
  return status.director_connected || status.director_proxy !== null;
}
