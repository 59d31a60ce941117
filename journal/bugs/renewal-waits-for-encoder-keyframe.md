# A renewal froze video until the next keyframe of the encoder

**Found by:** An independent tester (a model). After a `mute` during a pause of the publisher, its first picture came 13.5 s late.

**Cause:** The new incarnation discarded the state of the stage, whose process still had valid references.

**Fix:** It keeps that state. The encoder's own bytes still wait for an IDR picture, and a stage whose references may be stale stops.

**Test:** `the_stage_keeps_its_references_through_a_renewal`.
