// Draws the forwarding trees of one track, with their backups.

import { createElement } from "../../common/dom.js";
import { computePathDelays } from "../analysis.js";
import { createBox, createField, renderChildren, setOptions } from "../elements.js";

/** @import { Route, View } from "../types.js" */
/** @typedef {{x: number, y: number}} Point */

/** A node's width beside its name, for its padding and its delay. */
const NODE_DETAIL_WIDTH = 100;
const NODE_HEIGHT = 24;
const COLUMN_GAP = 100;
const ROW_PITCH = 30;

/**
 * @param {import("../session.js").Session} session
 * @returns {View}
 */
export function createTreesView(session) {
  const select = createElement("select", { onchange: update });
  const drawings = createBox("trees");

  function update() {
    const { manifest, plan, status } = session.state;
    const hasSelection = select.value !== "";
    setOptions(select, manifest.tracks.map(({ track }) => track).sort());
    if (!hasSelection)
      select.value =
        plan.routes.toSorted((a, b) => b.nodes.length - a.nodes.length)[0]?.track ?? "";
    const routes = plan.routes.filter(({ track }) => track === select.value);
    const delays = routes.map((route) => computePathDelays(route, status));
    renderChildren(drawings, [routes, delays.map((delay) => [...delay])], () =>
      routes.flatMap((route, index) => [
        createElement(
          "h2",
          {},
          `${route.rendition ? `Rendition ${route.rendition}` : "Full quality"}, ${route.bitrate_bps / 1000} kbps`,
        ),
        drawRoute(route, delays[index]),
      ]),
    );
  }

  const hint = createBox(
    "hint",
    "Solid lines carry the track. A dashed line is the backup that takes over if the parent fails. Point at a host to single out its lines.",
  );
  return {
    element: createBox("", createBox("toolbar", createField("Track", select), hint), drawings),
    update,
  };
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/**
 * Gives each leaf its own row, and centers each relay beside its children.
 *
 * @param {Route} route
 * @param {number} columnPitch
 */
function computePositions({ nodes }, columnPitch) {
  /** @type {Map<string | null, Point>} */
  const positions = new Map();
  let leafCount = 0;
  /** @type {(host: string, depth: number) => number} */
  const positionSubtree = (host, depth) => {
    const rows = nodes
      .filter(({ parent }) => parent === host)
      .map((child) => positionSubtree(child.host, depth + 1));
    const y =
      rows.length > 0 ? (rows[0] + rows[rows.length - 1]) / 2 : (leafCount++ + 0.5) * ROW_PITCH;
    positions.set(host, { x: 1 + depth * columnPitch, y });
    return y;
  };
  positionSubtree(nodes[0].host, 0);
  return { positions, height: leafCount * ROW_PITCH };
}

/** @param {Route} route */
function measureLongestName({ nodes }) {
  const context = /** @type {CanvasRenderingContext2D} */ (
    createElement("canvas").getContext("2d")
  );
  context.font = "13px system-ui, sans-serif";
  return Math.ceil(Math.max(...nodes.map(({ host }) => context.measureText(host).width)));
}

/**
 * @param {Route} route
 * @param {Map<string | null, number>} delays
 */
function drawRoute(route, delays) {
  const nodeWidth = measureLongestName(route) + NODE_DETAIL_WIDTH;
  const { positions, height } = computePositions(route, nodeWidth + COLUMN_GAP);
  const groups = route.nodes.map(({ host, parent, backup, subscriber }) => {
    const { x, y } = /** @type {Point} */ (positions.get(host));
    const edges = Object.entries({ backup, parent }).flatMap(([role, source]) => {
      const start = positions.get(source);
      if (!start) return [];
      const [startX, bend] = [start.x + nodeWidth, COLUMN_GAP / 2];
      return createSvgElement("path", {
        class: role,
        d: `M${startX},${start.y} C${startX + bend},${start.y} ${x - bend},${y} ${x},${y}`,
      });
    });
    const detail =
      parent === null ? "publisher" : `${subscriber ? "" : "relay "}${delays.get(host)} ms`;
    const isUnprotected = parent !== null && parent !== route.nodes[0].host && backup === null;
    const bounds = { x, y: y - NODE_HEIGHT / 2, width: nodeWidth, height: NODE_HEIGHT };
    const node = createSvgElement(
      "g",
      { class: isUnprotected ? "node unprotected" : "node" },
      createSvgElement(
        "title",
        {},
        parent === null ? host : `${host} receives from ${parent}; backup: ${backup ?? "none"}`,
      ),
      createSvgElement("rect", { ...bounds, rx: 5 }),
      createSvgElement(
        "foreignObject",
        bounds,
        createBox(
          "row",
          createElement("span", { className: "name" }, host),
          createElement("span", { className: "detail" }, detail),
        ),
      ),
    );
    node.onpointerenter = node.onpointerleave = ({ type }) => {
      for (const edge of edges) edge.classList.toggle("highlighted", type === "pointerenter");
    };
    return { edges, node };
  });
  const width = Math.max(...[...positions.values()].map(({ x }) => x)) + nodeWidth + COLUMN_GAP;
  return createSvgElement(
    "svg",
    { width, height },
    ...groups.flatMap(({ edges }) => edges),
    ...groups.map(({ node }) => node),
  );
}
