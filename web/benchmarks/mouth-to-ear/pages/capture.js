// Publishes with the capture modules of the host's page.
/** @import { Run } from "../scenarios.js" */

/** @type {(token: string, run: Run) => Promise<void>} */
async function publishFromPage(token, { lacksVideo, cancelsEcho = false }) {
  const [{ openMicrophone }, { TrackPublisher }] = await Promise.all(
    ["devices", "publisher"].map((name) => import(`/talent/capture/${name}.js`)),
  );
  const sources = [
    { trackName: "voice", bitrateBps: 64_000, track: await openMicrophone({ cancelsEcho }) },
  ];
  if (!lacksVideo)
    sources.push({ trackName: "camera", bitrateBps: 1_500_000, track: globalThis.createCamera() });
  for (const { track, ...settings } of sources) {
    const publisher = new TrackPublisher({ token, kind: track.kind, ...settings }, () => {});
    await publisher.setSource(track);
    publisher.setMode("live");
  }
}

Object.assign(globalThis, { publishFromPage });
