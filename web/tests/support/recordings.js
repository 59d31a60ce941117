// Repeats a recording of a fault test until stalls have excused little of its steps.
// A failed check in any recording fails the test. journal/stalled-machines.md has the reasons.
import assert from "node:assert/strict";
import { mkdir, mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { deserialize } from "node:v8";

const MIN_UNSTALLED_SHARE = 0.9;
/** No recording starts after this time plus `STALL_TIMEOUT_S`, which scripts/test sets. */
const BASE_TIMEOUT_MS = 12 * 60_000;
/** After a recording below this unstalled share, the next waits for a part of the remaining time. */
const BACKOFF_UNSTALLED_SHARE = 0.25;
const BACKOFF_TIME_SHARE = 0.1;

/** Shorter garbage collections, which would otherwise stall a client on a slow core. */
export const CLIENT_NODE_OPTIONS = ["--max-semi-space-size=4"];

const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);

/**
 * Returns the unstalled share of a show that consists of the best recording of each step. A
 * recording is a list of `{name, size, unstalledSize}`. Shares do not add up, because stalls could
 * hide the same part of a step each time.
 */
export function computeUnstalledShare(recordings) {
  const names = new Set(recordings.flat().map(({ name }) => name));
  const totals = [...names].map((name) => {
    const shares = recordings.map((steps) => {
      const matches = steps.filter((step) => step.name === name);
      const size = sumValues(matches, (step) => step.size);
      return { size, share: sumValues(matches, (step) => step.unstalledSize) / size || 0 };
    });
    const share = Math.max(...shares.map((item) => item.share));
    return { size: sumValues(shares, (item) => item.size), share };
  });
  const unstalledSize = sumValues(totals, ({ size, share }) => size * share);
  return unstalledSize / sumValues(totals, ({ size }) => size) || 0;
}

/** The results of the checks of one record. */
class Recording {
  hasFailed = false;
  /** For `computeUnstalledShare`, without the stalls that no time limit needed as an excuse. */
  steps = [];
  /** By name, whether this recording has a case that at least one recording must have. */
  coverage = new Map();
  #context;
  #label;

  constructor(context, label) {
    this.#context = context;
    this.#label = label;
  }

  get unstalledShare() {
    return computeUnstalledShare([this.steps]);
  }

  printDiagnostic(message) {
    this.#context.diagnostic(`${this.#label}: ${message}`);
  }

  runCheck(name, check) {
    return this.#context.test(`${this.#label}: ${name}`, () => {
      try {
        check();
      } catch (error) {
        this.hasFailed = true;
        throw error;
      }
    });
  }

  /**
   * Takes `[name, value, minimum]` entries, and the steps with all their stalls. Only a stalled
   * recording may leave a minimum to the others.
   */
  requireMinimums(entries, steps) {
    const isStalled = computeUnstalledShare([steps]) < MIN_UNSTALLED_SHARE;
    return this.runCheck("the record exercises every promise", () => {
      for (const [name, value, minimum] of entries) {
        this.coverage.set(`${name} >= ${minimum}`, value >= minimum);
        assert(isStalled || value >= minimum, `${name}=${value}, expected at least ${minimum}`);
      }
    });
  }
}

/** Returns the reasons for which `recordings` are not yet conclusive. */
function listMissingEvidence(recordings) {
  const share = computeUnstalledShare(recordings.map(({ steps }) => steps));
  const names = new Set(recordings.flatMap(({ coverage }) => [...coverage.keys()]));
  const isCovered = (name) => recordings.some(({ coverage }) => coverage.get(name));
  return [
    ...(share >= MIN_UNSTALLED_SHARE
      ? []
      : [`unstalledShare=${share.toFixed(3)}, expected at least ${MIN_UNSTALLED_SHARE}`]),
    ...[...names].filter((name) => !isCovered(name)).map((name) => `no recording has ${name}`),
  ];
}

/**
 * Calls `recordShow(directory)`, which writes `record.v8`, and `checkRecord(record, recording)`
 * until a check fails or the recordings are conclusive. Returns whether all checks passed.
 * `recordFiles`, separated by commas, replaces the new recordings.
 */
export async function checkRecordings(
  context,
  { recordShow, checkRecord, outputDirectory, recordFiles },
) {
  const timeoutMs = BASE_TIMEOUT_MS + 1000 * Number(process.env.STALL_TIMEOUT_S ?? 0);
  const deadlineMs = performance.now() + timeoutMs;
  const parentDirectory = outputDirectory ?? (await mkdtemp(path.join(tmpdir(), "recordings-")));
  const pendingFiles = recordFiles?.split(",");
  const recordings = [];
  for (;;) {
    const label = `recording-${recordings.length + 1}`;
    const directory = path.resolve(parentDirectory, label);
    const recording = new Recording(context, label);
    recordings.push(recording);
    if (!pendingFiles) {
      await mkdir(directory, { recursive: true });
      await recordShow(directory);
    }
    const recordFile = pendingFiles?.shift() ?? path.join(directory, "record.v8");
    await checkRecord(deserialize(await readFile(recordFile)), recording);
    recording.printDiagnostic(`unstalledShare=${recording.unstalledShare.toFixed(3)}`);
    if (recording.hasFailed) {
      recording.printDiagnostic(`Logs: ${path.dirname(recordFile)}`);
      return false;
    }

    const missingEvidence = listMissingEvidence(recordings);
    if (missingEvidence.length === 0) break;
    const remainingMs = deadlineMs - performance.now();
    const shares = recordings.map(({ unstalledShare }) => unstalledShare.toFixed(2));
    assert(
      pendingFiles ? pendingFiles.length > 0 : remainingMs > 0,
      `inconclusive: ${missingEvidence.join("; ")}; unstalled shares of the recordings: ${shares}. ` +
        `Run on a machine with less load. Logs: ${path.dirname(recordFile)}`,
    );
    if (pendingFiles) continue;
    if (!outputDirectory) await rm(directory, { recursive: true });
    if (recording.unstalledShare < BACKOFF_UNSTALLED_SHARE) {
      await sleep(BACKOFF_TIME_SHARE * remainingMs);
    }
  }
  if (!outputDirectory) await rm(parentDirectory, { recursive: true });
  return true;
}
