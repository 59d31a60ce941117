/** @import { Composition } from "./messages.js" */

const WHOLE_PAGE = { x: 0, y: 0, width: 1, height: 1 };

/** @typedef {ReturnType<typeof selectMedia>} Selection */

/**
 * Returns what a page plays: the whole layout or, scaled to the page, the slot named `slotName`.
 *
 * @param {Composition} composition
 * @param {string | null} slotName
 */
export function selectMedia(composition, slotName) {
  const { host, layout, subscriptions, own_video_tracks: ownTracks } = composition;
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
  const videoTracks = [...listTracks("video", false), ...standbyVideoTracks, ...ownTracks];
  /** @param {string | null} track */
  const isReceived = (track) => track !== null && videoTracks.includes(track);
  const warnings = slots
    .filter(({ source }) => source !== null && !isReceived(source))
    .map(({ name, source }) => `slot="${name}" shows ${source}, which ${host} does not receive`);
  if (slots.length === 0) {
    warnings.push(`The layout of ${host} has no slot${slotName === null ? "" : `="${slotName}"`}`);
  }
  return {
    slots,
    background: slotName === null ? layout.background : null,
    standbyVideoTracks,
    // A broadcast may have a page per slot, which must not each receive every track.
    bufferedVideoTracks: slotName === null ? videoTracks : standbyVideoTracks,
    // A host cannot subscribe to its own tracks, so its own voice is never among these.
    audioTracks: listTracks("audio", false),
    standbyAudioTracks: listTracks("audio", true),
    isOwnTrack: (/** @type {string} */ track) => ownTracks.includes(track),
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
