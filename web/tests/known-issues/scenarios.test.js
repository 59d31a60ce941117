// Simulated sessions that show the README's known issues. All but FIXED_RUNS and FIXED_FILES are expected to fail.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readdirSync } from "node:fs";
import { availableParallelism } from "node:os";
import path from "node:path";
import { describe, test } from "node:test";
import { promisify } from "node:util";

import { TRACKMESH_BINARY } from "../support/cluster.js";

const DIRECTORY = path.join(import.meta.dirname, "scenarios");
const BUILT_IN_SCENARIOS = ["real-show-wifi", "gallery"];
const FIXED_RUNS = new Map([
  ["shared-uplink", "1"],
  ["peering-failure", "1"],
  ["uneven-uplinks", "301"],
]);
const FIXED_FILES = ["peer-restarts-during-pause-1.toml"];

/** A file is named `CAUSE-SEED.toml`. */
const RUNS = [
  ...BUILT_IN_SCENARIOS.map((name) => [name, "1"]),
  ["real-show-small", "10"],
  ...FIXED_RUNS,
  ["version-skew", "8101"],
  ...readdirSync(DIRECTORY).map((name) => [
    path.join(DIRECTORY, name),
    name.match(/(\d+)\.toml$/)[1],
  ]),
];

describe("known issues in the simulator", { concurrency: availableParallelism() }, () => {
  for (const [scenario, seed] of RUNS) {
    test(path.basename(scenario, ".toml"), async (context) => {
      const options = ["lab", "run", scenario, "--engine=sim", `--seed=${seed}`, "--json"];
      // A broken promise or a missed gate gives the exit status 1 and a report.
      const { stdout } = await promisify(execFile)(TRACKMESH_BINARY, options).catch(
        (error) => error,
      );
      const { violations } = JSON.parse(stdout);
      const isFixed = FIXED_RUNS.has(scenario) || FIXED_FILES.includes(path.basename(scenario));
      const todo = isFixed ? false : "known issue";
      await context.test("keeps its promises and gates", { todo }, () => {
        assert.equal(violations[0], undefined);
      });
    });
  }
});
