/** @import { Composition } from "./messages.js" */

const WHOLE_PAGE = { x: 0, y: 0, width: 1, height: 1 };
/** The host batches frames, but passes each on this long before it is due. */
const DECODING_MARGIN_MS = 150;

/** @typedef {ReturnType<typeof selectMedia>} Selection */
/** @typedef {{ width: number, height: number } | null} CanvasSize Null for the page's own size. */

/**
 * Returns what a page plays: the whole layout or, scaled to the page, the slot named `slotName`.
 *
 * @param {Composition} composition
 * @param {{ slotName: string | null, isMonitor: boolean, isOffAir: boolean, delayMs: number }} options
 */
export function selectMedia(composition, { slotName, isMonitor, isOffAir, delayMs }) {
  const { host, layout, monitor_subscriptions: monitorSubscriptions } = composition;
  const subscriptions = [...composition.subscriptions, ...(isMonitor ? monitorSubscriptions : [])];
  const ownTracks = [...composition.own_video_tracks, ...composition.own_audio_tracks];
  const slots =
    slotName === null
      ? layout.slots
      : layout.slots
          .filter(({ name }) => isSameName(name, slotName))
          .map((slot) => ({ ...slot, region: WHOLE_PAGE }));
  /** @type {(kind: string, standby: boolean) => string[]} */
  const listTracks = (kind, standby) =>
    subscriptions
      .filter((entry) => entry.kind === kind && entry.standby === standby)
      .map(({ track }) => track);
  const standbyVideoTracks = listTracks("video", true);
  const videoTracks = [
    ...listTracks("video", false),
    ...standbyVideoTracks,
    ...composition.own_video_tracks,
  ];
  const audioTracks = [...listTracks("audio", false), ...composition.own_audio_tracks];
  const receivedTracks = [...subscriptions.map(({ track }) => track), ...ownTracks];
  /** @param {string | null} track */
  const isReceived = (track) => track !== null && receivedTracks.includes(track);
  const warnings = slots
    .filter(({ source }) => source !== null && !isReceived(source))
    .map(({ name, source }) => `slot="${name}" shows ${source}, which ${host} does not receive`);
  if (slots.length === 0) {
    warnings.push(`The layout of ${host} has no slot${slotName === null ? "" : `="${slotName}"`}`);
  }
  /** @type {(isOwn: boolean, filter: Record<string, string>) => string} */
  const buildFramePath = (isOwn, filter) => {
    const batchDelayMs = String(Math.max(0, delayMs - DECODING_MARGIN_MS));
    const query = new URLSearchParams({ ...filter, edits: "merged", batch_delay_ms: batchDelayMs });
    if (isMonitor) query.set("bus", "monitor");
    if (isOwn && isOffAir) query.set("preview", "true");
    return `${isOwn ? "/v1/published-frames" : "/v1/frames"}?${query}`;
  };
  return {
    slots,
    background: slotName === null ? layout.background : null,
    canvasSize: slotName === null ? (layout.canvas_size ?? null) : null,
    /** The tracks that are shown or mixed. */
    programTracks: [
      ...slots.flatMap(({ source }) => source ?? []).filter(isReceived),
      ...audioTracks,
    ],
    standbyVideoTracks,
    // A broadcast may have a page per slot, which must not each receive every track.
    bufferedVideoTracks: slotName === null ? videoTracks : standbyVideoTracks,
    /** Returns the WebSockets that carry the frames of `tracks`. */
    listVideoPaths: (/** @type {string[]} */ tracks) =>
      slotName === null
        ? [false, true].map((isOwn) => buildFramePath(isOwn, { kind: "video" }))
        : tracks.map((track) => buildFramePath(ownTracks.includes(track), { track })),
    audioTracks,
    standbyAudioTracks: listTracks("audio", true),
    audioPaths: [false, true].map((isOwn) => buildFramePath(isOwn, { kind: "audio" })),
    /** False once the crew has removed `track` from the session. */
    hasTrack: (/** @type {string} */ track) =>
      isReceived(track) ||
      [...composition.unsubscribed_tracks, ...composition.off_air_tracks].includes(track) ||
      monitorSubscriptions.some((entry) => entry.track === track),
    isPublisherAbsent: (/** @type {string} */ track) =>
      composition.absent_hosts.some((name) => track.startsWith(`${name}/`)),
    isReceived,
    warnings,
    slotError: slotName === null ? null : checkSlotName(composition, slotName),
  };
}

/**
 * Returns an error unless the layout or a scene has a slot named `slotName`.
 *
 * @param {Composition} composition
 * @param {string} slotName
 */
function checkSlotName({ host, layout, scene_slots: sceneSlots }, slotName) {
  const names = [...new Set([...layout.slots.map(({ name }) => name), ...sceneSlots])];
  if (names.some((name) => isSameName(name, slotName))) return null;
  const expectation = names.length > 0 ? `, expected one of ${names.join(", ")}` : "";
  return `slot="${slotName}" is in no layout or scene of ${host}${expectation}`;
}

/** @type {(left: string, right: string) => boolean} */
const isSameName = (left, right) => left.normalize() === right.normalize();
