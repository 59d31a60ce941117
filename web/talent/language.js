import { createElement } from "../common/dom.js";
import { loadSetting, saveSetting } from "./settings.js";
import { ENGLISH } from "./text/en.js";
import { JAPANESE } from "./text/ja.js";

/** @typedef {{[Key in keyof typeof ENGLISH]: typeof ENGLISH[Key] extends string ? Key : never}[keyof typeof ENGLISH]} LabelKey */

/** The page's text in the current language. */
export let text = ENGLISH;
applyLanguage(loadSetting("language") ?? navigator.language.split("-")[0]);

/** @param {string} language */
function applyLanguage(language) {
  text = language === "ja" ? JAPANESE : ENGLISH;
  document.documentElement.lang = language === "ja" ? "ja" : "en";
  for (const element of document.querySelectorAll("[data-label]")) {
    element.textContent = text[/** @type {LabelKey} */ (element.getAttribute("data-label"))];
  }
}

/**
 * Creates an element whose text follows the language. A reload would end a shared window.
 *
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {LabelKey} key
 * @param {Partial<HTMLElementTagNameMap[Tag]>} [properties]
 */
export function createLabel(tag, key, properties) {
  const element = createElement(tag, properties);
  setLabel(element, key);
  return element;
}

/**
 * @param {HTMLElement} element
 * @param {LabelKey} key
 */
export function setLabel(element, key) {
  element.dataset.label = key;
  setText(element, text[key]);
}

/**
 * Leaves equal text in place, so that a selection or a click on it is not lost.
 *
 * @param {HTMLElement} element
 * @param {string} content
 */
export function setText(element, content) {
  if (element.textContent !== content) element.textContent = content;
}

export function createLanguageButton() {
  return createLabel("button", "otherLanguage", {
    className: "language",
    onclick() {
      const language = text === ENGLISH ? "ja" : "en";
      saveSetting("language", language);
      applyLanguage(language);
    },
  });
}
