# AAC of the Main profile was silent on the page

**Found by:** An independent tester (a model). The host delivered it, and Chromium reported an unknown codec.

**Cause:** The page named the profile in its codec string.

**Fix:** It always names the LC profile. The decoder takes the real one from each ADTS header.

**Test:** "AAC of the Main profile is in the mix" in `web/tests/compositor/audio.test.js`.
