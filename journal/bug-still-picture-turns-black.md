# A still picture turned black in the output

**Found by:** A review of the documents (by a model). A slide show was black from 3 s after each slide.

**Cause:** A subscriber could not tell a still source from a dead one.

**Fix:** The publisher tells its subscribers twice a second that a picture is still current, while its source shows signs of life and no edit follows the
picture. The output counts its 3 s from the latest such message about the picture that it shows.

A tester (a model) showed that this also held a picture whose successors were withheld or refused, so those now end the messages.

**Rejected:** an open connection as the sign of an encoder's life, because one that hangs would stay on air. Repeating the picture as skipped macroblocks
changes the encoder's stream.

**Remains:** an encoder with only video is silent during its first long pause, just like one that hangs. The compositor page does not get the message. Both have tests in
`web/tests/known-issues/media.test.js`.

**Test:** `a_still_picture_stays_while_it_is_current_and_unedited`, "a slide whose successor was refused turns black" and "a still picture stays in the output until its source ends" in
`web/tests/encoders/mpegts-black.test.js`.
