# A publisher that reached the directors could not be blanked

**Found by:** an independent tester (a model), by reading.

**How it showed:** In the smaller half of a partition, one slow verdict renewed the publisher, and its edits were refused until the partition ended.

**Cause:** Renewal and availability both followed the status, which describes only the links to peers.

**Fix:** A publisher is not renewed within 3 s of a report. One that was renewed accepts edits again once it reports.

**Test:** `a_publisher_that_is_down_keeps_or_regains_its_edits_while_it_reports`.
