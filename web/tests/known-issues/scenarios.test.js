// Simulated sessions that show the README's known issues. Each is expected to fail.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readdirSync } from "node:fs";
import { availableParallelism } from "node:os";
import path from "node:path";
import { describe, test } from "node:test";
import { promisify } from "node:util";

import { TRACKMESH_BINARY } from "../support/cluster.js";

const DIRECTORY = path.join(import.meta.dirname, "scenarios");
const BUILT_IN_SCENARIOS = [
  "real-show",
  "real-show-wifi",
  "gallery",
  "shared-uplink",
  "uneven-uplinks",
];

/** A file is named `CAUSE-SEED.toml`. */
const RUNS = [
  ...BUILT_IN_SCENARIOS.map((name) => [name, "1"]),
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
      const { violations, gates } = JSON.parse(stdout);
      if (scenario === "shared-uplink") {
        // It still sheds video, which counts as a freeze, but its own gates must hold.
        assert.deepEqual(
          gates.map((gate) => gate.met),
          [true, true, true, true],
        );
      }
      await context.test("keeps its promises and gates", { todo: "known issue" }, () => {
        assert.equal(violations[0], undefined);
      });
    });
  }
});
