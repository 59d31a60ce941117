# A cut waited for a keyframe that was over 512 frames away

**Found by:** An independent tester (a model). The broadcast was empty for 6 s.

**Cause:** A full buffer was discarded with its keyframe.

**Fix:** A track in no slot decodes the frames beyond its newest 384.

**Cost:** such a track then takes as much CPU time as one on standby.

**Test:** "a cut to a buffered track needs no keyframe at any keyframe interval" in `web/tests/compositor/modules.test.js`.
