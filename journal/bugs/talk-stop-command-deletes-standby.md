# `talk stop` deleted a standby subscription

**Found by:** An independent tester (a model).

**Showed:** The host had had the track on standby before `talk start`.

**Cause:** Only the console restored it.

**Fix:** The command applies the console's rule to the history.

**Cost:** One more request for each `talk start` and `talk stop`.

**Test:** `talk_stop_gives_back_the_standby_subscription_that_talk_start_replaced`.
