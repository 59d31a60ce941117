// The result of the user's latest action.

const SUCCESS_DURATION_MS = 4000;
const FAILURE_DURATION_MS = 15_000;
let timer = 0;

/**
 * @param {string} text
 * @param {"good" | "bad"} tone
 */
export function showNotice(text, tone) {
  const element = /** @type {HTMLElement} */ (document.querySelector("#notice"));
  Object.assign(element, { textContent: text, className: tone, hidden: false });
  clearTimeout(timer);
  timer = setTimeout(
    () => (element.hidden = true),
    tone === "good" ? SUCCESS_DURATION_MS : FAILURE_DURATION_MS,
  );
}
