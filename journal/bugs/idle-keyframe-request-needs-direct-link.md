# A reader behind a relay never got a still picture

**Found by:** An independent tester (a model). 0 of 8 requests reached the encoder.

**Cause:** Relays did not forward the requests for idle tracks, and forgot such a track after 10 s.

**Fix:** They forward both kinds of request alike, and idle video repeats its segment. A subscriber repeats its request until a keyframe arrives.

**Cost:** One small message a second on each edge of the tree of an idle video track.

**Test:** `each_reader_has_the_current_picture_10_s_after_the_last_fault`.
