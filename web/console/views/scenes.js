// Stores and takes scenes. A take is checked against the uplinks first.

import { createElement } from "../../common/dom.js";
import {
  createBadge,
  createBox,
  createButton,
  createField,
  createForm,
  renderChildren,
} from "../elements.js";
import { createDegradationTable } from "./degradations.js";

/**
 * @param {import("../session.js").Session} session
 * @returns {import("../types.js").View}
 */
export function createScenesPanel(session) {
  const cards = createBox("cards");
  const warning = createBox("capacity-warning");
  const nameInput = createElement("input", { required: true });
  const storeScene = async () => {
    const name = nameInput.value.trim();
    const { manifest } = session.state;
    if (Object.hasOwn(manifest.scenes, name) && !confirm(`Replace the scene "${name}"?`)) return;
    await session.saveChange([{ op: "set_scene", name, scene: captureScene(manifest) }]);
    nameInput.value = "";
  };

  /** @param {string} name */
  async function takeScene(name) {
    const operations = [{ op: "take_scene", name }];
    const saveTake = () => {
      warning.replaceChildren();
      return session.saveChange(operations);
    };
    const { fits, plan } = await session.previewChange(operations);
    if (fits) return saveTake();
    warning.replaceChildren(
      createElement("strong", {}, `"${name}" does not fit the uplinks, and was not taken.`),
      createDegradationTable(plan),
      createBox(
        "toolbar",
        createButton("Take anyway", saveTake, { className: "warning" }),
        createButton("Cancel", () => warning.replaceChildren()),
      ),
    );
  }

  function update() {
    const { scenes, current_scene: currentScene } = session.state.manifest;
    const names = Object.keys(scenes);
    renderChildren(cards, [names, currentScene], () =>
      names.map((name) => {
        const removeScene = () =>
          confirm(`Delete the scene "${name}"?`) &&
          session.saveChange([{ op: "remove_scene", name }]);
        return createBox(
          "card",
          createBox(
            "row",
            createElement("strong", {}, name),
            name === currentScene ? createBadge("last taken", "on-air") : "",
          ),
          createBox(
            "row",
            createButton("Take", () => takeScene(name), {
              className: "primary",
              ariaLabel: `Take ${name}`,
            }),
            createButton("Delete", removeScene, { ariaLabel: `Delete ${name}` }),
          ),
        );
      }),
    );
  }

  const form = createForm(
    "Store current subscriptions and layouts",
    storeScene,
    createField("Scene name", nameInput),
  );
  return {
    element: createBox("", createElement("h2", {}, "Scenes"), cards, warning, form),
    update,
  };
}

/**
 * @param {import("../types.js").Manifest} manifest
 * @returns {import("../types.js").Scene}
 */
function captureScene({ hosts, subscriptions }) {
  const entries = hosts
    .filter(({ role }) => role === "performer")
    .map(({ host, layout }) => {
      const own = subscriptions.filter((subscription) => subscription.host === host);
      return [
        host,
        {
          layout,
          subscriptions: own.map(({ track, priority, standby }) => ({ track, priority, standby })),
        },
      ];
    });
  return { hosts: Object.fromEntries(entries) };
}
