// Says in the talent's words where one of their tracks goes, and what is wrong with it.

/** @import { Source } from "./source.js" */
/** @import { Notice, Show } from "./types.js" */
import { text } from "./language.js";
import { countAudience, countUnserved, reachesDirector } from "./tally.js";

/** The time in which a device that was just opened must send its first frame. */
const START_TIMEOUT_MS = 3000;
/** The time after which the host's status no longer lists a track that this page has stopped. */
const RELEASE_TIMEOUT_MS = 3000;

/** @typedef {{tone: "live" | "ready" | "hidden" | "idle", label: string}} Tally */

/**
 * @param {Source} source
 * @param {Show} show
 * @param {boolean} isOnAir
 * @returns {Tally}
 */
export function describeTally(source, show, isOnAir) {
  const isVideo = source.track.kind === "video";
  if (!hasOtherEncoder(source, show)) {
    if (!source.media) return { tone: "idle", label: text.notSending };
    if (source.settings.isHidden) {
      return { tone: "hidden", label: isVideo ? text.hidden : text.muted };
    }
    if (!isOnAir) return { tone: "idle", label: text.previewOnly };
    const { state } = source.status;
    if (state !== "publishing") {
      const hasFailed =
        state === "refused" ||
        state === "encoder_failed" ||
        hasLostSignal(source) ||
        Boolean(show.outage);
      return { tone: "hidden", label: hasFailed ? text.notSending : text.connecting };
    }
  }
  if (isRemovedByCrew(source, show)) {
    return { tone: "hidden", label: isVideo ? text.hiddenByCrew : text.mutedByCrew };
  }
  const { broadcastCount, headphoneCount, outputCount } = countAudience(show, source.track);
  if (broadcastCount > 0) return { tone: "live", label: text.onAirIn(broadcastCount) };
  // A voice leaves the monitor bus only at its publisher, but any host can cut to a picture.
  if (outputCount > 0 || (isVideo && !reachesDirector(show.status)))
    return { tone: "live", label: text.possiblyOnAir };
  const label = headphoneCount > 0 ? text.inHeadphones(headphoneCount) : text.ready;
  return { tone: "ready", label };
}

/**
 * @param {Tally["tone"][]} tones Those of all sources.
 * @param {boolean} isOnAir
 * @param {boolean} hasOutage
 * @returns {Tally}
 */
export function describePageTally(tones, isOnAir, hasOutage) {
  if (tones.includes("live")) return { tone: "live", label: text.onAir };
  if (!isOnAir) return { tone: "idle", label: text.offAir };
  if (hasOutage) return { tone: "hidden", label: text.noConnection };
  if (tones.every((tone) => tone === "idle")) return { tone: "idle", label: text.nothingSent };
  return { tone: "ready", label: text.standby };
}

/** @param {Source} source */
function hasLostSignal({ media, openedAtMs, status }) {
  const hasStarted = media !== null && performance.now() - openedAtMs > START_TIMEOUT_MS;
  return hasStarted && status.state === "no_signal";
}

/**
 * Returns whether an encoder or another browser sends the track, which the page cannot mute.
 *
 * @param {Source} source
 * @param {Show} show
 */
export function hasOtherEncoder({ name, track, status, activeAtMs }, show) {
  const isReleased = performance.now() - activeAtMs > RELEASE_TIMEOUT_MS;
  if (isReleased && show.status.tracks_with_source.includes(track.track)) return true;
  return (
    status.state !== "publishing" &&
    show.connections.some(
      ({ role, open, streams }) =>
        role === "encoder" && open && streams.some((it) => it.track === name),
    )
  );
}

/**
 * @param {Source} source
 * @param {Show} show
 */
export function listOperations({ track }, { edits }) {
  return (edits.get(track.track) ?? []).map(({ operation }) => operation);
}

/**
 * @param {Source} source
 * @param {Show} show
 */
export function isRemovedByCrew(source, show) {
  return listOperations(source, show).some(({ type }) => type === "blank" || type === "mute");
}

/**
 * @param {Source} source
 * @param {Show} show
 * @returns {Notice[]}
 */
export function listSourceNotices(source, show) {
  const { fault, status, track } = source;
  const operations = listOperations(source, show);
  const types = new Set(operations.map(({ type }) => type));
  const gainDb = operations.reduce((sum, it) => sum + (it.type === "gain" ? it.gain_db : 0), 0);
  const { broadcastCount, headphoneCount } = countAudience(show, track);
  const isOverBitrate = show.status.tracks_over_bitrate.includes(track.track);
  const unservedCount = status.state === "publishing" ? countUnserved(show, track) : 0;
  const hasOther = hasOtherEncoder(source, show);
  /** @type {[Notice["severity"], string | boolean | null][]} */
  const candidates = [
    ["error", fault && text[fault]],
    ["error", hasLostSignal(source) && text.noSignal],
    ["error", status.state === "encoder_failed" && `${text.encoderFailed} (${status.detail})`],
    ["error", status.state === "refused" && `${text.refused} (${status.detail})`],
    ["warning", status.state === "publishing" && status.isCongested && text.congested],
    ["warning", status.state === "publishing" && status.isOverBitrate && text.tooDetailed],
    ["warning", unservedCount > 0 && text.unserved(unservedCount)],
    ["warning", hasOther && isOverBitrate && text.overBitrate(track.bitrate_bps / 1000)],
    ["warning", hasOther && text.otherEncoder],
    ["warning", types.has("blank") && text.crewBlank],
    ["warning", types.has("mute") && text.crewMute],
    ["info", broadcastCount > 0 && headphoneCount > 0 && text.inHeadphones(headphoneCount)],
    ["info", types.has("mask") && text.crewMask],
    ["info", types.has("crop") && text.crewCrop],
    ["info", gainDb !== 0 && text.crewGain(`${gainDb > 0 ? "+" : ""}${+gainDb.toFixed(1)}`)],
  ];
  return candidates.flatMap(([severity, it]) =>
    typeof it === "string" ? [{ severity, text: it }] : [],
  );
}
