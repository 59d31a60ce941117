# `talk stop` deleted a standby subscription

**Found by:** An independent tester (a model).

**Showed:** The host had had the track on standby before `talk start`.

**Cause:** Only the console restored it.

**Fix:** The command replays the history of that subscription. My first version copied the console's rule, and a tester made it create a subscription after a host was added again or a scene had changed; the console no longer does so either. A standby that the history has evicted is still lost, unless the current scene has it.

**Cost:** One more request for each `talk start` and `talk stop`.

**Test:** `talk_stop_gives_back_the_standby_subscription_that_talk_start_replaced`.
