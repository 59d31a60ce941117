# A late encoder inherited the verification of a spare

**Found by:** An independent tester (a model). An encoder stalled, a spare ran for 4 s, and the first returned 6 s late. It counted as verified, and 90 of 120 blanked pictures aired.

**Cause:** The host kept only the latest encoder's timeline, which the returning one happened to continue within 1 s.

**Fix:** The host also keeps the last times of four replaced encoders. A connection whose first time follows one of them by up to 8 s is unverified, as are its later connections.

**Cost:** An encoder that reconnects at the age at which a predecessor ended needs a confirmation. The file of timelines is written every 4 s while an encoder runs. A stalled encoder that also skips over 4 s, and still matches its successor within 1 s, is not recognized.

**Test:** `a_late_encoder_inherits_no_verification_from_the_spares_that_replaced_it`, `a_timeline_that_release_0_3_0_stored_verifies_its_encoder`.
