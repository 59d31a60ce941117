// Test streams, which are built and inspected with ffmpeg and not with the page's own parser.
import { execFileSync, spawnSync } from "node:child_process";

import { buildTestPicture } from "../support/encoder.js";

export const UNIT_TYPES = { idrSlice: 5, sei: 6, sps: 7, pps: 8, delimiter: 9 };
export const KEYFRAME_INTERVAL = 40;

/** Returns `groupCount` groups of pictures from x264, as lists of NAL units, in decoding order. */
export function encodeAccessUnits(x264Options, groupCount = 1) {
  const options = `-frames:v ${groupCount * KEYFRAME_INTERVAL} -c:v libx264 -threads 1 -aud 1
    -g ${KEYFRAME_INTERVAL} -sc_threshold 0 -pix_fmt yuv420p ${x264Options} -f h264 -`;
  const stream = execFileSync("ffmpeg", [
    ...["-loglevel", "error", "-filter_complex", buildTestPicture("red").replace("realtime,", "")],
    ...options.split(/\s+/),
  ]);
  const accessUnits = [];
  // eslint-disable-next-line no-control-regex
  const [, ...unitTexts] = stream.toString("latin1").split(/\0{2,}\x01/);
  for (const text of unitTexts) {
    const unit = Buffer.from(text, "latin1");
    if (getUnitType(unit) === UNIT_TYPES.delimiter) accessUnits.push([]);
    accessUnits.at(-1).push(unit);
  }
  return accessUnits;
}

export const getUnitType = (unit) => unit[0] & 0x1f;

/** Returns the `keyframe` flag and the Annex B `payload` of an access unit. */
export function buildFrame(units) {
  return {
    keyframe: units.some((unit) => getUnitType(unit) === UNIT_TYPES.idrSlice),
    payload: Buffer.concat(units.flatMap((unit) => [Buffer.of(0, 0, 1), unit])),
  };
}

/** Returns the bit `position`, `bits` and `value` of each field of a keyframe's SPS, by name. */
export function readSequenceSet(payload) {
  const { stderr } = spawnSync(
    "ffmpeg",
    "-f h264 -i - -c copy -bsf:v trace_headers -f null -".split(" "),
    { input: payload, encoding: "utf8" },
  );
  const trace = stderr.split("Sequence Parameter Set")[1].split("Picture Parameter Set")[0];
  const fields = [...trace.matchAll(/\] (\d+) +(\S+) +([01]+) = (-?\d+)/g)].map(
    ([, position, name, bits, value]) => [name, { position: +position, bits, value: +value }],
  );
  return Object.fromEntries(fields);
}

/** Clears the flag `flagName` of each SPS, and removes the fields after it. */
export function truncateSequenceSets(accessUnits, flagName) {
  const fields = readSequenceSet(buildFrame(accessUnits[0]).payload);
  const kept = Object.values(fields).filter(({ position }) => position < fields[flagName].position);
  const bits = `${kept.map((field) => field.bits).join("")}01`;
  const bytes = bits.match(/.{1,8}/g).map((digits) => parseInt(digits.padEnd(8, "0"), 2));
  const text = Buffer.from(bytes).toString("latin1");
  // eslint-disable-next-line no-control-regex
  const sps = Buffer.from(text.replace(/\0\0(?=[\0-\x03])/g, "\0\0\x03"), "latin1");
  return accessUnits.map((units) =>
    units.map((unit) => (getUnitType(unit) === UNIT_TYPES.sps ? sps : unit)),
  );
}

/** Returns the checksums of the decoded pictures. Fails on any error, as Chromium does. */
export function decodePictures(payloads) {
  const options = "-loglevel error -xerror -err_detect explode -f h264 -i - -f framemd5 -";
  const input = Buffer.concat(payloads);
  return execFileSync("ffmpeg", options.split(" "), { input, encoding: "utf8" }).match(/\w{32}$/gm);
}
