# `talk stop` never succeeded beside unrelated changes

**Found by** an independent tester (a model). It tried the [fix for stale reads](stale-read-drops-colleague-change.md). 200 ms from the directors, with 8 changes of a label each second, the command failed after 15 s and the talkback stayed open.

**Cause.** That fix required the version of the whole manifest, so each attempt needed a round trip without any change.

**Fix.** A change can state the subscriptions that it depends on, in `expected_subscriptions`. Deriving the operations on the director was rejected: it needs an operation for each command, and the console has the same need.

**Test.** `talk_and_subscribe_succeed_although_other_changes_always_intervene`, `only_a_change_of_an_expected_subscription_is_a_conflict`.
