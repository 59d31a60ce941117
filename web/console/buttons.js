// Buttons and forms. A repeated click is one action.

import { createElement } from "../common/dom.js";
import { removeFailure, showNotice } from "./notice.js";
import { sleep } from "../common/sleep.js";

/** @import { Session } from "./session.js" */

/** The default double-click time of Windows and macOS. It also covers taps and key presses. */
const REPEAT_INTERVAL_MS = 500;

/**
 * The actions that are running or have just started, with the buttons that they have disabled.
 *
 * @type {Map<string, HTMLButtonElement[]>}
 */
const busyActions = new Map();

/**
 * Runs `action` and shows its error, if any.
 *
 * @param {string} name
 * @param {() => unknown} action
 */
async function runAction(name, action) {
  removeFailure(name);
  try {
    await action();
  } catch (error) {
    showNotice(`${error instanceof Error ? error.message : error} (${name})`, "bad");
  }
}

/**
 * Creates a button that ignores the second click of a double click, even if the first one went to
 * an element that it has replaced.
 *
 * @param {string} text
 * @param {() => unknown} action
 * @param {Partial<HTMLButtonElement>} [properties]
 */
export function createButton(text, action, properties = {}) {
  const button = createElement("button", { type: "button", ...properties }, text);
  button.onclick = ({ detail: clickCount }) => clickCount <= 1 && runAction(text, action);
  return button;
}

/**
 * Creates a button whose action changes the session. It is disabled for a viewer, and while an
 * action of its name is busy, so also if its view is rendered again meanwhile.
 *
 * @param {Session} session
 * @param {string} text
 * @param {() => unknown} action
 * @param {Partial<HTMLButtonElement>} [properties] `ariaLabel`, or else `text`, names the action.
 */
export function createWriteButton(session, text, action, properties = {}) {
  const name = properties.ariaLabel ?? text;
  const runOnce = async () => {
    if (busyActions.has(name)) return;
    const buttons = [button];
    busyActions.set(name, buttons);
    button.disabled = true;
    await Promise.all([runAction(name, action), sleep(REPEAT_INTERVAL_MS)]);
    busyActions.delete(name);
    for (const element of buttons) element.disabled = false;
  };
  const disabled = session.isReadOnly || busyActions.has(name);
  const button = createButton(text, runOnce, { ...properties, name, disabled });
  if (!session.isReadOnly) busyActions.get(name)?.push(button);
  return button;
}

/**
 * Creates a form whose fields must be valid before a click on `button`, or Enter, runs its action.
 *
 * @param {HTMLButtonElement} button
 * @param {...Node} fields
 */
export function createForm(button, ...fields) {
  const form = createElement("form", { className: "toolbar" }, ...fields, button);
  const handleClick = button.onclick;
  Object.assign(button, { type: "submit", className: "primary" });
  button.onclick = (event) => {
    event.preventDefault();
    if (form.reportValidity()) handleClick?.call(button, event);
  };
  return form;
}
