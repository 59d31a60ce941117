// Edits each host's layout as a draft, and changes a slot's source with one click.

import { createElement } from "../../common/dom.js";
import { listPerformers } from "../analysis.js";
import { createButton, createWriteButton } from "../buttons.js";
import { createBadge, createBox, createField, renderChildren, setOptions } from "../elements.js";
import { formatList } from "../format.js";
import { LayoutDraft } from "../layout-draft.js";
import { createSlotName, findSlot } from "../layout-merge.js";
import { getTallies } from "../tally.js";
import { createSlotBox } from "./slot-box.js";
import { createSlotFields } from "./slot-fields.js";

/** @import { Slot } from "../../common/protocol.js" */

/**
 * @param {import("../session.js").Session} session
 * @returns {import("../types.js").View}
 */
export function createLayoutView(session) {
  const host = createElement("select", { onchange: updateSelection });
  const [canvas, badges, sources] = ["canvas", "fields", "toolbar"].map((className) =>
    createBox(className),
  );
  const drafts = session.layoutDrafts;
  let isDragging = false;

  function getDraft() {
    const draft = drafts.get(host.value) ?? new LayoutDraft(session, host.value);
    drafts.set(host.value, draft);
    return draft;
  }

  const listUnsavedHosts = () => session.listHostsWithDrafts();
  const getSelectedSlot = () => findSlot(getDraft().layout, getDraft().selectedName);

  /** @param {(slot: Slot) => Partial<Slot>} buildChange */
  function changeSlot(buildChange) {
    const slot = getSelectedSlot();
    if (slot) Object.assign(slot, buildChange(slot));
    update();
  }

  /** @param {(slot: Slot, others: Slot[]) => Slot[]} arrangeSlots */
  function reorderSlots(arrangeSlots) {
    const [{ layout }, slot] = [getDraft(), getSelectedSlot()];
    if (slot)
      layout.slots = arrangeSlots(
        slot,
        layout.slots.filter((other) => other !== slot),
      );
    updateSelection();
  }

  function addSlot() {
    const { slots } = getDraft().layout;
    getDraft().selectedName = createSlotName(getDraft().layout);
    const region = { x: 0.05, y: 0.05, width: 0.4, height: 0.4 };
    slots.push({
      name: getDraft().selectedName,
      source: null,
      region,
      crop: null,
      chroma_key: null,
      label: null,
    });
    update();
  }

  /** @param {string} [track] The new source of the selected slot. */
  function saveDraft(track) {
    const draft = getDraft();
    const sourceChange = track ? draft.createSourceChange(draft.selectedName, track) : undefined;
    return draft.saveChanges(sourceChange).finally(update);
  }

  function discardDraft() {
    drafts.delete(host.value);
    updateSelection();
  }

  /** Only the user's own action selects another slot, so that no input goes to the wrong one. */
  function updateSelection() {
    getDraft().mergeSavedLayout();
    if (!getSelectedSlot()) getDraft().selectedName = "";
    update();
  }

  const slotFields = createSlotFields(changeSlot);
  const fields = createElement(
    "fieldset",
    { disabled: session.isReadOnly },
    ...slotFields.elements,
    createBox(
      "toolbar",
      createButton("Bring to front", () => reorderSlots((slot, others) => [...others, slot])),
      createButton("Send to back", () => reorderSlots((slot, others) => [slot, ...others])),
      createButton("Remove slot", () => reorderSlots((_, others) => others)),
    ),
  );

  function renderCanvas() {
    const { slots, canvas_size: size } = getDraft().layout;
    canvas.style.aspectRatio = size ? `${size.width} / ${size.height}` : "";
    renderChildren(canvas, [host.value, slots, getDraft().selectedName], () =>
      slots.map((slot) =>
        createSlotBox(slot, slot.name === getDraft().selectedName, {
          handlePress: () => ([getDraft().selectedName, isDragging] = [slot.name, true]),
          handleMove: session.isReadOnly ? undefined : (region) => changeSlot(() => ({ region })),
          handleRelease() {
            isDragging = false;
            update();
          },
        }),
      ),
    );
  }

  function renderBadges() {
    const draft = getDraft();
    const { selectedName } = draft;
    const otherHosts = listUnsavedHosts().filter((name) => name !== host.value);
    const entries = [
      [draft.isModified() && "not saved", "pending"],
      [host.value && draft.findError(), "bad"],
      [selectedName && !getSelectedSlot() && `someone else has removed "${selectedName}"`, "bad"],
      [
        draft.conflicts.length > 0 && `someone else has changed ${formatList(draft.conflicts, 2)}`,
        "bad",
      ],
      [otherHosts.length > 0 && `drafts for ${formatList(otherHosts, 3)}`, "pending"],
    ].filter(([text]) => text);
    renderChildren(badges, entries, () =>
      entries.map(([text, className]) => createBadge(String(text), String(className))),
    );
  }

  /** Marks the saved source, not that of the draft, and in red only if it is delivered. */
  function renderSources() {
    const videoTracks = session.state.manifest.tracks.filter(({ kind }) => kind === "video");
    const tracks = getDraft().selectedName ? videoTracks.map(({ track }) => track).sort() : [];
    const source = findSlot(getDraft().findSavedLayout(), getDraft().selectedName)?.source ?? "";
    const tally = getTallies(session.state).get(source);
    const className = tally?.onAirAt.includes(host.value) ? "on-air" : "selected";
    renderChildren(sources, tracks, () =>
      tracks.map((track) => createWriteButton(session, track, () => saveDraft(track))),
    );
    for (const button of sources.children)
      button.className = button.textContent === source ? className : "";
  }

  function update() {
    const performers = listPerformers(session.state.manifest);
    setOptions(host, [...new Set([...performers, ...listUnsavedHosts()])]);
    const draft = getDraft();
    // A drag continues from the region at its press, so a later change of that is a conflict.
    if (!isDragging) draft.mergeSavedLayout();
    draft.selectedName ||= draft.layout.slots.at(-1)?.name ?? "";
    const slot = getSelectedSlot();
    fields.hidden = !slot;
    if (slot) slotFields.showSlot(slot);
    if (!isDragging) renderCanvas();
    renderBadges();
    renderSources();
  }

  const disabled = session.isReadOnly;
  const element = createBox(
    "",
    createBox(
      "toolbar",
      createField("Host", host),
      createButton("Add slot", addSlot, { disabled }),
      createWriteButton(session, "Save layout", () => saveDraft(), { className: "primary" }),
      createButton("Discard", discardDraft, { disabled }),
      badges,
    ),
    createBox("layout-editor", canvas, fields),
    createElement("h2", {}, "Source of the selected slot"),
    createBox("hint", "One click subscribes the host if necessary, and saves the layout."),
    sources,
  );
  return { element, update, hasUnsavedInput: () => listUnsavedHosts().length > 0 };
}
