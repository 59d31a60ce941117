// Navigation: sign-in, the session list and a session's tabs. The URL fragment holds the position.

import { createElement } from "../common/dom.js";
import { ApiError, getToken, setToken } from "./api.js";
import { createButton, createForm } from "./buttons.js";
import { createField } from "./elements.js";
import { trackDisplacements } from "./pointer-guard.js";
import { runSessionList } from "./session-list.js";
import { Session } from "./session.js";
import { showSummary } from "./summary.js";
import { createCastView } from "./views/cast.js";
import { createEditsView } from "./views/edits.js";
import { createHistoryView } from "./views/history.js";
import { createHostsView } from "./views/hosts.js";
import { createIncidentsView } from "./views/incidents.js";
import { createLayoutView } from "./views/layout.js";
import { createMatrixView } from "./views/matrix.js";
import { createMultiview } from "./views/multiview.js";
import { createRecordingsView } from "./views/recordings.js";
import { createShowView } from "./views/show.js";
import { createTalkView } from "./views/talk.js";
import { createTreesView } from "./views/trees.js";

/** @import { View } from "./types.js" */

const VIEWS = new Map([
  ["Show", createShowView],
  ["Multiview", createMultiview],
  ["Talk", createTalkView],
  ["Subscriptions", createMatrixView],
  ["Layouts", createLayoutView],
  ["Edits", createEditsView],
  ["Cast", createCastView],
  ["Hosts", createHostsView],
  ["Trees", createTreesView],
  ["Record", createRecordingsView],
  ["Incidents", createIncidentsView],
  ["History", createHistoryView],
]);

const [main, navigationBar, signOutButton, connectionError] = [
  "main",
  "nav",
  "#sign-out",
  "#connection-error",
].map((selector) => /** @type {HTMLElement} */ (document.querySelector(selector)));

/**
 * The sessions that were opened, with their views. They keep the user's input until sign-out.
 *
 * @type {Map<string, {session: Session, views: Map<string, View>}>}
 */
const workspaces = new Map();
let navigation = new AbortController();

function showLocation() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const token = parameters.get("token");
  if (token) {
    setToken(token);
    parameters.delete("token");
    history.replaceState(null, "", `#${parameters}`);
  }
  navigation.abort();
  navigation = new AbortController();
  main.replaceChildren();
  navigationBar.replaceChildren();
  showSummary();
  connectionError.hidden = true;
  signOutButton.hidden = !getToken();
  const sessionName = parameters.get("session");
  if (!getToken()) showSignIn();
  else if (sessionName) showSession(sessionName, parameters.get("view") ?? "Show");
  else showSessionList();
}

function showSignIn() {
  const input = createElement("input", { type: "password", required: true, size: 48 });
  const signIn = () => {
    setToken(input.value.trim());
    showLocation();
  };
  main.append(
    createElement("h2", {}, "Crew console"),
    createForm(createButton("Sign in", signIn), createField("Token", input)),
  );
}

function hasUnsavedInput() {
  const views = [...workspaces.values()].flatMap((workspace) => [...workspace.views.values()]);
  return views.some((view) => view.hasUnsavedInput?.());
}

function signOut() {
  if (hasUnsavedInput() && !confirm("A layout is not saved. Discard it and sign out?")) return;
  workspaces.clear();
  setToken("");
  showLocation();
}

function showSessionList() {
  runSessionList(main, navigation.signal, (error) => {
    if (error) showConnectionError(error, "Retrying.");
    else connectionError.hidden = true;
  });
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
  const { session, views } = workspaces.get(name) ?? {
    session: new Session(name),
    views: new Map(),
  };
  workspaces.set(name, { session, views });
  const showState = () => {
    connectionError.hidden = true;
    showSummary(session);
    // A view's controls depend on the role, which changes with the token.
    const key = `${viewName} ${session.isReadOnly}`;
    const view = views.get(key) ?? (VIEWS.get(viewName) ?? createShowView)(session);
    views.set(key, view);
    view.update();
    if (!view.element.isConnected) main.replaceChildren(view.element);
  };
  session.run(
    navigation.signal,
    () => trackDisplacements(showState),
    (error) => trackDisplacements(() => showConnectionError(error, "Retrying.")),
  );
}

/**
 * @param {unknown} error
 * @param {string} remedy
 */
function showConnectionError(error, remedy) {
  if (error instanceof ApiError && error.status === 401) {
    setToken("");
    showLocation();
  }
  showSummary();
  const message = error instanceof Error ? error.message : error;
  connectionError.textContent =
    error instanceof ApiError ? error.message : `This page is out of date: ${message}. ${remedy}`;
  connectionError.hidden = false;
}

signOutButton.onclick = signOut;
addEventListener("beforeunload", (event) => hasUnsavedInput() && event.preventDefault());
addEventListener("hashchange", showLocation);
showLocation();
