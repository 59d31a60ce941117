import assert from "node:assert/strict";
import { test } from "node:test";

import { Show, SOURCES } from "../compositor/show.js";
import { startMonitor } from "../support/monitor.js";
import { retryAssertion, waitUntil } from "../support/wait.js";
import { findColorBounds, openMultiview, waitForColors } from "./multiview-page.js";

/** The magenta box of `PORTRAIT`, in fractions of the picture. */
const SECRET = { x: 0.5, y: 0.25, width: 0.25, height: 0.125 };
const PORTRAIT = {
  picture:
    "color=0x0000ff:size=360x640:rate=30,realtime,drawbox=180:160:90:80:color=magenta:thickness=fill",
  toneHz: SOURCES["host-01"].toneHz,
};

const listEdges = ({ x, y, width, height }) => [x, y, x + width, y + height];

test("a drawn mask covers the source's pixels, of a portrait picture and under a crop", async (context) => {
  const show = await Show.start(context, { publishers: [] });
  await show.startEncoder("host-01", PORTRAIT);
  const { monitor, tab } = await openMultiview(show, { width: 1366, height: 768 });
  const track = "host-01/camera";
  await tab.getButton(`Open ${track}`).click();
  const viewport = tab.page.locator(".mask-editor .viewport");

  async function maskSecret(aspectRatio) {
    const { left, top, right, bottom } = await retryAssertion(async () => {
      const picture = await findColorBounds(viewport, "blue");
      const shownRatio = (picture.right - picture.left) / (picture.bottom - picture.top);
      assert(Math.abs(shownRatio / aspectRatio - 1) < 0.03, `shownRatio=${shownRatio}`);
      return (await findColorBounds(viewport, "magenta")) ?? assert.fail("the box is not shown");
    });
    await tab.page.mouse.move(right, top);
    await tab.page.mouse.down();
    await tab.page.mouse.move(left, bottom, { steps: 2 });
    await tab.page.mouse.up();
    await tab.getButton("Apply mask").click();
    await tab.page.locator(".outline").waitFor({ state: "hidden" });
    await waitForColors(viewport, ["blue"]);
    const { id, operation } = (await show.cluster.callSessionApi("edits")).edits.at(-1);
    const edges = listEdges(operation);
    for (const [index, expected] of listEdges(SECRET).entries())
      assert(Math.abs(edges[index] - expected) < 2 / 180, `edges=${edges}`);
    await tab.getButton(`Clear edit ${id}`).click();
  }

  await maskSecret(360 / 640);
  await show.submitEdit(track, { type: "crop", x: 0.2, y: 0.2, width: 0.7, height: 0.3 });
  await tab.page.setViewportSize({ width: 390, height: 844 });
  await maskSecret((360 * 0.7) / (640 * 0.3));

  // The next monitor replaces one that has crashed.
  await monitor.stop("SIGKILL");
  await tab.page.getByText("trackmesh monitor, which serves it, does not answer").waitFor();
  const listMonitors = async () =>
    (await show.cluster.callSessionApi("status")).hosts.filter(({ role }) => role === "monitor");
  await waitUntil("the monitor is down", async () => (await listMonitors())[0].state === "down");
  assert.equal((await show.submitEdit(track, { type: "blank" })).verdict, "accepted");
  const successor = await startMonitor(show.cluster);
  show.deferCleanup(() => successor.stop());
  assert.deepEqual(
    (await listMonitors()).map(({ host }) => host),
    [successor.host],
  );
});
