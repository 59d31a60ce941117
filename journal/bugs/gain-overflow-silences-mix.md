# A large sum of gains silenced the whole mix for good

**Found by:** An independent tester (a model). Twenty uncleared gains of 40 dB did it.

**Cause:** Infinite samples became NaN, which the limiter stored.

**Fix:** A track's gain is at most 120 dB, and a sample that is not a number becomes 0. A failed decoding worker is replaced
too.

**Test:** "the mix outlasts any sum of gains, and a failure of its decoding worker" in `web/tests/compositor/audio.test.js`.
