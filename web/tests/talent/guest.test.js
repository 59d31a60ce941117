import assert from "node:assert/strict";
import { test } from "node:test";

import { EncoderSession } from "../encoders/session.js";
import { buildTestPicture, buildTrackOperations, startEncoder } from "../support/encoder.js";
import { waitUntil } from "../support/wait.js";
import { TalentPage } from "./talent-page.js";
import { startTlsProxy } from "./tls-proxy.js";

const PHONE = { viewport: { width: 390, height: 844 }, isMobile: true, hasTouch: true };

test("a guest with a phone and a link is on air, and sees and hears the show", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const { cluster, publisher: guest, subscriber: presenter } = session;
  await session.restartPublisher("SIGTERM", [...guest.argv, "--api-allow-host=guest.test"]);
  const proxy = await startTlsProxy(guest.api_url);
  session.addCleanup(() => proxy.close());
  const [camera, voice] = ["camera", "voice"].map((name) => `${presenter.name}/${name}`);
  await cluster.submitChange([
    ...buildTrackOperations(presenter.name, 300_000),
    ...[camera, voice].map((track) => ({ op: "subscribe", host: guest.name, track })),
    { op: "set_layout", host: guest.name, layout: { slots: [{ name: "main", source: camera }] } },
  ]);
  const encoder = await startEncoder(presenter, { picture: buildTestPicture("red"), toneHz: 440 });
  session.addCleanup(() => encoder.stop());

  const talent = await TalentPage.open(session, {
    url: `https://guest.test:${proxy.port}/#token=${guest.token}`,
    extraArguments: [
      "--host-resolver-rules=MAP guest.test 127.0.0.1",
      "--ignore-certificate-errors",
    ],
    pageOptions: PHONE,
    // As in Safari and Firefox.
    initScript: () => delete globalThis.MediaStreamTrackProcessor,
  });
  const { page } = talent;
  await talent.goOnAir();
  await waitUntil("the guest sees the presenter", async () => {
    return (
      (await page.frameLocator("iframe").locator("canvas").count()) === 1 &&
      page.frames()[1].evaluate(() => {
        const context2d = new OffscreenCanvas(4, 4).getContext("2d");
        context2d.drawImage(document.querySelector("canvas"), 0, 0, 4, 4);
        const [red, green] = context2d.getImageData(0, 2, 1, 1).data;
        return red > 200 && green < 60;
      })
    );
  });
  await waitUntil("the guest hears the presenter", async () => {
    return (await page.getByRole("meter", { name: voice }).getAttribute("aria-valuenow")) > 50;
  });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  assert.doesNotMatch(await page.locator("body").innerText(), /OBS/);

  // The guest's own layout and preview are no broadcast, until a compositor of its host reads them.
  const ownCamera = `${guest.name}/camera`;
  const tracks = [ownCamera, `${guest.name}/voice`];
  await cluster.submitChange([
    ...tracks.map((track) => ({ op: "subscribe", host: presenter.name, track, bus: "monitor" })),
    { op: "set_layout", host: guest.name, layout: { slots: [{ name: "me", source: ownCamera }] } },
  ]);
  await talent.waitForText(/STANDBY/);
  const broadcast = await page.context().newPage();
  await broadcast.goto(`${guest.api_url}/compositor?media=video#token=${guest.token}`);
  await talent.waitForText(/ON AIR/);
  await broadcast.close();
  await talent.waitForText(/STANDBY/);
  await cluster.submitChange(
    tracks.map((track) => ({ op: "subscribe", host: presenter.name, track, bus: "program" })),
  );

  proxy.uplinkBps = 20_000;
  await talent.waitForText(/too slow/, "camera");
  proxy.uplinkBps = Infinity;
  await session.waitForFrames(["camera"], 10);
  await talent.waitForSound();

  proxy.close();
  await talent.waitForText(/NO CONNECTION[^]*ask the crew whether your link is still valid/);
  assert(await page.locator("iframe").isHidden());
});
