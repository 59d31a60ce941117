/** @import { LabelKey } from "./language.js" */
import { createElement } from "../common/dom.js";
import { takeToken } from "../compositor/options.js";
import { IS_GUEST, OUTAGE_LABELS } from "./broadcast.js";
import { isCaptureSupported } from "./capture/devices.js";
import { canCaptureInBackground } from "./capture/frame-source.js";
import { pollHost } from "./host-poller.js";
import { createLabel, createLanguageButton } from "./language.js";
import { findAirOwner, loadSetting, saveSetting } from "./settings.js";
import { Studio } from "./studio.js";

const LOCK_NAME = "trackmesh-talent";
/** After a reload, the previous document holds the lock for a moment. */
const LOCK_REPORT_DELAY_MS = 1000;
const TOKEN_TITLE = IS_GUEST ? "guestTokenTitle" : "tokenTitle";

/** @type {Studio | undefined} */
let studio;
const token = findToken();
// Opening a link that differs only in its fragment does not load the page again.
addEventListener("hashchange", () => findToken() !== token && location.reload());

if (!isSecureContext) showMessage("insecureTitle", "insecureHelp");
else if (!isBrowserSuitable()) showMessage("browserTitle", "browserHelp");
else if (!token) showMessage(TOKEN_TITLE, OUTAGE_LABELS.unauthorized);
else acquireTabLock().then(() => followHost(token));

/** A guest keeps the page in front, whereas a game or OBS covers that of a talent. */
function isBrowserSuitable() {
  return isCaptureSupported() && (IS_GUEST || canCaptureInBackground());
}

/** @returns {string | undefined} */
function findToken() {
  try {
    return takeToken();
  } catch {
    return loadSetting("token");
  }
}

/**
 * Returns once this is the only tab that captures. A second one would play every voice twice, and
 * show a mute that the first does not apply.
 */
function acquireTabLock() {
  return new Promise((resolve) => {
    const waiting = new AbortController();
    let hasWaited = false;
    const holdLock = () => {
      clearTimeout(timer);
      resolve(null);
      return new Promise(() => {});
    };
    const handleLoss = () => {
      studio?.setOnAir(false);
      location.reload();
    };
    const stealLock = () => {
      waiting.abort();
      navigator.locks.request(LOCK_NAME, { steal: true }, holdLock).catch(handleLoss);
    };
    const button = createLabel("button", "useThisTab", { onclick: stealLock });
    const timer = setTimeout(() => {
      hasWaited = true;
      showMessage("tabTitle", "tabHelp", button);
    }, LOCK_REPORT_DELAY_MS);
    // A tab that released the lock while on air may be reloading, so only a click takes its place.
    const acceptLock = () => (hasWaited && findAirOwner() === "other_tab" ? null : holdLock());
    navigator.locks
      .request(LOCK_NAME, { signal: waiting.signal }, acceptLock)
      .catch(() => waiting.signal.aborted || handleLoss());
  });
}

/** @param {string} apiToken */
function followHost(apiToken) {
  return pollHost(apiToken, {
    onSnapshot(snapshot) {
      if (!studio) {
        // Any site can open this page with a fragment, so only an accepted token is stored.
        saveSetting("token", apiToken);
        studio = new Studio(apiToken, snapshot);
        document.body.replaceChildren(studio.element);
      }
      studio.applySnapshot(snapshot);
    },
    onOutage(outage) {
      if (studio) studio.applyOutage(outage);
      else
        showMessage(
          outage === "unauthorized" ? TOKEN_TITLE : "connectingTitle",
          OUTAGE_LABELS[outage],
        );
    },
  });
}

/**
 * @param {LabelKey} title
 * @param {LabelKey} help
 * @param {...HTMLElement} actions
 */
function showMessage(title, help, ...actions) {
  if (document.querySelector(`.message [data-label=${help}]`)) return;
  document.body.replaceChildren(
    createElement(
      "main",
      { className: "message" },
      createElement("span", { className: "brand" }, "trackmesh"),
      createLabel("h1", title),
      createLabel("p", help),
      createElement("div", { className: "row" }, ...actions, createLanguageButton()),
    ),
  );
}
