# A still picture turned black in the output

**Found by:** A review of the documents (by a model). A slide show was black from 3 s after each slide.

**Cause:** A subscriber could not tell a still source from a dead one.

**Fix:** The publisher tells its subscribers twice a second that a picture is still current, while its source shows signs of life and no edit follows the
picture. The output counts its 3 s from the latest such message about the picture that it shows.

A tester (a model) showed that this also held a picture whose successors were withheld or refused, so those now end the messages.

The compositor page did not get the message at first. The clock messages of `/v1/composition` now carry it, and the page keeps exactly the picture that it names
("a still picture stays until its source ends" in `web/tests/compositor/hold.test.js`).

**Rejected:** an open connection as the sign of an encoder's life, because one that hangs would stay on air. Repeating the picture as skipped macroblocks
changes the encoder's stream.

**Later finds:**

| Found by | Cause | Fix |
|---|---|---|
| A review of the code | An encoder without audio had no interval after its first picture, so its first slide turned black | The first picture stays for 60 s while the encoder is connected |
| An independent tester (a model) | Only the full quality's picture was announced, so a masked or separately encoded rendition turned black | Each stream that has sent its latest frame is announced |

**Forced:** an encoder with only video that stops after pictures at a high rate sends the same bytes as one that hangs: none. Its picture turns black after 3 s.

**Test:** `a_still_picture_stays_while_it_is_current_and_unedited`, `the_still_picture_of_each_rendition_is_announced`, "the first picture of an encoder without audio stays until the encoder disconnects",
"a slide whose successor was refused turns black" and "a still picture stays in the output until its source ends" in
`web/tests/encoders/mpegts-black.test.js`.
