// Runs the steps and writes `record.v8` to the directory in the first argument. It must be the first
// process of new user, mount, network and PID namespaces, so that its exit ends every node.
import { mkdir, writeFile } from "node:fs/promises";
import path from "node:path";
import v8 from "node:v8";

import { runCommand } from "./network.js";
import { Random } from "./random.js";
import { getTime, monitorStalls, record, reportViolation, waitUntil } from "./record.js";
import { Show } from "./show.js";
import { STEPS, getVerdict } from "./steps.js";

const { env } = process;
const outputDirectory = process.argv[2];
const seed = env.PARTITIONS_SEED ?? "1";
const stepNames = env.PARTITIONS_STEPS?.split(",") ?? Object.keys(STEPS);

async function runSteps() {
  const unknownName = stepNames.find((name) => !Object.hasOwn(STEPS, name));
  if (unknownName !== undefined) {
    throw new Error(`PARTITIONS_STEPS has ${unknownName}; expected ${Object.keys(STEPS)}`);
  }
  // On a tmpfs, other programs' disk traffic does not delay the replicas.
  const stateDirectory = path.join(outputDirectory, "state");
  await mkdir(stateDirectory, { recursive: true });
  await runCommand("mount", ["-t", "tmpfs", "tmpfs", stateDirectory]);
  process.chdir(stateDirectory);

  const replicaCount = Number(env.PARTITIONS_REPLICAS ?? 3);
  const show = new Show({ seed, replicaCount, logDirectory: outputDirectory });
  await show.start();
  monitorStalls(() => show.hosts.map((host) => host.process.pid));
  await show.recover();
  for (let round = 0; round < Number(env.PARTITIONS_ROUNDS ?? 1); round++) {
    for (const name of stepNames) {
      record.steps.push({ name, start: getTime() });
      show.editsToClear = [];
      await STEPS[name](show, new Random(`${seed} ${round} ${name}`));
      await show.recover();
      const isSettled = (edit) => getVerdict(edit) !== "pending" || edit.discardTime;
      await waitUntil("edits settle", undefined, () => show.editsToClear.every(isSettled));
      await Promise.all(show.editsToClear.map((edit) => show.crew.clearEdit(edit)));
    }
  }
  await show.stopWorkload();
  await show.waitForDelivery("media flows at the end", undefined, show.hosts);
}

// The first process of a PID namespace has no default signal actions.
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));
const failure = new Promise((resolve, reject) => process.on("uncaughtException", reject));
await Promise.race([runSteps(), failure]).catch((error) => reportViolation("run", error.stack));
Object.assign(record, { seed, end: getTime(), isDefaultRun: env.PARTITIONS_STEPS === undefined });
await writeFile(path.join(outputDirectory, "record.v8"), v8.serialize(record));
const formatAction = ({ time, description }) => `${new Date(time).toISOString()} ${description}\n`;
await writeFile(path.join(outputDirectory, "actions.log"), record.actions.map(formatAction));
process.exit(0);
