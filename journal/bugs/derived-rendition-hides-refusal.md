# A subscriber's tally was red while its publisher refused every frame

**Found by:** An independent tester (a model). The subscriber had a rendition of the stage, and the source's encoder was 600 ms late. No frame
arrived, and the console showed no alarm.

**Cause:** Such a rendition was `sending` whenever its source submitted frames, also refused ones.

**Fix:** It has its source's refusal, unless that is for frames too large for the uplink, of which the stage makes smaller pictures.
Another tester (a model) showed that one such keyframe then hid every later refusal, so each of the two causes is now examined.

**Test:** `a_rendition_of_the_stage_is_refused_with_its_source`, `a_keyframe_that_exceeded_the_uplink_hides_no_later_refusal_from_a_rendition`.
