# A late edit came into force although connected hosts had passed its target

**Found by:** The fault campaign. In seeds 2005839, 7005489 and 9105514, an edit waited through a director fault while its
publisher was replaced.

**Cause:** The replacement decided before the subscribers had confirmed the fence. Or the edit's incarnation ended without a
decision, and the leader distrusted the subscribers' refusals, because their frames might have been those of an earlier process.

**Fix:** A restarted publisher's wait of 1 s counts from the first edit instead of the join. A subscriber tells a refusal by
frames of the edit's own incarnation, which is final, from one by earlier frames. The directors refuse a target over 400 ms in the
past if an ended process may have passed it.

**Failed attempts:** The first two changes alone left seed 7005489 failing.

**Test:** `a_past_target_that_an_ended_incarnation_may_have_sent_is_refused`; the stored schedules
`refusal-after-two-replacements-9105514` and `past-target-after-replacement-7005489`.
