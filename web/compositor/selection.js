/** @import { Composition } from "./messages.js" */

const WHOLE_PAGE = { x: 0, y: 0, width: 1, height: 1 };

/** @typedef {ReturnType<typeof selectMedia>} Selection */

/**
 * Returns what a page plays: the whole layout or, scaled to the page, the slot named `slotName`.
 *
 * @param {Composition} composition
 * @param {string | null} slotName
 */
export function selectMedia({ host, layout, subscriptions }, slotName) {
  const slots =
    slotName === null
      ? layout.slots
      : layout.slots
          .filter(({ name }) => name === slotName)
          .map((slot) => ({ ...slot, region: WHOLE_PAGE }));
  /** @type {(kind: string, standby: boolean) => string[]} */
  const listTracks = (kind, standby) =>
    subscriptions
      .filter((entry) => entry.kind === kind && entry.standby === standby)
      .map(({ track }) => track);
  /** @param {string} track */
  const isOwnTrack = (track) => track.startsWith(`${host}/`);
  /** @param {string} track */
  const isReceived = (track) =>
    isOwnTrack(track) || subscriptions.some((entry) => entry.track === track);
  const warnings = slots
    .filter(({ source }) => source !== null && !isReceived(source))
    .map(
      ({ name, source }) => `slot="${name}" shows ${source}, to which ${host} is not subscribed`,
    );
  if (slots.length === 0) {
    warnings.push(`The layout of ${host} has no slot${slotName === null ? "" : `="${slotName}"`}`);
  }
  return {
    slots,
    background: slotName === null ? layout.background : null,
    standbyVideoTracks: listTracks("video", true),
    // A host cannot subscribe to its own tracks, so its own voice is never among these.
    audioTracks: listTracks("audio", false),
    isOwnTrack,
    isReceived,
    warnings,
  };
}
