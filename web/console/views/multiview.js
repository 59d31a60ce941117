// A live picture or level of every source, if `trackmesh monitor` serves the page.

import { createElement } from "../../common/dom.js";
import { createBox } from "../elements.js";
import { createMaskEditor } from "../multiview/mask-editor.js";
import { createAudioTile, createVideoTile } from "../multiview/tiles.js";
import { createSourceCards } from "./source-cards.js";

/** @import { Session } from "../session.js" */
/** @import { View } from "../types.js" */

const HINT = "Click a picture to draw a mask. Red is on air.";
/** Up to this many pictures are shown at twice the size. */
const MAX_LARGE_PICTURE_COUNT = 12;

/**
 * @param {Session} session
 * @returns {View}
 */
export function createMultiview(session) {
  const element = createBox("multiview");
  /** @type {(() => void) | undefined} */
  let updateView;
  if (session.monitorHost) {
    startMultiview(session, element).then(
      (update) => (updateView = update)(),
      (error) => element.append(createBox("bad", `${error.message}. Reload the page.`)),
    );
  } else {
    element.append(
      createElement("h2", {}, "Pictures and sound need a monitor"),
      "Run this on your computer, with your director and token. It opens this console with them.",
      createElement("pre", {}, `trackmesh monitor --session ${JSON.stringify(session.name)}`),
    );
  }
  return { element, update: () => updateView?.() };
}

/**
 * Fills `element`, and returns the function that updates it.
 *
 * @param {Session} session
 * @param {HTMLElement} element
 */
async function startMultiview(session, element) {
  if (!isSecureContext)
    throw new Error(`Browsers decode no video at ${location.origin}; use 127.0.0.1 or HTTPS`);
  const { Player } = await import("../multiview/player.js");
  /** @type {Map<string, import("../multiview/tiles.js").Tile>} By `KIND TRACK`. */
  const tiles = new Map();
  const player = new Player((peaks) => {
    for (const tile of tiles.values()) tile.showLevel?.(peaks);
  });
  const cards = createSourceCards(session, (track, kind) => getTile(track, kind).element);
  const notice = createBox("");
  /** @type {ReturnType<typeof createMaskEditor> | undefined} */
  let editor;

  /** @param {string} [track] Absent to close the editor. */
  function showEditor(track) {
    editor?.close();
    editor = track ? createMaskEditor(session, player, track, () => showEditor()) : undefined;
    element.append(editor?.element ?? "");
    editor?.update();
  }

  /**
   * @param {string} track
   * @param {string} kind
   */
  function getTile(track, kind) {
    const tile =
      tiles.get(`${kind} ${track}`) ??
      (kind === "video"
        ? createVideoTile(session, player, track, () => showEditor(track))
        : createAudioTile(session, player, track, update));
    tiles.set(`${kind} ${track}`, tile);
    return tile;
  }

  function update() {
    const { tracks } = session.state.manifest;
    const keys = new Set(tracks.map(({ track, kind }) => `${kind} ${track}`));
    for (const [key, tile] of tiles) if (!keys.has(key) && tiles.delete(key)) tile.close();
    cards.update();
    for (const tile of tiles.values()) tile.update();
    editor?.update();
    const pictureCount = tracks.filter(({ kind }) => kind === "video").length;
    element.classList.toggle("large", pictureCount <= MAX_LARGE_PICTURE_COUNT);
    notice.className = player.error ? "warning" : "hint";
    notice.textContent = player.error ?? HINT;
  }

  element.append(createBox("toolbar", cards.filterElement, notice), cards.element);
  addEventListener("keydown", ({ key }) => key === "Escape" && showEditor());
  player.playSources();
  return update;
}
