// Navigation: sign-in, the session list and a session's tabs. The URL fragment holds the position.

import { createElement } from "../common/dom.js";
import { DEGRADATION_STATES } from "./analysis.js";
import { ApiError, callApi, getToken, setToken } from "./api.js";
import { createBadge, createField, createForm, createTable, renderChildren } from "./elements.js";
import { Session } from "./session.js";
import { createEditsView } from "./views/edits.js";
import { createHistoryView } from "./views/history.js";
import { createHostsView } from "./views/hosts.js";
import { createLayoutView } from "./views/layout.js";
import { createMatrixView } from "./views/matrix.js";
import { createShowView } from "./views/show.js";
import { createTreesView } from "./views/trees.js";

const VIEWS = new Map([
  ["Show", createShowView],
  ["Subscriptions", createMatrixView],
  ["Layouts", createLayoutView],
  ["Edits", createEditsView],
  ["Hosts", createHostsView],
  ["Trees", createTreesView],
  ["History", createHistoryView],
]);

const [main, navigationBar, summary, signOutButton, connectionError] = [
  "main",
  "nav",
  "#summary",
  "#sign-out",
  "#connection-error",
].map((selector) => /** @type {HTMLElement} */ (document.querySelector(selector)));

/** @type {Session | undefined} */
let currentSession;

function showLocation() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const token = parameters.get("token");
  if (token) {
    setToken(token);
    parameters.delete("token");
    history.replaceState(null, "", `#${parameters}`);
  }
  currentSession?.close();
  currentSession = undefined;
  main.replaceChildren();
  navigationBar.replaceChildren();
  renderChildren(summary, null, () => []);
  connectionError.hidden = true;
  signOutButton.hidden = !getToken();
  const sessionName = parameters.get("session");
  if (!getToken()) showSignIn();
  else if (sessionName) showSession(sessionName, parameters.get("view") ?? "Show");
  else showSessionList().catch(showConnectionError);
}

function showSignIn() {
  const input = createElement("input", { type: "password", required: true, size: 48 });
  const signIn = () => {
    setToken(input.value.trim());
    showLocation();
  };
  main.append(
    createElement("h2", {}, "Crew console"),
    createForm("Sign in", signIn, createField("Token", input)),
  );
}

function signOut() {
  setToken("");
  showLocation();
}

async function showSessionList() {
  const container = main.appendChild(createElement("div", {}, createElement("h2", {}, "Sessions")));
  /** @type {{sessions: import("./types.js").SessionSummary[]}} */
  const { sessions } = await callApi("/v1/sessions");
  const rows = sessions.map((session) => [
    createElement(
      "a",
      { href: `#${new URLSearchParams({ session: session.name })}` },
      session.name,
    ),
    session.host_count,
    session.track_count,
    session.subscription_count,
    session.manifest_version,
  ]);
  container.append(
    createTable(
      ["Session", "Hosts", "Tracks", "Subscriptions", "Version"],
      rows,
      "No session exists. Create one with `trackmesh session create`.",
    ),
  );
}

/**
 * @param {string} name
 * @param {string} viewName
 */
function showSession(name, viewName) {
  navigationBar.append(createElement("strong", {}, name));
  for (const view of VIEWS.keys()) {
    const href = `#${new URLSearchParams({ session: name, view })}`;
    navigationBar.append(
      createElement("a", { href, ariaCurrent: view === viewName ? "page" : null }, view),
    );
  }
  const session = (currentSession = new Session(name));
  const view = (VIEWS.get(viewName) ?? createShowView)(session);
  session.run(() => {
    connectionError.hidden = true;
    showSummary(session.state.status);
    view.update();
    if (!view.element.isConnected) main.append(view.element);
  }, showConnectionError);
}

/** @param {import("./types.js").Status} status */
function showSummary(status) {
  const upCount = status.hosts.filter(({ state }) => state === "up").length;
  const badges = [
    ...DEGRADATION_STATES.filter((state) => status[state].length > 0).map((state) => [
      `${status[state].length} ${state}`,
      state,
    ]),
    [`${upCount}/${status.hosts.length} hosts up`, upCount === status.hosts.length ? "up" : "down"],
    [`version ${status.manifest_version}`, ""],
  ];
  renderChildren(summary, badges, () =>
    badges.map(([text, className]) => createBadge(text, className)),
  );
}

/** @param {unknown} error */
function showConnectionError(error) {
  if (error instanceof ApiError && error.status === 401) signOut();
  connectionError.textContent =
    error instanceof ApiError
      ? error.message
      : `This page is out of date (${error}). ${currentSession ? "It keeps retrying" : "Reload it"}; any other director serves the same console.`;
  connectionError.hidden = false;
}

signOutButton.onclick = signOut;
addEventListener("hashchange", showLocation);
showLocation();
