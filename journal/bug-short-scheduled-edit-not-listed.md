# A scheduled edit of one frame can miss a held picture (open)

**Found by:** An independent tester (a model), also in release 0.2.1. Of 12 blanks of 33 ms that were scheduled with their clears, 4 or 5 never appeared on `/v1/edits` while the track sent no frame. All of 100 ms did.
The held picture has already aired.

**Cause (by reading):** `report_changes` samples the edits in force on a timer. No fix was tried, and there is no test.
