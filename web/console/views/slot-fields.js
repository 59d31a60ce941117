// The fields of the selected slot in the layout editor. They outlast updates, and so keep the focus.

import { createElement } from "../../common/dom.js";
import { createBox, createField } from "../elements.js";
import { createRegionFields } from "./region-fields.js";

/** @import { Slot } from "../../common/protocol.js" */

const WHOLE_PICTURE = { x: 0, y: 0, width: 1, height: 1 };

/** @param {(buildChange: (slot: Slot) => Partial<Slot>) => void} changeSlot */
export function createSlotFields(changeSlot) {
  const heading = createElement("strong");
  const region = createRegionFields("", (key, value) =>
    changeSlot((slot) => ({ region: { ...slot.region, [key]: value } })),
  );
  const crop = createRegionFields("Crop ", (key, value) =>
    changeSlot((slot) => ({ crop: { ...(slot.crop ?? WHOLE_PICTURE), [key]: value } })),
  );
  const label = createElement("input", {
    oninput: () => changeSlot(() => ({ label: label.value || null })),
  });
  const oninput = () =>
    changeSlot(() => ({
      chroma_key: keyEnabled.checked
        ? { color: keyColor.value, tolerance: keyTolerance.valueAsNumber }
        : null,
    }));
  const keyEnabled = createElement("input", { type: "checkbox", oninput });
  const keyColor = createElement("input", { type: "color", value: "#00ff00", oninput });
  const keyTolerance = createElement("input", {
    type: "range",
    min: "0",
    max: "1",
    step: "any",
    value: "0.3",
    oninput,
  });
  return {
    elements: [
      heading,
      createBox("toolbar", ...region.elements),
      createBox("toolbar", ...crop.elements),
      createBox("toolbar", createField("Label", label)),
      createBox(
        "toolbar",
        createField("Chroma key", keyEnabled),
        createField("Color", keyColor),
        createField("Tolerance", keyTolerance),
      ),
    ],
    /** @param {Slot} slot */
    showSlot(slot) {
      heading.textContent = slot.name;
      region.showRegion(slot.region);
      crop.showRegion(slot.crop ?? WHOLE_PICTURE);
      // An assignment would end the composition of an input method.
      if (label.value !== (slot.label ?? "")) label.value = slot.label ?? "";
      keyEnabled.checked = slot.chroma_key !== null;
      if (!slot.chroma_key) return;
      keyColor.value = slot.chroma_key.color;
      keyTolerance.valueAsNumber = slot.chroma_key.tolerance;
    },
  };
}
