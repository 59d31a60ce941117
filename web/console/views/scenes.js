// Stores and takes scenes. A take is checked against the uplinks first.

import { createElement } from "../../common/dom.js";
import { findSubscription } from "../analysis.js";
import { createButton, createForm, createWriteButton } from "../buttons.js";
import { foldName, listDiscardedChanges } from "../conflicts.js";
import { createBadge, createBox, createField, renderChildren } from "../elements.js";
import { formatIdentifier, formatList, formatMbps } from "../format.js";
import { showNotice } from "../notice.js";
import { trackDisplacements } from "../pointer-guard.js";
import { createDegradationTable } from "./degradations.js";

/** @import { Manifest, Preview } from "../types.js" */

/** For each click. During each preview another change can come first, without end. */
const MAX_PREVIEW_COUNT = 2;

/**
 * @param {import("../session.js").Session} session
 * @returns {import("../types.js").View}
 */
export function createScenesPanel(session) {
  const cards = createBox("cards scenes");
  const warning = createBox("capacity-warning");
  const nameInput = createElement("input", { required: true, disabled: session.isReadOnly });

  async function storeScene() {
    const text = nameInput.value;
    const name = text.trim();
    const scene = captureScene(session.state.manifest);
    const hasJustChanged = session.watchValue(captureScene)(session.state.manifest);
    const draftHosts = session.listHostsWithDrafts();
    const isSaved = await session.enqueueWrite(() =>
      session.saveChange(({ scenes }) => {
        const oldName = Object.keys(scenes).find((other) => foldName(other) === foldName(name));
        const sentences = [
          hasJustChanged && "Someone else has just changed the subscriptions or layouts.",
          draftHosts.length > 0 &&
            `The scene will lack your unsaved layout of ${formatList(draftHosts, 3)}.`,
          oldName
            ? `The scene "${oldName}" already exists. Replace it?`
            : (hasJustChanged || draftHosts.length > 0) && "Store it anyway?",
        ];
        return {
          operations: [{ op: "set_scene", name, scene }],
          question: sentences.filter(Boolean).join(" "),
          questionSubject: oldName && scenes[oldName],
        };
      }),
    );
    if (isSaved && nameInput.value === text) nameInput.value = "";
  }

  /** @param {string} name */
  function takeScene(name) {
    const operations = [{ op: "take_scene", name }];
    const isReplaced = session.watchValue(({ scenes }) => scenes[name]);
    const isPreempted = session.watchValue((manifest) => manifest.current_scene);
    /** The demand that fits, or that the user has accepted. */
    let approvedDemand = "";
    /** @type {Preview | undefined} */
    let acceptedPreview;
    let previewCount = 0;

    /** @param {Manifest} manifest */
    const buildChange = async (manifest) => {
      const demand = serializeDemand(manifest, name);
      if (demand !== approvedDemand && previewCount++ < MAX_PREVIEW_COUNT) {
        const preview = await session.previewChange(operations).catch((error) => {
          throw new Error(`"${name}" was not taken: ${error.cause ?? error.message}`);
        });
        const isWorse = (/** @type {"shed" | "downgraded"} */ state) =>
          preview.plan[state].length > (acceptedPreview?.plan[state].length ?? 0);
        if (isWorse("shed") || isWorse("downgraded")) {
          if (acceptedPreview) showNotice(`"${name}" now fits even less. Check it again.`, "bad");
          showWarning(name, preview, () => {
            [approvedDemand, acceptedPreview, previewCount] = [demand, preview, 0];
            return saveTake();
          });
          return { operations: [] };
        }
        approvedDemand = demand;
      }
      trackDisplacements(() => warning.replaceChildren());
      const isUnchecked = demand !== approvedDemand && !acceptedPreview;
      const hasOtherScene = isPreempted(manifest) && ![name, null].includes(manifest.current_scene);
      const discarded = listDiscardedChanges(
        manifest,
        await session.listRecentChanges(manifest),
        name,
      );
      const conflict =
        (isReplaced(manifest) &&
          `Someone else has just changed the scene "${name}". Take it anyway?`) ||
        (hasOtherScene &&
          `Someone else has just taken "${manifest.current_scene}". Take "${name}" anyway?`) ||
        (discarded.length > 0 && describeDiscardedChanges(discarded, name));
      const sentences = [
        isUnchecked && `Others keep changing the show, so "${name}" may not fit the uplinks.`,
        conflict || (isUnchecked && "Take it anyway?"),
      ];
      return {
        operations,
        question: sentences.filter(Boolean).join(" "),
        questionSubject: [
          manifest.scenes[name],
          manifest.current_scene,
          discarded.map(({ host, track }) =>
            track
              ? findSubscription(manifest, host, track)
              : manifest.hosts.find((it) => it.host === host),
          ),
        ],
      };
    };
    /** @type {() => Promise<boolean>} */
    const saveTake = () => session.enqueueWrite(() => session.saveChange(buildChange));
    return saveTake();
  }

  /**
   * @param {string} name
   * @param {Preview} preview
   * @param {() => unknown} takeAnyway
   */
  function showWarning(name, preview, takeAnyway) {
    trackDisplacements(() =>
      warning.replaceChildren(
        createElement("strong", {}, `"${name}" does not fit the uplinks, and was not taken.`),
        preview.absent_hosts
          ? createBox(
              "warning",
              `The plan lacks the uplinks of hosts that are down: ${formatList(preview.absent_hosts, 10)}`,
            )
          : "",
        createBox(
          "details",
          createDegradationTable(preview.plan),
          createBox("hint", describeAssumedUplinks(preview)),
        ),
        createBox(
          "toolbar",
          createWriteButton(session, "Take anyway", takeAnyway, { className: "warning" }),
          createButton("Cancel", () => warning.replaceChildren()),
        ),
      ),
    );
    warning.scrollIntoView({ block: "nearest" });
  }

  /** @param {string} name */
  function removeScene(name) {
    const isReplaced = session.watchValue(({ scenes }) => scenes[name]);
    return session.enqueueWrite(() =>
      session.saveChange((manifest) => ({
        operations: [{ op: "remove_scene", name }],
        question: `${isReplaced(manifest) ? "Someone else has just changed it. " : ""}Delete the scene "${name}"?`,
        questionSubject: manifest.scenes[name],
      })),
    );
  }

  function update() {
    const { scenes, current_scene: currentScene } = session.state.manifest;
    const names = Object.keys(scenes);
    renderChildren(cards, [names, currentScene], () =>
      names.map((name) =>
        createBox(
          "card",
          createBox("row", createElement("strong", {}, name)),
          createBox(
            "row",
            createWriteButton(session, "Take", () => takeScene(name), {
              className: "primary",
              ariaLabel: `Take ${name}`,
            }),
            name === currentScene ? createBadge("last taken", "on-air") : "",
            createWriteButton(session, "Delete", () => removeScene(name), {
              ariaLabel: `Delete ${name}`,
            }),
          ),
        ),
      ),
    );
  }

  const form = createForm(
    createWriteButton(session, "Store current subscriptions and layouts", storeScene),
    createField("Scene name", nameInput),
  );
  return {
    element: createBox("", createElement("h2", {}, "Scenes"), cards, warning, form),
    update,
  };
}

/**
 * Returns the parts of `manifest` that decide whether a take of the scene `name` fits.
 *
 * @param {Manifest} manifest
 * @param {string} name
 */
function serializeDemand({ hosts, tracks, subscriptions, scenes }, name) {
  const sceneHosts = scenes[name]?.hosts ?? {};
  return JSON.stringify([
    hosts.map((entry) =>
      Object.hasOwn(sceneHosts, entry.host) ? { ...entry, layout: null } : entry,
    ),
    tracks,
    sceneHosts,
    subscriptions.filter(({ host, bus }) => bus === "monitor" || !Object.hasOwn(sceneHosts, host)),
  ]);
}

/**
 * @param {{host: string, track?: string}[]} changes
 * @param {string} name
 */
function describeDiscardedChanges(changes, name) {
  const kinds = new Set(changes.map(({ track }) => (track ? "a subscription" : "a layout")));
  const hosts = formatList([...new Set(changes.map(({ host }) => host))], 5);
  return `Someone else has just saved ${[...kinds].join(" and ")} that "${name}" replaces, at ${hosts}. Take it anyway?`;
}

/** @param {Preview} preview */
function describeAssumedUplinks({ assumed_uplinks: uplinks = [] }) {
  const items = uplinks.map(
    ({ host, uplink_bps: uplinkBps, source }) =>
      `${host} ${formatMbps(uplinkBps)} Mbps (${formatIdentifier(source)})`,
  );
  return items.length > 0
    ? `Assumed uplinks of hosts that are not up: ${formatList(items, 10)}`
    : "";
}

/**
 * @param {Manifest} manifest
 * @returns {import("../types.js").Scene}
 */
function captureScene({ hosts, subscriptions }) {
  const entries = hosts
    .filter(({ role }) => role === "performer")
    .map(({ host, layout }) => {
      // No take removes talkback, so none should start it again.
      const own = subscriptions.filter((entry) => entry.host === host && entry.bus !== "monitor");
      return [
        host,
        {
          layout,
          subscriptions: own.map(({ track, priority, standby, quality, bus }) => ({
            track,
            priority,
            standby,
            quality,
            bus: bus ?? "program",
          })),
        },
      ];
    });
  return { hosts: Object.fromEntries(entries) };
}
