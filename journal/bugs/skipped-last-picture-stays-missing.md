# A rendition lacked a still picture that the stage had left out

**Found by:** An independent tester (a model). After motion at 120 frames/s, 3 of 5 still pictures were missing.

**Cause:** A skipped or expired picture relied on a next frame.

**Fix:** The publisher derives the need for a picture, and asks an idle encoder until one is sent; see `../waiting-pictures.md`.

**Test:** `each_reader_has_the_current_picture_10_s_after_the_last_fault`.
