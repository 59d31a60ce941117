// The fields of the selected slot in the layout editor.

import { createElement } from "../../common/dom.js";
import { createBox, createField, createRegionFields } from "../elements.js";

/**
 * @param {import("../../common/protocol.js").Slot} slot Changed in place.
 * @param {() => void} handleChange
 */
export function createSlotFields(slot, handleChange) {
  const crop = slot.crop ?? { x: 0, y: 0, width: 1, height: 1 };
  const applyCrop = () => {
    slot.crop = crop;
    handleChange();
  };
  const label = createElement("input", { value: slot.label ?? "" });
  const keyEnabled = createElement("input", {
    type: "checkbox",
    checked: slot.chroma_key !== null,
  });
  const keyColor = createElement("input", {
    type: "color",
    value: slot.chroma_key?.color ?? "#00ff00",
  });
  const keyTolerance = createElement("input", {
    type: "range",
    min: "0",
    max: "1",
    step: "any",
    value: String(slot.chroma_key?.tolerance ?? 0.3),
  });
  for (const input of [label, keyEnabled, keyColor, keyTolerance]) {
    input.oninput = () => {
      slot.label = label.value || null;
      slot.chroma_key = keyEnabled.checked
        ? { color: keyColor.value, tolerance: keyTolerance.valueAsNumber }
        : null;
      handleChange();
    };
  }
  return [
    createElement("strong", {}, slot.name),
    createBox("toolbar", ...createRegionFields("", slot.region, handleChange)),
    createBox("toolbar", ...createRegionFields("Crop ", crop, applyCrop)),
    createBox("toolbar", createField("Label", label)),
    createBox(
      "toolbar",
      createField("Chroma key", keyEnabled),
      createField("Color", keyColor),
      createField("Tolerance", keyTolerance),
    ),
  ];
}
