// The picture of a video source, and the level and Listen button of an audio source.

import { createElement } from "../../common/dom.js";
import { createButton } from "../buttons.js";
import { createBox } from "../elements.js";
import { getTallies } from "../tally.js";

/** @import { Session } from "../session.js" */
/** @import { Player } from "./player.js" */

/**
 * @typedef {object} Tile
 * @property {HTMLElement} element
 * @property {() => void} update
 * @property {() => void} close
 * @property {(peaks: Map<string, number>) => void} [showLevel]
 */

/** That of the lowest default rendition. */
const MAX_PICTURE_SIZE = 320;
const METER_RANGE_DB = 60;

/**
 * @param {Session} session
 * @param {string} track
 */
function isRouted({ state, monitorHost }, track) {
  return state.plan.routes.some(
    (route) => route.track === track && route.nodes.some(({ host }) => host === monitorHost),
  );
}

/**
 * Returns the text that shows while `track` has no picture.
 *
 * @param {Session} session
 * @param {string} track
 */
export function describeMissingPicture(session, track) {
  const tally = getTallies(session.state).get(track);
  if (tally?.isRemoved) return "Blanked";
  if (tally?.sourceFault) return `No picture: ${tally.sourceFault}`;
  return isRouted(session, track) ? "Waiting for a picture" : "No spare capacity for a preview";
}

/**
 * @param {Session} session
 * @param {Player} player
 * @param {string} track
 * @param {() => void} handleClick
 * @returns {Tile}
 */
export function createVideoTile(session, player, track, handleClick) {
  const preview = player.addPreview(track, MAX_PICTURE_SIZE);
  const placeholder = createBox("hint");
  const element = createButton("", handleClick, { className: "tile", ariaLabel: `Open ${track}` });
  element.append(placeholder, preview.element);
  return {
    element,
    update() {
      const text = describeMissingPicture(session, track);
      if (placeholder.textContent !== text) placeholder.textContent = text;
      element.classList.toggle("live", !!getTallies(session.state).get(track)?.onAirAt.length);
    },
    close: () => player.removePreview(preview),
  };
}

/**
 * @param {Session} session
 * @param {Player} player
 * @param {string} track
 * @param {() => void} handleChange Called when the audible track has changed.
 * @returns {Tile}
 */
export function createAudioTile(session, player, track, handleChange) {
  const toggleListening = () => {
    const started = player.setAudibleTrack(player.audibleTrack === track ? undefined : track);
    handleChange();
    return started;
  };
  const button = createButton("Listen", toggleListening, { ariaLabel: `Listen to ${track}` });
  const bar = createElement("span");
  const meter = createElement(
    "span",
    { className: "level", role: "meter", ariaLabel: `Level of ${track}`, ariaValueNow: "0" },
    bar,
  );
  return {
    element: createBox("listen", button, meter),
    update() {
      button.ariaPressed = String(player.audibleTrack === track);
      // An empty meter must not be taken for a silent microphone.
      const text = isRouted(session, track) ? "Listen" : "No feed";
      if (button.textContent !== text) button.textContent = text;
    },
    close: () => player.audibleTrack === track && player.setAudibleTrack(undefined),
    showLevel(peaks) {
      const peak = Math.min(1, peaks.get(track) ?? 0);
      const percent = Math.round(100 * Math.max(0, 1 + (20 * Math.log10(peak)) / METER_RANGE_DB));
      if (meter.ariaValueNow === String(percent)) return;
      meter.ariaValueNow = String(percent);
      bar.style.scale = `${1 - percent / 100} 1`;
    },
  };
}
