import assert from "node:assert/strict";
import { test } from "node:test";

import { H264Adapter } from "../../compositor/video/h264.js";
import {
  KEYFRAME_INTERVAL,
  UNIT_TYPES,
  buildFrame,
  decodePictures,
  encodeAccessUnits,
  getUnitType,
  readSequenceSet,
  truncateSequenceSets,
} from "./h264-streams.js";
import { Show } from "./show.js";

const HRD_OPTIONS = "-b:v 200k -maxrate 200k -bufsize 200k -nal-hrd cbr";
const RESTRICTION_FLAG = "bitstream_restriction_flag";
const VUI_FLAG = "vui_parameters_present_flag";
/** `MaxDpbMbs` by `level_idc`, from table A-1 of H.264. */
const MAX_BUFFER_MACROBLOCKS = { 12: 2376, 13: 2376, 20: 2376, 21: 4752 };

/**
 * Stands in for a hardware decoder. Returns the number of pictures that Chromium's
 * `H264Decoder::UpdateMaxNumReorderFrames` withholds after the keyframe `payload`.
 */
function countWithheldPictures(payload) {
  const fields = readSequenceSet(payload);
  if (fields[RESTRICTION_FLAG]?.value) return fields.max_num_reorder_frames.value;
  const isIntraProfile = [44, 86, 100, 110, 122, 244].includes(fields.profile_idc.value);
  if (isIntraProfile && fields.constraint_set3_flag.value) return 0;
  const macroblockCount =
    (fields.pic_width_in_mbs_minus1.value + 1) * (fields.pic_height_in_map_units_minus1.value + 1);
  return Math.min(16, Math.floor(MAX_BUFFER_MACROBLOCKS[fields.level_idc.value] / macroblockCount));
}

/** Returns the data that the page passes to its decoder for each of `frames`. */
function adaptFrames(frames) {
  const adapter = new H264Adapter();
  return frames.map(({ keyframe, payload }) => {
    if (keyframe) return adapter.adaptKeyframe(payload).data;
    adapter.inspectDeltaFrame(payload);
    return payload;
  });
}

const FULL_VUI = `${HRD_OPTIONS} -color_primaries bt709 -x264-params overscan=show:chromaloc=1:sar=1000/999`;
for (const [description, options, flagName, expectedDelays] of [
  ["High profile", "-bf 0", RESTRICTION_FLAG, ["none", "none"]],
  ["Baseline profile without a VUI", "-profile:v baseline", VUI_FLAG, ["none", "none"]],
  ["every part of the VUI", `-bf 0 ${FULL_VUI}`, RESTRICTION_FLAG, ["none", "none"]],
  ["4:4:4", "-bf 0 -pix_fmt yuv444p -x264-params cqm=jvt", RESTRICTION_FLAG, ["none", "none"]],
  ["B-frames allowed but unused", "-bf 0 -flags +ildct", RESTRICTION_FLAG, ["unchanged", "none"]],
  ["B-frames", "-bf 2 -b_strategy 0", RESTRICTION_FLAG, ["unchanged", "unchanged"]],
]) {
  test(`an SPS without ${RESTRICTION_FLAG} delays only B-frames: ${description}`, () => {
    const accessUnits = encodeAccessUnits(options, expectedDelays.length);
    const frames = truncateSequenceSets(accessUnits, flagName).map(buildFrame);
    const payloads = adaptFrames(frames);
    const originalCount = countWithheldPictures(frames[0].payload);
    assert(originalCount > 0, `originalCount=${originalCount}`);
    assert.deepEqual(
      expectedDelays.map((_, index) => countWithheldPictures(payloads[index * KEYFRAME_INTERVAL])),
      expectedDelays.map((delay) => (delay === "none" ? 0 : originalCount)),
    );
    assert.deepEqual(
      decodePictures(payloads),
      decodePictures(accessUnits.map((units) => buildFrame(units).payload)),
    );
  });
}

test("a truncated or corrupt SPS reaches the decoder, which reports it", () => {
  const [units] = encodeAccessUnits(`-bf 0 ${FULL_VUI}`);
  const sps = units.find((unit) => getUnitType(unit) === UNIT_TYPES.sps);
  for (let length = 1; length < sps.length; length++) {
    for (const suffix of [[], [0, 0, 3, 0, 0, 3, 1], Array(16).fill(0xff)]) {
      const { payload } = buildFrame([Buffer.of(...sps.subarray(0, length), ...suffix)]);
      assert.equal(new H264Adapter().adaptKeyframe(payload).data[4], sps[0]);
    }
  }
});

test("the page shows keyframes with their headers in any order, and without a VUI", async (context) => {
  const show = await Show.start(context, { publishers: [] });
  await show.showSource("host-02", "host-00/camera");
  const { sei, sps, pps, idrSlice } = UNIT_TYPES;
  const [units] = encodeAccessUnits(`-bf 0 ${HRD_OPTIONS}`);
  const orderUnits = (types) =>
    types.flatMap((type) => units.filter((unit) => getUnitType(unit) === type));
  const frame = { keyframe: true, payload: [] };
  await show.startRawPublisher("camera", frame);
  for (const keyframeUnits of [
    // As from x264 with nal-hrd=cbr, copied from MP4.
    orderUnits([sei, sps, pps, idrSlice]),
    orderUnits([pps, sps, sei, idrSlice]),
    truncateSequenceSets(encodeAccessUnits("-bf 0"), VUI_FLAG)[0],
  ]) {
    Object.assign(frame, buildFrame(keyframeUnits));
    const compositor = await show.openPage("host-02");
    await compositor.waitForPicture(({ pixel: [red, green] }) => red > 200 && green < 50);
  }
});
