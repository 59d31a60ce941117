// Writes `record.v8` and the logs of one run to the directory in the first argument. Each run has
// its own process, which the garbage of earlier records cannot stall.
import { recordRun } from "./run.js";

const { env } = process;
await recordRun({
  seed: Number(env.PROMISES_SEED ?? 1),
  hostCount: Number(env.PROMISES_HOSTS ?? 6),
  directorCount: Number(env.PROMISES_DIRECTORS ?? 3),
  roundCount: Number(env.PROMISES_ROUNDS ?? 1),
  isExtended: env.PROMISES_EXTENDED === "1",
  outputDirectory: process.argv[2],
});
