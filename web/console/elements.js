// Controls that the views share.

import { createElement } from "../common/dom.js";
import { showNotice } from "./notice.js";

/** @type {WeakMap<Element, string>} */
const renderedData = new WeakMap();

/**
 * Rebuilds the children of `container` only if `data` has changed, which keeps focus and scrolling.
 *
 * @param {Element} container
 * @param {unknown} data
 * @param {() => (Node | string)[]} createChildren
 */
export function renderChildren(container, data, createChildren) {
  const json = JSON.stringify(data);
  if (renderedData.get(container) === json) return;
  renderedData.set(container, json);
  container.replaceChildren(...createChildren());
}

/**
 * Runs `action` and shows its error, if any.
 *
 * @param {() => unknown} action
 */
export async function runAction(action) {
  try {
    await action();
  } catch (error) {
    showNotice(error instanceof Error ? error.message : String(error), "bad");
  }
}

/**
 * Disables `button` while `action` runs, so that another click does not repeat the request.
 *
 * @param {HTMLButtonElement} button
 * @param {() => unknown} action
 */
async function runButtonAction(button, action) {
  button.disabled = true;
  await runAction(action);
  button.disabled = false;
}

/**
 * @param {string} text
 * @param {() => unknown} action
 * @param {Partial<HTMLButtonElement>} [properties]
 */
export function createButton(text, action, properties = {}) {
  const button = createElement("button", { type: "button", ...properties }, text);
  button.onclick = () => runButtonAction(button, action);
  return button;
}

/**
 * @param {string} submitText
 * @param {() => unknown} action
 * @param {...Node} fields
 */
export function createForm(submitText, action, ...fields) {
  const button = createElement("button", { className: "primary" }, submitText);
  const form = createElement("form", { className: "toolbar" }, ...fields, button);
  form.onsubmit = (event) => {
    event.preventDefault();
    runButtonAction(button, action);
  };
  return form;
}

/**
 * @param {string} text
 * @param {HTMLElement} control
 */
export function createField(text, control) {
  control.ariaLabel = text;
  return createElement("label", {}, createElement("span", {}, text), control);
}

/**
 * Replaces the options of `select`, and keeps the selection if it still exists.
 *
 * @param {HTMLSelectElement} select
 * @param {string[]} values
 */
export function setOptions(select, values) {
  const selected = select.value;
  renderChildren(select, values, () =>
    values.map((value) => createElement("option", { value, selected: value === selected }, value)),
  );
}

/**
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createBox(className, ...children) {
  return createElement("div", { className }, ...children);
}

/**
 * @param {string} text
 * @param {string} [className]
 */
export function createBadge(text, className = text) {
  return createElement("span", { className: `badge ${className}` }, text);
}

/**
 * @param {string[]} headings
 * @param {(Node | string | number)[][]} rows
 * @param {string} emptyText
 */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createBox("hint", emptyText);
  const table = createElement("table", { className: "list" });
  table
    .createTHead()
    .insertRow()
    .append(...headings.map((heading) => createElement("th", {}, heading)));
  const body = table.createTBody();
  for (const cells of rows) {
    body
      .insertRow()
      .append(
        ...cells.map((cell) =>
          createElement("td", {}, typeof cell === "number" ? String(cell) : cell),
        ),
      );
  }
  return table;
}

/**
 * Creates fields that edit `region` in percent.
 *
 * @param {string} prefix
 * @param {import("../common/protocol.js").Region} region
 * @param {() => void} [handleChange]
 */
export function createRegionFields(prefix, region, handleChange) {
  return /** @type {const} */ (["x", "y", "width", "height"]).map((key) => {
    const value = String(Math.round(region[key] * 1000) / 10);
    const input = createElement("input", {
      type: "number",
      min: "0",
      max: "100",
      step: "any",
      required: true,
      value,
    });
    input.oninput = () => {
      if (!input.validity.valid) return;
      region[key] = input.valueAsNumber / 100;
      handleChange?.();
    };
    return createField(`${prefix}${key} %`, input);
  });
}
