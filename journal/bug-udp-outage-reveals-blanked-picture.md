# A UDP outage revealed a blanked picture

**Found by:** An independent tester (a model). 16 pictures were lost in 32 packets, so the stage kept the blanked one as
its reference. A P-frame that was lost after a B-frame also set no `gap`.

**Cause:** `frame_num` wraps like the continuity counter, and was allowed to advance after any picture.

**Fix:** After a jump of the decode time, `frame_num` may not advance past a non-reference picture. Over UDP, a jump in
which it may have wrapped counts as a loss.

**Cost:** A stream with a variable frame rate may wait for a keyframe once. Later jumps therefore count as pauses, so a
second such outage in one connection is missed.

**Test:** `no_picture_is_published_between_an_unreported_loss_and_the_next_keyframe`,
`known_issue_a_second_outage_that_wraps_frame_num_is_missed`.
