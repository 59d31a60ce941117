// Scores what each host of the show received and drew.

import { readFileSync } from "node:fs";

import { CANVAS_SIZE, FRAME_NUMBER_RANGE, HOST_NAMES, listSlots, SCENE_NAMES } from "./show.js";

/** The page's delay of 350 ms, and 650 ms for the first pictures. */
const TAKE_TIMEOUT_MS = 1000;
/** A hung host's own pictures and subscriptions count again this long after it resumes. */
const RESUME_TIMEOUT_MS = 2000;
const MAX_FREEZE_MS = 500;

const getPercentile = (values, percent) =>
  values.toSorted((left, right) => left - right)[Math.floor(((values.length - 1) * percent) / 100)];

/** Reads the `NAME.json` of each host from the working directory. */
export function scoreShow({ startMs, endMs, takes, hangs }) {
  const isExpected = (timeMs, ...hosts) =>
    timeMs >= startMs &&
    timeMs <= endMs &&
    !hangs.some(
      (hang) =>
        hosts.includes(hang.host) &&
        timeMs >= hang.startMs &&
        timeMs <= hang.endMs + RESUME_TIMEOUT_MS,
    );
  /** Lists the scenes that a page may show. */
  const listScenes = (timeMs) =>
    [timeMs, timeMs - TAKE_TIMEOUT_MS].map(
      (time) => takes.findLast((take) => take.timeMs <= time)?.scene ?? SCENE_NAMES.at(-1),
    );
  const [faults, videoDelaysMs] = [[], []];
  let [slotSampleCount, maxFreezeMs] = [0, 0];

  for (const viewer of HOST_NAMES) {
    const { frames, samples, errors } = JSON.parse(readFileSync(`${viewer}.json`, "utf8"));
    const addFault = (kind, timeMs, source) =>
      faults.push({ kind, viewer, source, timeS: (timeMs - startMs) / 1000 });
    for (const error of errors) addFault(error, startMs);

    const lastTimesMs = new Map();
    for (const { timeMs, track, gap, delayUs } of frames) {
      const [source, kind] = track.split("/");
      // A new subscription's first frame may have `gap`.
      const isContinuation = timeMs - lastTimesMs.get(track) < TAKE_TIMEOUT_MS;
      lastTimesMs.set(track, timeMs);
      if (!isExpected(timeMs, viewer, source)) continue;
      if (gap && isContinuation) addFault(`lost ${kind} frame`, timeMs, source);
      if (kind === "camera") videoDelaysMs.push(delayUs / 1000);
    }

    /** By source, its picture and since when that is shown. */
    let pictures = new Map();
    for (const { timeMs, slots } of samples) {
      const previousPictures = pictures;
      pictures = new Map();
      if (!isExpected(timeMs, viewer)) continue;
      const layouts = listScenes(timeMs)
        .map((scene) => listSlots(scene, viewer))
        .filter(
          (layout) =>
            layout.map(({ host }) => host).join() === slots.map(({ label }) => label).join(),
        );
      if (layouts.length === 0) addFault("wrong layout", timeMs);
      for (const [index, { label: source, width, barcode }] of slots.entries()) {
        if (layouts.length === 0 || !isExpected(timeMs, source)) continue;
        slotSampleCount++;
        const previous = previousPictures.get(source);
        const sinceMs = previous?.barcode === barcode ? previous.sinceMs : timeMs;
        pictures.set(source, { barcode, sinceMs });
        maxFreezeMs = Math.max(maxFreezeMs, timeMs - sinceMs);
        const isSettled = new Set(listScenes(timeMs)).size === 1;
        if (barcode === null) addFault("empty slot", timeMs, source);
        else if (HOST_NAMES[Math.floor(barcode / FRAME_NUMBER_RANGE)] !== source)
          addFault("wrong picture", timeMs, source);
        else if (timeMs - sinceMs > MAX_FREEZE_MS) addFault("frozen picture", timeMs, source);
        else if (isSettled && width < Math.floor(layouts[0][index].size * CANVAS_SIZE.width))
          addFault("small picture", timeMs, source);
      }
    }
  }

  const faultCounts = {};
  for (const { kind } of faults) faultCounts[kind] = (faultCounts[kind] ?? 0) + 1;
  const degradedCount = takes.reduce((sum, take) => sum + take.shed + take.downgraded, 0);
  return {
    passed:
      faults.length === 0 &&
      degradedCount === 0 &&
      slotSampleCount > 0 &&
      hangs.every((hang) => hang.copyCount > 0),
    slotSampleCount,
    videoFrameCount: videoDelaysMs.length,
    videoDelayP50Ms: getPercentile(videoDelaysMs, 50),
    videoDelayP99Ms: getPercentile(videoDelaysMs, 99),
    maxFreezeMs,
    degradedCount,
    hangs: hangs.map(
      (hang) => `${hang.host} relayed ${hang.copyCount} at ${(hang.startMs - startMs) / 1000} s`,
    ),
    faultCounts,
    firstFaults: faults
      .sort((left, right) => left.timeS - right.timeS)
      .filter(
        (fault, index) =>
          !faults
            .slice(0, index)
            .some((other) => other.kind === fault.kind && fault.timeS - other.timeS < 1),
      )
      .slice(0, 30)
      .map(({ kind, viewer, source, timeS }) => `${timeS} s: ${kind} of ${source} at ${viewer}`),
  };
}
