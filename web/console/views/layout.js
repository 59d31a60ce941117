// Edits one host's layout as a draft, and cuts a slot to another source with one click.

import { createElement } from "../../common/dom.js";
import { getPublisher, listPerformers } from "../analysis.js";
import {
  createBadge,
  createBox,
  createButton,
  createField,
  renderChildren,
  setOptions,
} from "../elements.js";
import { createSlotBox } from "./slot-box.js";
import { createSlotFields } from "./slot-fields.js";

/** @import { Layout } from "../../common/protocol.js" */

/**
 * @param {import("../session.js").Session} session
 * @returns {import("../types.js").View}
 */
export function createLayoutView(session) {
  const host = createElement("select", { onchange: discardDraft });
  const [canvas, fields, sources] = ["canvas", "slot-fields", "toolbar"].map((className) =>
    createBox(className),
  );
  const unsavedBadge = createBadge("not saved", "pending");
  /** @type {Layout} */
  let draft = { slots: [], background: null };
  /** The JSON of the saved layout from which the draft started. */
  let base = JSON.stringify(draft);
  let selectedName = "";

  const getSavedLayout = () =>
    session.state.manifest.hosts.find((entry) => entry.host === host.value)?.layout ?? draft;
  const getSelectedSlot = () =>
    draft.slots.find(({ name }) => name === selectedName) ?? draft.slots.at(-1);
  const isModified = () => JSON.stringify(draft) !== base;

  function discardDraft() {
    base = JSON.stringify(getSavedLayout());
    draft = JSON.parse(base);
    renderDraft();
  }

  function renderCanvas() {
    host.disabled = isModified();
    unsavedBadge.hidden = !isModified();
    const boxes = draft.slots.map((slot) =>
      createSlotBox(slot, slot === getSelectedSlot(), () => {
        selectedName = slot.name;
        renderDraft();
      }),
    );
    canvas.replaceChildren(...boxes);
  }

  function renderDraft() {
    renderCanvas();
    renderSources();
    const slot = getSelectedSlot();
    fields.replaceChildren(
      ...(slot
        ? createSlotFields(slot, renderCanvas)
        : [createBox("hint", "The layout has no slot.")]),
    );
    if (!slot) return;
    selectedName = slot.name;
    const others = draft.slots.filter((other) => other !== slot);
    const orders = {
      "Bring to front": [...others, slot],
      "Send to back": [slot, ...others],
      "Remove slot": others,
    };
    const buttons = Object.entries(orders).map(([text, slots]) =>
      createButton(text, () => {
        draft.slots = slots;
        renderDraft();
      }),
    );
    fields.append(createBox("toolbar", ...buttons));
  }

  function renderSources() {
    const slot = getSelectedSlot();
    const tracks = slot
      ? session.state.manifest.tracks
          .filter(({ kind }) => kind === "video")
          .map(({ track }) => track)
          .sort()
      : [];
    renderChildren(sources, [tracks, slot?.source], () =>
      tracks.map((track) =>
        createButton(track, () => cutToSource(track), {
          className: track === slot?.source ? "on-air" : "",
        }),
      ),
    );
  }

  /** @param {string} track */
  function cutToSource(track) {
    const slot = getSelectedSlot();
    if (slot) slot.source = track;
    return saveDraft();
  }

  function addSlot() {
    let number = 1;
    while (draft.slots.some(({ name }) => name === `slot-${number}`)) number++;
    selectedName = `slot-${number}`;
    const region = { x: 0.05, y: 0.05, width: 0.4, height: 0.4 };
    draft.slots.push({
      name: selectedName,
      source: null,
      region,
      crop: null,
      chroma_key: null,
      label: null,
    });
    renderDraft();
  }

  function buildSaveOperations() {
    const { subscriptions } = session.state.manifest;
    if (
      JSON.stringify(getSavedLayout()) !== base &&
      !confirm("Someone else has changed this layout. Replace their change?")
    )
      return null;
    const isReceived = (/** @type {string} */ track) =>
      getPublisher(track) === host.value ||
      subscriptions.some((entry) => entry.host === host.value && entry.track === track);
    const subscribe = draft.slots.flatMap(({ source }) =>
      source && !isReceived(source) ? [{ op: "subscribe", host: host.value, track: source }] : [],
    );
    return [...subscribe, { op: "set_layout", host: host.value, layout: draft }];
  }

  async function saveDraft() {
    if (await session.saveConditionalChange(buildSaveOperations)) discardDraft();
  }

  function update() {
    setOptions(host, listPerformers(session.state.manifest));
    if (!fields.hasChildNodes() || (!isModified() && JSON.stringify(getSavedLayout()) !== base))
      discardDraft();
    renderSources();
  }

  const element = createBox(
    "",
    createBox(
      "toolbar",
      createField("Host", host),
      createButton("Add slot", addSlot),
      createButton("Save layout", saveDraft, { className: "primary" }),
      createButton("Discard", discardDraft),
      unsavedBadge,
    ),
    createBox("layout-editor", canvas, fields),
    createElement("h2", {}, "Source of the selected slot"),
    createBox("hint", "One click subscribes the host if necessary, and saves the layout."),
    sources,
  );
  return { element, update };
}
