# The console said "Blanked" for a source that could be on air

**Found by:** An independent tester (a model). With a pending Restore the camera was back on air, without an alarm. A scheduled
blank showed 1 s early, and the blank of a removed track showed for its successor.

**Cause:** The tally ignored a pending `clear`, which the publisher may already apply, counted targets up to 1 s ahead, and
matched edits by track name.

**Fix:** "Blanked" needs a target in the past, no exposed host, no pending `clear` and no `track_removed`. Otherwise the console
says "Blanking" or "Uncertain", or raises an alarm and offers Blank.

**Test:** ""Blanked" is shown only from the target on, and while no restore may apply" in
`web/tests/console/stale-input.test.js`. The test after it has the removed track.
