# A reverted change of rendition dropped a keyframe

**Found by:** An independent tester (a model). The picture froze for 2 s.

**Cause:** The subscriber still awaited the abandoned rendition, and ended its own at the next keyframe.

**Fix:** It forgets the change when that route drops it. That news can come late, so the publisher also marks the
keyframes at which a change is pending, and only those end a rendition.

**Test:** `a_reverted_change_of_rendition_costs_no_frame`.
