# A moving mask took four times the declared bitrate

**Found by:** An independent tester (a model). 15 moves a second gave 6.5 Mbps instead of 1.5.

**Cause:** The fix for dark text under a new mask made each move a keyframe.

**Fix:** These keyframes have a mean rate of one a second, with a burst of 2 for moves and 5 for new regions. One that
is over the limit follows later.

**Test:** `a_moving_mask_gets_one_keyframe_a_second_and_delays_none_for_a_new_mask`.

## Dark content stayed under the moving mask

**Found by:** A review of that fix (by a model). Until the delayed keyframe, dark content that had aired stayed under newly covered pixels.

**Fix:** While keyframes are over their rate, the stage decodes its own output. If 16 newly covered luma samples are still as they were,
and at least 8 above black, it encodes that picture again as a keyframe.

**Failed attempt:** A keyframe for each move, with the rate control's target divided by up to 16. OpenH264 did not follow it.

| 720p, 25 moves a second, 3 s | Declared | Keyframe for each move, target divided by 16 | With the check |
|---|---|---|---|
| `testsrc2` | 1.5 Mbps | 2.04 Mbps | 1.39 Mbps, 3 keyframes, as without it |
| `mandelbrot` | 1.5 Mbps | 3.74 Mbps | 1.46 Mbps, 3 keyframes, as without it |
| `testsrc2` | 0.4 Mbps | | 0.70 Mbps, 9 keyframes |
| `testsrc2` at a quarter of its brightness | 0.4 Mbps | | 1.04 Mbps, 26 keyframes |

**Cost:** One more decoding of each output while a mask moves, and the bitrate of the last two rows.

**Test:** `a_moving_mask_keeps_no_dark_content`.

## Those keyframes exceeded the bitrate, and dark color stayed

**Found by:** An independent tester (a model) dragged a mask over dark 720p video of 1.5 Mbps. It sent 2.3 Mbps, and 110 to 123 of 200 pictures decoded behind an
uplink of 2.2 Mbps, against all before. Dark blue text also stayed visible in 23 of 217 pictures.

**Cause:** The check's keyframes had no budget, and it read only luma.

**Fix:** It reads all three planes. From its first failure until the masks are still, the stage leaves out input pictures while the output is over 150 ms
ahead of its bitrate. No later picture refers to those, so the publisher sets no `gap`. A requested or scheduled keyframe is never left out.

With only that, nearly every picture that remained was a keyframe. The source of OpenH264 shows why the earlier attempt failed: it caps a keyframe's
quantizer at 34 to 40, whatever the target. Only the least quantizer overrides that, so the stage now starts a new encoder with 42, 46 and then 51 while it has to leave out pictures.

| The tester's drag over a fine grid, on a busy machine, one run each | kbps | Pictures of 200 | Longest freeze |
|---|---|---|---|
| Leaving out pictures | 1,467 | 47 | 0.88 s |
| Also coarser quantizers | 1,448 | 107 | 0.44 s |
| The same over dark `testsrc2` | 1,454 | 200 | 0.04 s |

An independent tester (a model) then showed a regression at 250 kbps: pauses of over 400 ms turned the MPEG-TS output black 1 to 3 times in a drag. Pictures are now
left out for under 200 ms. The quantizers are 44 and 51, and beyond them the size is halved, at most twice. That drag then had 187 of 200 pictures instead of 44, and no black.
The drag of the table had 169 and 178 on a busy machine, where its script demands about 180. A halved picture kept 40 blue pixels, so the number of kept samples that fails
the check now falls with each halving. Scaling it by the size of the plane, tried first, cost bright 320x180 video 10 dB, as another tester (a model) showed. That tester also
saw black at 6 frames/s, so the 200 ms count to the next picture (`a_moving_mask_over_small_bright_video_takes_few_keyframes`, `a_moving_mask_leaves_out_no_picture_of_a_slow_source`).

**Cost:** A coarser or smaller picture and a lower frame rate while a mask moves over dark content, and for up to 2 s after.

**Test:** `a_moving_mask_over_dark_content_keeps_to_the_bitrate`, `a_moving_mask_keeps_no_color_of_dark_content`, `a_moving_mask_over_fine_dark_content_leaves_no_long_pause`,
`a_picture_that_the_stage_skips_causes_no_gap_and_no_keyframe`. `a_moving_mask_keeps_no_dark_content` read the twelfth picture, which may now be
left out; it reads every picture whose mask covers the sample.

## A slow source exceeded the bitrate

**Found by:** The same tester. A drag over a dark grid at 6 frames/s sent 180 kbps for 100. Leaving pictures out there had turned the output black.

**Cause:** Such a source has no picture that may be left out, and each coarser step waited for one more oversized keyframe. Each smaller size also began without a budget.

**Fix:** A keyframe that would leave the budget exceeded at a next picture that cannot be left out is encoded again at the next coarser quantizer. A smaller size then has a budget from its first picture.
The test's drag takes 31 kbps for 25 instead of 45, and 22 after its first four pictures.

**Failed attempt:** Carrying the debt over to the smaller size. The stage went on to a quarter of the size at the coarsest quantizer, and used an eighth of the bitrate.

**Cost:** Up to two more encodings of a picture at each size, and the coarse picture comes sooner.

**Test:** `a_moving_mask_over_a_slow_dark_source_keeps_to_the_bitrate`.

## A slowly moving mask keeps a strip in a reduced output

**Found by:** An independent tester (a model). With a mask that moved by one source pixel in each picture, up to 6 columns of dark content stayed at its edge in a 320x180 rendition.

**Cause:** The check counted a sample only if its input went from visible to black in one picture. Scaling fades the edge over several.

**Failed attempt, undone:** A nearly black input sample kept its earlier value in the check, so each sample counted once, when it reached black. The test then had at most 11 visible samples instead of 44.
But another tester (a model) showed that the extra keyframes drove the quantizer to 51: 183 of 311 pictures lost their unmasked dark content, and 26 to 43 still had visible samples in the mask, against 66 to 68.

**Test:** `known_issue_a_slowly_moving_mask_keeps_dark_content_in_a_reduced_output`.

**The open case was fixed later** by [a new design](../moving-masks.md). Its test is now `a_slowly_moving_mask_keeps_no_dark_content_in_a_reduced_output`.
