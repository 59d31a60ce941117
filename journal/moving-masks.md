# Moving masks

## Problem

At a coarse quantizer, a predicted picture keeps dark content that a mask has just covered. A keyframe for each move took four times the bitrate. So the stage
decoded its own output, and looked for kept samples with four thresholds. A mask that moved by a pixel a picture stayed below them, and left a strip.

## Options

| Option | Result |
|---|---|
| Lower thresholds | They cannot tell kept content from the ringing at a mask's edge |
| Force intra macroblocks under the mask | OpenH264 has no interface for it |
| A keyframe whenever a picture hides more, within the [token bucket](rate-control.md) | Exact. But a region that moves at every picture then gets only coarse keyframes: 152 of 300 pictures at 360p |
| The same, with a margin that doubles on all sides | Not built. It would hide far more than the path of the mask |
| The same, with a margin on the sides that advance | Chosen. 18 keyframes and 299 pictures on that clip, where the verifier took 12 keyframes |

The margin is the distance of one second, at most a sixth of the picture. It starts at the second step, so a single correction is exact, and it ends
0.5 s after the last step. The keyframe rule compares the hidden samples themselves, so a wrong guess about which mask moved costs only bytes or area.
A crop gets no margin, because it would show as a black band inside the slot.

## What failed

- Taking any overlapping mask for a predecessor gave a margin to a mask beside a smaller nested one. Each side must now be within a step.
- The test of dark content failed with a uniform luma of 24, and nothing had been kept: at quantizer 51, a keyframe misses black by up to 9. Keyframes with
  hidden regions stop at 48, and lose detail instead.
