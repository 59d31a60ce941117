// Elements that the views share.

import { createElement } from "../common/dom.js";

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
 * @param {string} text
 * @param {HTMLElement} control
 */
export function createField(text, control) {
  control.ariaLabel = text;
  return createElement("label", {}, createElement("span", {}, text), control);
}

/**
 * Replaces the options of `select`. A selection that `values` lacks stays, so that the user's
 * input never goes to another value.
 *
 * @param {HTMLSelectElement} select
 * @param {string[]} values
 */
export function setOptions(select, values) {
  const selected = select.value;
  const removed = selected && !values.includes(selected) ? [selected] : [];
  renderChildren(select, [values, removed], () =>
    [...removed, ...values].map((value) =>
      createElement(
        "option",
        { value, selected: value === selected },
        removed.includes(value) ? `${value} (removed)` : value,
      ),
    ),
  );
}

/**
 * Removes the differences of width, letter case, and katakana from hiragana.
 *
 * @param {string} text
 */
function foldSearchText(text) {
  const offset = "ア".charCodeAt(0) - "あ".charCodeAt(0);
  return text
    .normalize("NFKC")
    .toLowerCase()
    .replace(/[ァ-ヶ]/g, (kana) => String.fromCharCode(kana.charCodeAt(0) - offset));
}

/**
 * Creates a search field for names.
 *
 * @param {string} text
 * @param {() => void} handleInput
 */
export function createFilter(text, handleInput) {
  const input = createElement("input", { type: "search", oninput: handleInput });
  return {
    element: createField(text, input),
    matches: (/** @type {string} */ name) =>
      foldSearchText(name).includes(foldSearchText(input.value.trim())),
  };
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
