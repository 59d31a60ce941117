// Submits timed edits, and lists them with their verdicts.

import { createElement } from "../../common/dom.js";
import { listClearableEdits } from "../analysis.js";
import { createForm, createWriteButton } from "../buttons.js";
import {
  createBadge,
  createBox,
  createField,
  createTable,
  renderChildren,
  setOptions,
} from "../elements.js";
import { describeVerdict, formatDateTime } from "../format.js";
import { createRegionFields, findRegionError } from "./region-fields.js";

/** @import { EditOperation } from "../../common/protocol.js" */

const OPERATION_TYPES = { video: ["mask", "crop", "blank"], audio: ["gain", "mute"] };
/** Edits in force are always listed. */
const RECENT_EDIT_COUNT = 100;
const MAX_DELAY_SECONDS = 24 * 3600;

/**
 * @param {import("../session.js").Session} session
 * @returns {import("../types.js").View}
 */
export function createEditsView(session) {
  const track = createElement("select", { onchange: updateForm, required: true });
  const type = createElement("select", { onchange: updateForm });
  const region = { x: 0.25, y: 0.25, width: 0.5, height: 0.5 };
  const regionFields = createRegionFields("", (key, value) => (region[key] = value));
  regionFields.showRegion(region);
  const gain = createElement("input", { type: "number", step: "any", required: true, value: "-6" });
  const delay = createElement("input", {
    type: "number",
    step: "any",
    min: String(-MAX_DELAY_SECONDS),
    max: String(MAX_DELAY_SECONDS),
    placeholder: "next frame",
    className: "wide",
  });
  const parameters = createBox("fields");
  const list = createBox("");
  /** @type {Set<number>} Older edits stay listed under the pointer, so that no other row moves. */
  const retainedIds = new Set();
  const hasRegion = () => ["mask", "crop"].includes(type.value);

  function updateForm() {
    const { tracks } = session.state.manifest;
    setOptions(track, tracks.map((entry) => entry.track).sort());
    const kind = tracks.find((entry) => entry.track === track.value)?.kind;
    if (kind)
      renderChildren(type, kind, () =>
        OPERATION_TYPES[kind].map((name) => createElement("option", {}, name)),
      );
    renderChildren(parameters, type.value, () => {
      if (hasRegion()) return regionFields.elements;
      return type.value === "gain" ? [createField("dB", gain)] : [];
    });
  }

  function submitEdit() {
    const error = hasRegion() && findRegionError(region);
    if (error) throw new Error(`Not submitted: ${error}`);
    const operation = {
      type: type.value,
      ...(hasRegion() && region),
      ...(type.value === "gain" && { gain_db: gain.valueAsNumber }),
    };
    const offsetUs = delay.value === "" ? undefined : Math.round(delay.valueAsNumber * 1e6);
    return session.submitEdit(track.value, /** @type {EditOperation} */ (operation), offsetUs);
  }

  function update() {
    updateForm();
    const { edits, status } = session.state;
    const inForce = new Set(listClearableEdits(edits, status.timestamp_us));
    renderChildren(list, [edits, inForce.size], () => {
      if (!list.matches(":hover")) retainedIds.clear();
      for (const edit of edits.slice(0, -RECENT_EDIT_COUNT))
        if (inForce.has(edit)) retainedIds.add(edit.id);
      const rows = edits
        .toReversed()
        .filter((edit, index) => index < RECENT_EDIT_COUNT || retainedIds.has(edit.id))
        .map((edit) => [
          edit.id,
          edit.track,
          describeOperation(edit.operation),
          edit.target_timestamp_us === null
            ? "next frame"
            : formatDateTime(edit.target_timestamp_us),
          createBadge(describeVerdict(edit), edit.verdict),
          edit.author,
          inForce.has(edit)
            ? createWriteButton(session, "Clear", () => session.clearEdits([edit]), {
                ariaLabel: `Clear edit ${edit.id}`,
              })
            : "",
        ]);
      return [
        createTable(
          ["ID", "Track", "Operation", "From", "Verdict", "Author", ""],
          rows,
          "No edit has been submitted.",
        ),
      ];
    });
  }

  const form = createForm(
    createWriteButton(session, "Submit edit", submitEdit),
    createField("Track", track),
    createField("Operation", type),
    parameters,
    createField("Seconds from now", delay),
  );
  const fields = createElement("fieldset", { disabled: session.isReadOnly }, form);
  return { element: createBox("", fields, list), update };
}

/** @param {EditOperation} operation */
export function describeOperation(operation) {
  if (operation.type === "gain") return `gain ${operation.gain_db} dB`;
  if (operation.type === "clear") return `clear edit ${operation.edit_id}`;
  if (!("x" in operation)) return operation.type;
  const [x, y, width, height] = [operation.x, operation.y, operation.width, operation.height].map(
    (value) => Math.round(value * 100),
  );
  return `${operation.type} ${width}×${height}% at ${x}%, ${y}%`;
}
