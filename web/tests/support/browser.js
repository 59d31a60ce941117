import { execFileSync } from "node:child_process";

import { chromium } from "playwright-core";

/** Starts the headless browser that `CHROMIUM` names, by default `chromium` on `PATH`. */
export function launchBrowser(extraArguments = []) {
  return chromium.launch({
    executablePath:
      process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: [
      "--disable-gpu",
      "--disable-quic",
      // As in an OBS Browser Source.
      "--autoplay-policy=no-user-gesture-required",
      ...extraArguments,
    ],
  });
}

/** Returns a new page and the list to which its uncaught exceptions are appended. */
export async function createPage(browser, viewport = { width: 1280, height: 720 }) {
  const page = await browser.newPage({ viewport });
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  return { page, errors };
}
