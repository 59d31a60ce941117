# A UDP outage revealed a blanked picture

**Found by:** An independent tester (a model). 16 pictures were lost in 32 packets, so the stage kept the blanked one as
its reference. A P-frame that was lost after a B-frame also set no `gap`.

**Cause:** `frame_num` wraps like the continuity counter, and was allowed to advance after any picture.

**Fix:** After a jump of the decode time, `frame_num` may not advance past a non-reference picture. Over UDP, a jump in
which it may have wrapped counts as a loss.

**Failed attempt:** only the first such jump counted, to spare variable frame rates, so a second outage was missed. Now each counts,
unless another stream has continued through it, or a PAT with the next counter directly precedes the picture. (Demanding the same datagram cost GStreamer, which sends each packet alone, 168 of 400 pictures.)

A muxer such as `fifo` also drops pictures before HTTP or TCP. There, a jump counts if `frame_num` repeats after a reference picture, as after a drop of 15.
Counting each jump that the audio had not covered was undone: audio that only lagged cost an uneven frame rate 406 of 603 pictures.
A drop in which `frame_num` wraps is now told by the stream's own counters. At a constant frame rate, the picture order count (without B-frames, `frame_num`) advances with the
presentation time, also across a drop. In a pause it stands still. One such disagreement marks the stream as variable for the whole connection, and it is then never suspected.
An independent tester (a model) lost 174 of 337 pictures to pauses that ended at a keyframe, where the count restarts: with B-frames, the decode time jumps two pictures later.
Both times must now jump at the same picture (`a_pause_before_a_keyframe_is_no_loss_among_its_b_frames`).
For a variable frame rate the two cases can be the same bytes, which is forced. A stream whose pauses have all been an exact multiple of the modulus, without audio, waits for a keyframe after each.

**Cost:** Video without audio and with a variable frame rate may wait for a keyframe once, because the PAT's counter can wrap too.

**Test:** `no_picture_is_published_between_an_unreported_loss_and_the_next_keyframe`,
`a_second_outage_that_wraps_frame_num_is_a_loss_too`, `recurring_pauses_of_the_video_over_udp_are_no_losses`,
`a_muxer_that_drops_15_pictures_ends_their_group`, `a_muxer_that_drops_a_multiple_of_16_pictures_ends_their_group`,
`a_muxer_that_drops_many_pictures_with_b_frames_ends_their_group`, `pauses_of_any_length_are_no_losses_once_the_frame_rate_has_varied`.
