# The console took a scene that sheds with one click

**Found by:** An independent tester (a model), in the fix that [limited the previews](answer-covers-later-change.md) of a click. A colleague changed the demand during both.

**Cause:** After the last preview, any demand counted as approved.

**Fix:** The console asks once whether to take the unchecked scene.

**Test:** "a take whose previews are all overtaken by other changes is saved after one question" in `web/tests/console/stale-input.test.js`.
