# A still slide stayed black after its clear

**Found by:** An independent tester (a model). The encoder got no keyframe request in the 30 s after the `clear`.

**Cause:** Only a new subscriber or a loss made the host ask an idle encoder.

**Fix:** The publisher derives the need for a picture, and asks an idle encoder until one is sent; see `../waiting-pictures.md`. An output asks for a second picture, because a reader that parses H.264 needs the next one to see the end of the first.

**Cost:** A still picture from an encoder that hears no request stays black until it changes. Encoding it again would air what was captured under the edit.

**Test:** `each_reader_has_the_current_picture_10_s_after_the_last_fault`.
