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

**Cost:** One more decoding of each output while a mask moves, and the bitrate of the last two rows. Chroma is not checked.

**Test:** `a_moving_mask_keeps_no_dark_content`.

**Still open:** An independent tester (a model) dragged a mask over dark 720p video of 1.5 Mbps. It sent 2.3 Mbps, and 110 to 123 of 200 pictures decoded behind an
uplink of 2.2 Mbps, against all before. The check stays, because the earlier bug showed hidden content. Dark blue text also stayed visible in 23 of 217 pictures.
Not tried: a byte budget that skips input pictures, and checking chroma. Tests: `known_issue_a_moving_mask_over_dark_content_exceeds_the_bitrate`,
`known_issue_a_moving_mask_keeps_the_color_of_dark_content`.
