import assert from "node:assert/strict";

import { TRACKMESH_BINARY } from "./cluster.js";
import { startProcess } from "./process.js";
import { waitUntil } from "./wait.js";

/** Returns the options with which a crew's command reaches `cluster`. */
export function listCrewOptions({ directors, token }) {
  return ["--director", directors.map(({ api_url: url }) => url).join(), "--token", token];
}

/** Starts `trackmesh monitor`, and returns its process with its `host` and the console's `url`. */
export async function startMonitor(cluster) {
  const options = ["--json", "--no-browser", "--listen", "127.0.0.1:0"];
  const monitor = await startProcess(
    TRACKMESH_BINARY,
    ["monitor", ...options, ...listCrewOptions(cluster)],
    { capturesOutput: true },
  );
  await waitUntil(
    "the monitor has printed its link",
    () => monitor.getOutput().trim().endsWith("}") || monitor.hasExited(),
  );
  assert(!monitor.hasExited(), monitor.getOutput() + monitor.getLog());
  return Object.assign(monitor, JSON.parse(monitor.getOutput()));
}
