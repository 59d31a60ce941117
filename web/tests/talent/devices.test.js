// Several browsers of one talent, and what each of them may air without a click.
import assert from "node:assert/strict";
import { test } from "node:test";

import { EncoderSession, buildApiUrl } from "../encoders/session.js";
import { listBrowserProcesses } from "../support/browser.js";
import { waitUntil } from "../support/wait.js";
import { TalentPage, getSessionTimeUs, hasSound } from "./talent-page.js";

test("a mute holds on every device, and a device that was offline takes nothing back", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const fetchRecord = async () =>
    (await (await fetch(buildApiUrl(session.publisher, "/v1/page"))).json()).tracks.voice;
  const computer = await TalentPage.open(session);
  await computer.goOnAir();
  await computer.clickButton("Mute", "voice");
  await waitUntil("the host has the mute", async () => (await fetchRecord()).is_hidden);

  // The clicks of the computer reach the host only after those of the phone.
  await computer.page.route("**/v1/page/*", (route) => route.abort());
  await computer.clickButton("Go off air");
  await computer.clickButton("Unmute", "voice");
  await computer.clickButton("Go on air");
  const { owner: computerId } = await fetchRecord();
  const phone = await TalentPage.open(session);
  await phone.clickButton("Use a microphone", "voice");
  await phone.clickButton("Go on air");
  await phone.waitForText(/Muted[^]*Unmute/, "voice");
  await waitUntil(
    "the phone has the track",
    async () => (await fetchRecord()).owner !== computerId,
  );
  const record = await fetchRecord();
  await computer.page.unroute("**/v1/page/*");
  await computer.waitForText(/took over/, "voice");
  // No notice covers the button that takes the track back, also on a narrow screen.
  await computer.page.setViewportSize({ width: 320, height: 640 });
  await phone.clickButton("Use a camera", "camera");
  await computer.waitForText(/took over[^]*Another program/, "camera");
  const [button, notices] = await Promise.all(
    ["button:text('Use a camera')", ".notices"].map((it) =>
      computer.getCard("camera").locator(it).boundingBox(),
    ),
  );
  assert(button.y + button.height <= notices.y);
  assert.deepEqual(await fetchRecord(), record);
  assert(record.is_hidden);
  await phone.clickButton("Unmute", "voice");
  await phone.waitForSound();
});

test("a reload hides a remembered device whose track was not on air before it", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const talent = await TalentPage.open(session);
  await talent.goOnAir();
  const track = `${session.publisher.name}/voice`;
  await session.cluster.submitChange([{ op: "remove_track", track }]);
  await talent.getCard("voice").waitFor({ state: "detached" });
  await talent.page.route("**/v1/status", (route) => route.abort());
  await talent.page.reload();
  await session.cluster.submitChange([
    { op: "add_track", track, kind: "audio", bitrate_bps: 64_000 },
  ]);
  await waitUntil("the host has the track", async () =>
    (await (await fetch(buildApiUrl(session.publisher, "/v1/manifest"))).text()).includes(track),
  );
  await talent.page.unroute("**/v1/status");
  await talent.waitForText(/Go off air/);
  await talent.waitForText(/Muted[^]*Unmute/, "voice");
});

test("the mix and the microphone return after a crash of the audio process", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const talent = await TalentPage.open(session, {
    initScript: () => {
      globalThis.AudioContext = class extends AudioContext {
        constructor(options) {
          super(options);
          globalThis.mixContext = this;
        }
      };
    },
  });
  await talent.goOnAir();
  const processes = await listBrowserProcesses(talent.page.context().browser());
  process.kill(processes.find(({ type }) => type.includes("AudioService")).id, "SIGKILL");
  const crashUs = await getSessionTimeUs(session.publisher);
  await waitUntil("the microphone has reopened", () =>
    session.frames.voice.some((frame) => frame.timestamp_us > crashUs + 500_000 && hasSound(frame)),
  );
  // A context that has no device error to report may stay running.
  await talent.page.evaluate(() => globalThis.mixContext.suspend().catch(() => {}));
  await waitUntil("the mix plays", () =>
    talent.page.evaluate(() => globalThis.mixContext.state === "running"),
  );
});
