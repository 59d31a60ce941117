# A slide show's rendition was shed before each slide

**Found by:** An independent tester (a model). 1 of 10 slides arrived.

**Cause:** After 2 s without a frame, the host reported the source as stopped and omitted the stage's renditions, so the
planner did not use them.

**Fix:** They have the state of their source.

**Test:** `a_rendition_of_the_stage_stops_with_its_source`.
