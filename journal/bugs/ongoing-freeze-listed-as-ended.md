# `session incidents` listed a lasting freeze as 3 s long

- **Found by** an independent tester (a model). An encoder returned with only its microphone.
- **Cause.** The table took a host's `longest_us`, which the first track to resume sets, for the end of its part.
- **Fix.** Each host of an incident has `is_ongoing`.
- **Test:** `a_freeze_is_ongoing_at_each_host_that_still_lacks_a_track`.
