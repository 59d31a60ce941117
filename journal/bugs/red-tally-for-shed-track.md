# The page said "On air" for a picture that the plan had shed

**Found by:** An independent tester (a model).

**Showed:** The subscriber got no frame, and the page had no notice.

**Cause:** The tally counted the manifest's subscriptions.

**Fix:** The host's status lists the subscribers without a planned route. After 3 s the page omits them and says so.

**Test:** "neither a shed subscription nor a guest's own layout is a broadcast".
