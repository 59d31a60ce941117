import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { test } from "node:test";

import { assertIncreasingTimestamps } from "../encoders/ffmpeg.js";
import { EncoderSession, buildApiUrl } from "../encoders/session.js";
import { buildTrackOperations } from "../support/encoder.js";
import { waitUntil } from "../support/wait.js";
import { TalentPage, getSessionTimeUs, hasSound, inspectPictures } from "./talent-page.js";

test("a talent goes on air, sees the tally, and the crew's edits apply exactly", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const { cluster, publisher, subscriber, frames } = session;
  const talent = await TalentPage.open(session);
  await talent.clickButton("Share a window", "screen");
  await talent.waitForText(/Preview only/, "screen");
  await talent.getCard("music").getByRole("combobox").selectOption("Sound of the shared window");
  await talent.waitForText(/Preview only/, "music");
  await talent.waitForText(/Your headphones are off/);
  const previewEndUs = await getSessionTimeUs(publisher);
  await talent.goOnAir();
  await session.waitForFrames(["screen", "music"], 5);
  assert(Object.values(frames).every(([first]) => first.timestamp_us > previewEndUs));
  await talent.getCard("screen").getByRole("combobox").selectOption("None");
  await talent.waitForText(/No window is being shared/, "music");

  await talent.waitForText(/On air in 2 broadcasts/, "voice");
  // The subscriber draws no slot, but its `/v1/output` has the picture.
  await talent.waitForText(/May be on air/, "camera");
  const track = `${publisher.name}/camera`;
  const layout = { slots: [{ name: "main", source: track }] };
  await cluster.submitChange([{ op: "set_layout", host: subscriber.name, layout }]);
  await talent.waitForText(/On air in 1 broadcast/, "camera");

  const mask = await cluster.callSessionApi("edits", {
    track,
    target_timestamp_us: (await getSessionTimeUs(publisher)) + 2_000_000,
    operation: { type: "mask", x: 0, y: 0, width: 0.5, height: 1 },
  });
  await session.submitEdit("voice", { type: "mute" });
  await talent.waitForText(/Muted by the crew/, "voice");
  await talent.waitForText(/covers the striped area/, "camera");
  await session.waitForFrames(["camera"], 10);
  const clear = await cluster.callSessionApi("edits", {
    track,
    operation: { type: "clear", edit_id: mask.id },
  });
  // Stated capture times spare a `clear` the track's input delay of 3 s.
  assert(clear.target_timestamp_us < (await getSessionTimeUs(publisher)) + 1_000_000);
  await session.waitForFrames(["camera"], 15);

  const pictures = inspectPictures(frames.camera);
  const isMasked = ({ timestamp_us: timestampUs }) =>
    timestampUs >= mask.target_timestamp_us && timestampUs < clear.target_timestamp_us;
  assert(pictures.some(isMasked) && !isMasked(pictures.at(-1)));
  assert.deepEqual(
    pictures.map(({ isLeftBlack, isBlack }) => isLeftBlack && !isBlack),
    pictures.map(isMasked),
  );
  assertIncreasingTimestamps(frames.voice);

  // A background tab runs the page's timers once a minute at worst.
  const stallEndUs = await talent.page.evaluate(async (token) => {
    const reply = await (await fetch(`/v1/clock?token=${token}`)).json();
    for (const endMs = performance.now() + 2500; performance.now() < endMs;);
    return reply.timestamp_us + 2_500_000;
  }, publisher.token);
  // Frames that had waited for the page would have passed their deadline.
  const isInStall = ({ timestamp_us: us }) =>
    us > stallEndUs - 2_300_000 && us < stallEndUs - 500_000;
  assert(frames.camera.some(isInStall) && frames.voice.some(isInStall));
});

test("the talent's mute and blank outlast the directors, a reload and a restart", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const { cluster, publisher, frames } = session;
  const talent = await TalentPage.open(session);
  await talent.goOnAir();
  const [{ pid: directorPid }] = cluster.directors;
  process.kill(directorPid, "SIGSTOP");
  let hiddenUs;
  try {
    await talent.clickButton("Mute", "voice");
    await talent.clickButton("Hide", "camera");
    await talent.waitForText(/Hidden/, "camera");
    hiddenUs = await getSessionTimeUs(publisher);
    await session.waitForFrames(["camera"], 5);
  } finally {
    process.kill(directorPid, "SIGCONT");
  }
  // The fake microphone beeps twice a second.
  const waitForHiddenFrames = async () => {
    const startUs = await getSessionTimeUs(publisher);
    const hasResumed = (trackFrames) => {
      const first = trackFrames.find(({ timestamp_us: timestampUs }) => timestampUs > startUs);
      return trackFrames.at(-1).timestamp_us - first?.timestamp_us > 1_200_000;
    };
    await waitUntil("both tracks are back", () => [frames.voice, frames.camera].every(hasResumed));
  };
  await talent.page.reload();
  await waitForHiddenFrames();
  await session.restartPublisher("SIGKILL");
  await waitForHiddenFrames();

  const shownUs = await getSessionTimeUs(publisher);
  await talent.clickButton("Unmute", "voice");
  await talent.clickButton("Show", "camera");
  await talent.waitForSound();
  await session.waitForFrames(["camera"], 10);
  // Shortly after `hiddenUs`, the worker may not have received the click yet.
  const isHidden = ({ timestamp_us: us }) => us > hiddenUs + 300_000 && us < shownUs;
  const audible = frames.voice.filter(isHidden).filter(hasSound);
  assert.deepEqual(
    audible.map(({ timestamp_us: timestampUs }) => timestampUs - hiddenUs),
    [],
  );
  const pictures = inspectPictures(frames.camera);
  assert(pictures.filter(isHidden).every(({ isBlack }) => isBlack));
  assert(!pictures[0].isBlack && !pictures.at(-1).isBlack && pictures.some(isHidden));

  await session.restartPublisher("SIGTERM");
  await talent.waitForSound();
  await talent.clickButton("Go off air");
  await waitUntil("the last picture is black", () => {
    return inspectPictures(frames.camera.slice(-25)).at(-1)?.isBlack;
  });

  // Another invitation at the same address and with the same token is another show.
  await talent.clickButton("Go on air");
  await talent.waitForSound();
  await cluster.submitChange([
    { op: "add_host", host: "ルナ" },
    ...buildTrackOperations("ルナ", 1e6),
  ]);
  const { invitation } = await cluster.callSessionApi("invitations", { host: "ルナ" });
  const invitationPath = publisher.argv[publisher.argv.indexOf("--invitation-file") + 1];
  await writeFile(invitationPath, invitation);
  await session.restartPublisher("SIGKILL");
  await talent.waitForText(/ルナ[^]*OFF AIR[^]*Preview only[^]*You were taken off air/);
  const status = await (await fetch(buildApiUrl(publisher, "/v1/status"))).json();
  assert.equal(status.counters.published_frames, 0);
});
