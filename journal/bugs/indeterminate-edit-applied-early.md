# An `indeterminate` next-frame edit applied before its target

**Found by:** The fault campaign. In seeds 9101126, 9107407 and 9108982, and on real processes, a publisher applied a `clear` and
was cut off before it could answer.

**Cause:** The leader chose the time of the verdict as the target, seconds after the one that the publisher had chosen.

**Fix:** The publisher chooses no target more than 400 ms in the past. The leader chooses the earliest one that the publisher may
have chosen and that no witness contradicts.

**Cost and limits:** Such a target can precede the request by 0.6 s, or by 5.6 s if the publisher's clock is unknown.

**Test:** `indeterminate_next_frame_edit_starts_no_later_than_its_publisher_may_have_applied_it`; the stored schedule
`next-frame-clear-before-partition-9108982`.
