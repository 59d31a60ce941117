# One dropped frame after a B-frame revealed a blanked picture

**Found by:** An independent tester (a model). A client of `/v1/publish` dropped one P-frame under a `blank`. After the `clear`, 99 pictures showed what only blanked ones had shown.

**Cause:** The stage allowed two values of `frame_num` after each picture, and any value if the SPS allowed gaps. In a progressive stream only one is valid.

**Fix:** The stage expects exactly that value. This also finds a loss of 15 references, and one in a stream that allows gaps. Ingest still passes such streams unedited.

**Cost:** The stage cannot decode a stream whose reference layers were removed on purpose. Telling that from a loss would need the reference lists of each slice.

**Test:** `the_loss_of_any_one_reference_fails_the_next_job_and_that_of_another_picture_none`, `a_loss_of_15_references_is_not_taken_for_a_second_field`.
