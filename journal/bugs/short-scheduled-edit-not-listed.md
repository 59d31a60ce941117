# A scheduled edit of one frame missed a held picture

**Found by:** An independent tester (a model), also in release 0.2.1. Of 12 blanks of 33 ms that were scheduled with their clears, 4 or 5 never appeared on `/v1/edits` while the track sent no frame. All of 100 ms did.
The held picture has already aired.

**Cause:** `report_changes` sampled the edits in force every 50 ms.

**Fix:** Each edit that hides content is reported at least once after its target, unless it was canceled. A window of time instead would miss a log that arrives late.

**Test:** `each_edit_of_any_length_is_reported_while_its_track_sends_no_frame`.
