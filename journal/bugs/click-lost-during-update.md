# A click did nothing while edits arrived

**Found by:** An independent tester (a model). With a fader on another track, up to 12 of 20 clicks on Clear were lost.

**Cause:** An update replaced the pressed button before its release.

**Fix:** Updates wait for the release of any pressed button, for at most 1 s.

**Test:** "an update between a press and its release does not lose the click" in `web/tests/console/stale-input.test.js`.
