# A reload aired tracks that were added meanwhile

**Found by:** An independent tester (a model).

**Showed:** The page remembered devices for those names.

**Cause:** The cards were created before the page knew that it was on air.

**Fix:** The tab stores which tracks were on air. Any other starts hidden, as does a device whose label has changed or that never opened.

**Test:** "a reload hides a remembered device whose track was not on air before it".
