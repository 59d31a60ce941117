# A rotated WHIP picture aired sideways, so a mask covered another region

**Found by:** An independent tester (a model). Chromium sent frames with a rotation of 90 degrees.

**Cause:** The answer accepted `urn:3gpp:video-orientation`, which frames cannot carry.

**Failed attempt:** the answer declined it, which obliges the sender to rotate the pixels. Chromium then sends nothing for a `VideoFrame` with a rotation.

**Fix:** The answer accepts it, and the media stage turns each such picture before masks apply.

**Cost:** rotated video is encoded again, and is withheld while the stage is unavailable. No phone was tested.

**Test:** `a_picture_is_rotated_before_its_masks_apply`, and "a VideoFrame of Chromium with a rotation is delivered upright" in
`web/tests/encoders/whip.test.js`.
