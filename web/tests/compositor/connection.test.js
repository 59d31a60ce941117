import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { json } from "node:stream/consumers";
import { test } from "node:test";

import WebSocket from "ws";

import { startProcess } from "../support/process.js";
import { Show, listColorChanges } from "./show.js";

/** Starts a show in which host-02 shows a red picture, and records what its page logs. */
async function startViewer(context) {
  const show = await Show.start(context, { publishers: ["host-00"] });
  await show.showSource("host-02", "host-00/camera", [{ track: "host-00/voice" }]);
  const compositor = await show.openPage("host-02");
  await compositor.waitForPicture(({ color }) => color === "red");
  const host = show.cluster.getHost("host-02");
  const restartHost = async () => {
    const restartedHost = await startProcess(host.argv[0], host.argv.slice(1));
    show.deferCleanup(() => restartedHost.stop("SIGKILL"));
  };
  return { show, compositor, host, restartHost };
}

test("the page reports an outage of its daemon, and resumes without a failed handshake", async (context) => {
  const { compositor, host, restartHost } = await startViewer(context);
  process.kill(host.pid, "SIGKILL");
  const alert = compositor.page.getByRole("alert");
  await alert.getByText("does not answer").waitFor();
  await restartHost();
  await compositor.waitForColors([[0.25, 0.7, "red"]]);
  assert(await alert.isHidden());
  assert.deepEqual(listColorChanges(await compositor.listPictures()), [
    "red",
    "transparent",
    "red",
  ]);
  // Each failed handshake would make Chromium delay the following ones, by up to 5 s.
  assert.deepEqual(
    compositor.logLines.filter((line) => line.includes("WebSocket")),
    [],
  );
});

test("a crop that was set during an outage applies from the first picture", async (context) => {
  const { show, compositor, host, restartHost } = await startViewer(context);
  process.kill(host.pid, "SIGKILL");
  // The layout waits for a slot that never has a picture. The crop keeps only the green half.
  await show.startUndecodableScreen();
  const crop = { x: 0.6, y: 0.2, width: 0.4, height: 0.4 };
  await show.setLayout("host-02", {
    slots: [
      { name: "undecodable", source: "host-00/screen" },
      { name: "main", source: "host-00/camera", crop },
    ],
  });
  await restartHost();
  const pictures = await compositor.waitForPicture(({ color }) => color === "green");
  assert.deepEqual(listColorChanges(pictures), ["red", "transparent", "green"]);
});

test("a daemon with a new token is reported, and a URL with that token plays", async (context) => {
  const { show, compositor, host, restartHost } = await startViewer(context);
  const token = "新しい token+/=(%41),";
  const optionIndex = host.argv.findIndex((argument) => argument.startsWith("--api-token-file"));
  await writeFile(host.argv[optionIndex].split("=")[1] ?? host.argv[optionIndex + 1], token);
  process.kill(host.pid, "SIGKILL");
  await compositor.page.getByText("does not answer").waitFor();
  await restartHost();
  await compositor.page.getByText("the token is not this host's API token").waitFor();
  const newPage = await show.openPage("host-02", { token });
  await newPage.waitForPicture(({ color }) => color === "red");
});

test("the token is in no console message and in no URL, and survives a reload", async (context) => {
  const { compositor, host } = await startViewer(context);
  const { page } = compositor;
  const urls = [];
  page.on("request", (request) => urls.push(request.url()));
  page.on("websocket", (socket) => urls.push(socket.url()));
  await page.reload();
  await compositor.waitForPicture(({ color }) => color === "red");

  // The page now takes its daemon to be running, so that its WebSockets fail.
  await page.route("**/v1/clock", (route) => route.fulfill({ json: {} }));
  process.kill(host.pid, "SIGKILL");
  await page.waitForEvent("console", (message) => /WebSocket.*failed/.test(message.text()));
  const texts = [...compositor.logLines, ...urls, page.url()];
  assert.deepEqual(
    texts.filter((text) => text.includes(host.token)),
    [],
  );
});

test("a daemon that hangs is reported, and the page resumes with it", async (context) => {
  const { compositor, host } = await startViewer(context);
  process.kill(host.pid, "SIGSTOP");
  const alert = compositor.page.getByRole("alert");
  await alert
    .getByText("does not answer")
    .waitFor()
    .finally(() => process.kill(host.pid, "SIGCONT"));
  await compositor.waitForColors([[0.25, 0.7, "red"]]);
  assert(await alert.isHidden());
});

test("a wrong option of a frame reader is refused with its value", async (context) => {
  const show = await Show.start(context, { publishers: [] });
  const { api_url: apiUrl, token } = show.cluster.getHost("host-02");
  for (const [query, expectedDetail] of [
    ["kind=text", /kind=.*text.* must be either video or audio/],
    ["batch_delay_ms=-1", /batch_delay_ms="-1" must be an integer/],
  ]) {
    const socket = new WebSocket(`${apiUrl}/v1/frames?token=${token}&${query}`);
    const [, response] = await once(socket, "unexpected-response");
    assert.match((await json(response)).detail, expectedDetail);
  }
});
