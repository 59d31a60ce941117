# A late `confirm-stopped` covered a process that still ran

**Found by** an independent tester (a model). It was seen once: the retry of a confirmation was saved 6 s late, after a second replacement of its host. Edits were then `accepted` that three hosts never applied.

**Cause.** The statement named a host and no time, so it covered each process that had been replaced when it was saved.

**Fix.** The command reads the session's revision and sends it with the statement. A process whose incarnation ended after that revision is not covered. An expected incarnation was rejected, because a removed host has none, and a refusal would discard a statement that is true of the earlier process.

**Test.** `a_delayed_stop_confirmation_does_not_cover_a_later_replacement` reproduces the wrong verdict without the revision.

**Limit.** A client of the API that omits `revision` makes its statement for the time at which it is saved. The directors cannot tell its retry from a first attempt.

**Two other suspected wrong verdicts** were examined with it. Two replaced processes that deliver to each other stay exposed, in either order
(`a_replacement_does_not_confirm_a_fence_for_the_process_that_it_replaced`). The single frame after an unsubscription, seen once on 2b5d9f4, has not recurred
in 38 seeds of an independent checker. Its cause is unknown.
