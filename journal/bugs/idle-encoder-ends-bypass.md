# A pause of the encoder ended the bypass of a failed link

**Found by:** An independent tester (a model). Without directors, a subscriber whose link to the publisher had failed got
no frame after the encoder had stopped for 4 s.

**Cause:** The subscriber released its lease after 3 s without a frame, and forgot the stream after 10 s. Only a backup
advertises new frames, and a child of the publisher has none.

**Fix:** While its parent is unreachable, a host keeps the stream and a lease that has delivered. Without such a lease, it
asks one member of the route every 300 ms. That also covers a link that fails during the pause.

**Cost:** About 3 small requests a second for each stream whose parent is unreachable, also while its publisher is down.

**Test:** `the_bypass_of_a_failed_link_outlasts_an_idle_encoder`, `a_link_that_fails_while_the_encoder_is_idle_is_bypassed`.
