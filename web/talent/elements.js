/** @import { Notice } from "./types.js" */
import { createElement } from "../common/dom.js";

const METER_RANGE_DB = 60;

/** @type {WeakMap<HTMLElement, string>} */
const renderedKeys = new WeakMap();

/**
 * Replaces the children of `parent` only if `items` have changed.
 *
 * @template Item
 * @param {HTMLElement} parent
 * @param {Item[]} items
 * @param {(item: Item) => HTMLElement} createChild
 */
export function renderList(parent, items, createChild) {
  const key = JSON.stringify(items);
  if (renderedKeys.get(parent) === key) return;
  renderedKeys.set(parent, key);
  parent.replaceChildren(...items.map(createChild));
}

/**
 * @param {HTMLElement} parent
 * @param {Notice[]} notices
 */
export function renderNotices(parent, notices) {
  renderList(parent, notices, ({ text, severity }) =>
    createElement("p", { className: `notice ${severity}` }, text),
  );
}

/**
 * @param {HTMLSelectElement} select
 * @param {{value: string, label: string}[]} options
 * @param {string} selectedValue
 */
export function renderOptions(select, options, selectedValue) {
  renderList(select, options, ({ value, label }) => new Option(label, value));
  if (select.value !== selectedValue) select.value = selectedValue;
}

export function createMeter() {
  return createElement("div", { className: "meter", role: "meter" });
}

/**
 * @param {HTMLElement} meter
 * @param {number} peak A sample magnitude, 1 at full scale.
 */
export function setMeterLevel(meter, peak) {
  const share = Math.max(0, Math.min(1, 1 + (20 * Math.log10(peak)) / METER_RANGE_DB));
  meter.ariaValueNow = String(Math.round(share * 100));
  meter.style.setProperty("--level", `${meter.ariaValueNow}%`);
}
