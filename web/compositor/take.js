// What both outputs need to know about a change that replaces one source by another.

/** @import { Selection } from "./selection.js" */

/**
 * The longest wait for a new source, from the take on the program's timeline. Covers a keyframe
 * interval of 2 s, which applies if the publisher cannot transcode.
 */
export const TAKE_TIMEOUT_MS = 2200;

/**
 * Returns the tracks that have left the program, and may play on until their successors start.
 *
 * Only a take has successors. Any other removal may be for privacy, and is immediate.
 *
 * @param {Selection | undefined} previous
 * @param {Selection} next
 * @param {string[]} outgoingTracks The result for `previous`, while those still play.
 */
export function listOutgoingTracks(previous, next, outgoingTracks) {
  if (!previous) return [];
  const isTake = next.programTracks.some((track) => !previous.programTracks.includes(track));
  const tracks = isTake
    ? [...outgoingTracks, ...previous.programTracks]
    : outgoingTracks.filter((track) => next.isReceived(track) || !previous.isReceived(track));
  return tracks.filter((track) => next.hasTrack(track) && !next.programTracks.includes(track));
}
