# A stored scene had a state that nobody chose

**Found by:** An independent tester (a model). While "Replace it?" was open, another producer took a scene, and that scene's
layouts were stored.

**Cause:** The retry after `version_conflict` captured the manifest again.

**Fix:** The scene is captured at the click. A change within the reaction time before the click causes a question.

**Test:** "a scene stores the state at the click, although another change is saved first" in
`web/tests/console/stale-input.test.js`.
