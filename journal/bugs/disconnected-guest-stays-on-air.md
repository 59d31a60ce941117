# A disconnected guest's picture stayed on air

**Found by:** An independent tester (a model).

**Showed:** For 40 s, while the page said "Hidden".

**Cause:** The host took an open socket without frames for a still picture.

**Fix:** The page repeats still pictures, so its silence is a fault: the picture is held for the usual 3 s, and the socket closes after 3 s.

**Test:** `a_page_is_refused_after_the_claim_of_another_and_closed_when_silent`.
