# Long edit logs froze tracks on slow uplinks

**Found by:** The fault campaign, in seeds 53703298, 53704570, 53706963 and 53709450, and the scenarios `long-edit-list-*`.

**Cause:** A subscriber delivers nothing before it has the whole log, and a burst of edits precedes all media. At 27 bytes an edit, that took seconds of the spare part of 1.4 Mbps.

**Fix:** A page encodes differences, 9 bytes for each of similar edits. Budgets for pages did not help: `../signaling-budget.md`.

**Test:** `a_series_of_similar_edits_takes_ten_bytes_for_each`.
