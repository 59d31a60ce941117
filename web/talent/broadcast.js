import { createElement } from "../common/dom.js";
import { createLabel, setLabel } from "./language.js";

const COPIED_LABEL_MS = 2000;

/** A page that is not on the daemon's machine is a guest's, who has no broadcast of their own. */
export const IS_GUEST = !["127.0.0.1", "[::1]", "localhost"].includes(location.hostname);

/** The label that explains each outage. A guest has no invitation file and no trackmesh. */
export const OUTAGE_LABELS = /** @type {const} */ ({
  unreachable: IS_GUEST ? "guestUnreachable" : "unreachable",
  not_joined: IS_GUEST ? "guestUnreachable" : "notJoined",
  unauthorized: IS_GUEST ? "guestTokenHelp" : "tokenHelp",
});

/**
 * Creates the panel with the URL for OBS, and the picture of this host's layout. Only a guest's page
 * starts with that picture, because it takes as much CPU time as the broadcast does.
 *
 * @param {string} token
 */
export function createBroadcastPanel(token) {
  const query = new URLSearchParams({ token });
  const screen = createElement("div", { className: "screen" });
  const previewButton = createElement("button", { className: "quiet" });
  /** @param {boolean} isVisible */
  const setPreview = (isVisible) => {
    // The fragment keeps the token out of a reverse proxy's log.
    const src = `/compositor?media=video&preview=true#${query}`;
    screen.replaceChildren(...(isVisible ? [createElement("iframe", { src })] : []));
    screen.hidden = !isVisible;
    setLabel(previewButton, isVisible ? "closePreview" : "openPreview");
    previewButton.onclick = () => setPreview(!isVisible);
  };
  setPreview(IS_GUEST);

  // The URL is never displayed, because the talent may be sharing their screen.
  const copyButton = createLabel("button", "copyUrl", {
    async onclick() {
      await navigator.clipboard.writeText(`${location.origin}/compositor?${query}`);
      setLabel(copyButton, "copied");
      setTimeout(() => setLabel(copyButton, "copyUrl"), COPIED_LABEL_MS);
    },
  });
  return createElement(
    "section",
    { className: "card broadcast" },
    createElement(
      "header",
      {},
      createLabel("h2", IS_GUEST ? "theShow" : "broadcast"),
      previewButton,
    ),
    screen,
    ...(IS_GUEST ? [] : [copyButton, createLabel("p", "obsHelp", { className: "help" })]),
  );
}
