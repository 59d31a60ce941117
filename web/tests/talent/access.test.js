import assert from "node:assert/strict";
import { test } from "node:test";

import { H264_OPTIONS, LOW_DELAY_OPTIONS, buildSourceOptions } from "../encoders/ffmpeg.js";
import { EncoderSession } from "../encoders/session.js";
import { waitUntil } from "../support/wait.js";
import { TalentPage } from "./talent-page.js";

test("the page needs a token once, runs in one tab, and yields to an encoder", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const { api_url: apiUrl, token } = session.publisher;
  assert.equal((await fetch(apiUrl)).headers.get("x-frame-options"), "DENY");
  const talent = await TalentPage.open(session, { url: apiUrl });
  const { page } = talent;
  await talent.waitForText(/Open your invitation/);
  await page.goto(`${apiUrl}/#token=${token}`);
  await talent.goOnAir();
  assert.equal(page.url(), `${apiUrl}/`);
  assert(!(await page.content()).includes(token));
  await page
    .context()
    .grantPermissions(["clipboard-read", "clipboard-write", "camera", "microphone"]);
  await talent.clickButton("Copy the URL for OBS");
  const copiedUrl = await waitUntil("the URL is copied", () =>
    page.evaluate(() => navigator.clipboard.readText()),
  );
  assert.equal(copiedUrl, `${apiUrl}/compositor?token=${token}`);

  await session.startFfmpeg(
    `${buildSourceOptions()} ${H264_OPTIONS} ${LOW_DELAY_OPTIONS} -c:a libopus -f mpegts ` +
      session.buildIngestUrl("video=camera&audio="),
  );
  await talent.waitForText(/took over[^]*Another program, such as OBS/, "camera");
  assert.equal(await talent.getCard("camera").getByRole("button", { name: "Hide" }).count(), 0);

  // Neither a wrong token nor a second tab disturbs the first, or the stored token.
  const second = Object.assign(new TalentPage(), { page: await page.context().newPage() });
  await second.page.goto(`${apiUrl}/#token=wrong`);
  await second.waitForText(/Already open in another tab/);
  await talent.waitForSound();
  await second.clickButton("Use this tab instead");
  await second.waitForText(/Open your invitation/);
  await talent.waitForText(/Already open in another tab/);
  await second.page.close();
  await talent.waitForText(/Preview only/, "voice");
  await talent.clickButton("日本語");
  await talent.waitForText(/プレビューのみ/, "voice");
  await page.goto(`${apiUrl}/healthz`);
  await page.goto(apiUrl);
  await talent.waitForText(/送信を開始/);
});

test("a waiting tab neither interrupts nor airs, and no tally denies what may be on air", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const talent = await TalentPage.open(session);
  const openTab = async (url) => {
    const page = await talent.page.context().newPage();
    await page.goto(url);
    return Object.assign(new TalentPage(), { page, session });
  };
  const { api_url: apiUrl, token } = session.publisher;
  await talent.goOnAir();

  // Another origin shares no lock and no storage, like another browser.
  const other = await openTab(`${apiUrl.replace("127.0.0.1", "localhost")}/#token=${token}`);
  await other.waitForText(/On air in 2 broadcasts[^]*Another program/, "voice");
  await other.page.close();

  const second = await openTab(apiUrl);
  await second.waitForText(/Already open in another tab/);
  await talent.page.reload();
  await talent.waitForText(/On air in 2 broadcasts/, "voice");
  await talent.waitForText(/Go off air/);
  await second.waitForText(/Already open in another tab/);

  // The first tab is reloaded without a host, so it keeps the record that it was on air.
  await talent.page.route("**/v1/status", (route) => route.abort());
  await talent.page.reload();
  await talent.waitForText(/Connecting to the show/);
  await second.clickButton("Use this tab instead");
  await second.waitForText(/Preview only/, "voice");
  await talent.waitForText(/Already open in another tab/);
  await talent.page.unroute("**/v1/status");
  await second.page.close();
  await talent.waitForText(/OFF AIR[^]*Preview only/);

  await talent.clickButton("Go on air");
  await talent.waitForText(/May be on air/, "camera");
  const [host, track] = [session.subscriber.name, `${session.publisher.name}/camera`];
  await session.cluster.submitChange([{ op: "unsubscribe", host, track }]);
  await talent.waitForText(/Ready, not on air/, "camera");
  const [{ pid: directorPid }] = session.cluster.directors;
  process.kill(directorPid, "SIGSTOP");
  try {
    await talent.waitForText(/May be on air/, "camera");
  } finally {
    process.kill(directorPid, "SIGCONT");
  }
});
