import { execFileSync } from "node:child_process";
import path from "node:path";

import { chromium } from "playwright-core";

export const BROWSER_ARGUMENTS = [
  "--disable-audio-output",
  "--disable-gpu",
  "--disable-quic",
  // As in an OBS Browser Source.
  "--autoplay-policy=no-user-gesture-required",
];

/** Starts the headless browser that `CHROMIUM` names, by default `chromium` on `PATH`. */
export function launchBrowser(extraArguments = []) {
  return chromium.launch({
    executablePath:
      process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    // Audio goes to a null device. Muting would also hide it from Chromium's own level detection.
    ignoreDefaultArgs: ["--mute-audio"],
    args: [...BROWSER_ARGUMENTS, ...extraArguments],
  });
}

/**
 * Returns a new page and the list to which its uncaught exceptions are appended.
 *
 * With `TRACKMESH_WEB_FROM_DISK=1`, scripts and styles come from this directory tree, so that a
 * change can be tried without rebuilding the binary.
 */
export async function createPage(browser, viewport = { width: 1280, height: 720 }) {
  const page = await browser.newPage({ viewport });
  if (process.env.TRACKMESH_WEB_FROM_DISK) {
    // Chromium does not count a routed worker script as coming from loopback.
    await page.context().grantPermissions(["local-network-access"]);
    await page.context().route(/\.(js|css)$/, (route) => {
      const { pathname } = new URL(route.request().url());
      return route.fulfill({ path: path.join(import.meta.dirname, "../..", pathname) });
    });
  }
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  return { page, errors };
}

/** Returns the `id`, `type` and `cpuTime` in seconds of each process of `browser`. */
export async function listBrowserProcesses(browser) {
  const session = await browser.newBrowserCDPSession();
  return (await session.send("SystemInfo.getProcessInfo")).processInfo;
}
