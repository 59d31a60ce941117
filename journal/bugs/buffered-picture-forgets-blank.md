# A track in no slot forgot a cleared blank, and its still picture

**Found by:** An independent tester (a model). It read this in the code: a cut could show the last picture of a stopped track
despite a later `blank`, and a slide show had no picture after a cut away and back.

**Cause:** A buffered track counted as expired, which discards ended edits, and it dropped its decoded picture.

**Fix:** Its hold time follows its arrivals, and a picture without a successor is kept.

**Test:** "a cleared blank still hides the last picture of a stopped track in no slot" in
`web/tests/compositor/modules.test.js`.
