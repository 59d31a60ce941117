# A moving mask took four times the declared bitrate

**Found by:** An independent tester (a model). 15 moves a second gave 6.5 Mbps instead of 1.5.

**Cause:** The fix for dark text under a new mask made each move a keyframe.

**Fix:** These keyframes have a mean rate of one a second, with a burst of 2 for moves and 5 for new regions. One that
is over the limit follows later.

**Cost:** Until then, dark content that had already aired may stay under the newly covered pixels.

**Test:** `a_moving_mask_gets_one_keyframe_a_second_and_delays_none_for_a_new_mask`, and for the cost
`known_issue_a_moving_mask_keeps_dark_content_until_its_next_keyframe`.
