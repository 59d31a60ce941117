// The results of the user's latest actions.

import { createElement } from "../common/dom.js";

const DURATIONS_MS = { good: 4000, bad: 15_000 };
const MAX_NOTICE_COUNT = 5;

/**
 * Removes the failure of an action that is tried again.
 *
 * @param {string} actionName
 */
export function removeFailure(actionName) {
  for (const notice of document.querySelectorAll("#notices .bad")) {
    if (notice.textContent.endsWith(`(${actionName})`)) notice.remove();
  }
}

/**
 * Replaces the previous success. A failure stays for its whole duration.
 *
 * @param {string} text
 * @param {"good" | "bad"} tone
 */
export function showNotice(text, tone) {
  const list = /** @type {HTMLElement} */ (document.querySelector("#notices"));
  for (const other of [...list.children]) {
    if (other.className === "good" || other.textContent === text) other.remove();
  }
  if (list.childElementCount === MAX_NOTICE_COUNT) list.firstElementChild?.remove();
  const notice = list.appendChild(createElement("p", { className: tone }, text));
  setTimeout(() => notice.remove(), DURATIONS_MS[tone]);
}
