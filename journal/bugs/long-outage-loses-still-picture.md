# A slide that changed during an outage of over 10 s never arrived

**Found by:** An independent tester (a model). After an outage of 8 s it arrived, and after one of 15 s it did not.

**Cause:** The subscriber compared an idle segment's first frame with the relay's cursor. The relay forgets a stream after 10 s, and the new cursor started at that frame.

**Fix:** The comparison uses the last received frame, which the track's delivery keeps. That also covers `restarted-subscriber-lacks-still-picture.md`.

**Test:** `a_subscriber_gets_the_still_picture_that_was_sent_during_a_long_outage`.
