# After a restore, an edit was accepted while a forgotten process still published

**Found by** an independent tester (a model). The backup was from between two shows. A publisher and its subscriber did not reach
the restored group, and a spare machine took the publisher's name. Its `blank` was `accepted`, while the subscriber delivered 73
unedited frames in 3 s.

**Cause.** An epoch fenced only the incarnations that were joined in the backup.

**Fix.** It assumes an unknown process of every other invited host, as a publisher and as a receiver. The host's next join with the
same invitation ends that process as a receiver. It ends it as a publisher only if the joining process proves an earlier join.
After a new invitation, only the crew can confirm either.

**Failed attempt.** At first any join with the old invitation ended both. An independent tester (a model) started a spare with a
copied key, and got the same false `accepted`.

**Cost and limits.** For 12 s after such a join, edits can be `indeterminate`. After a restore between shows they stay so while an
invited performer has not joined, until the crew confirms that it has stopped. If spares with copied keys replace both the publisher
and its subscriber, the subscriber's spare is taken for the same machine: the backup holds nothing that tells them apart.

**Tests.** `hosts_that_may_have_joined_after_the_backup_are_exposed_if_a_spare_replaces_their_publisher`,
`the_join_of_a_new_process_does_not_show_that_a_publisher_of_the_lost_history_has_stopped`,
`known_issue_a_spare_with_a_copied_key_ends_the_exposure_of_a_subscriber_of_the_lost_history`.

**Superseded** by [the confirmation of a restore](../restore-confirmation.md), which also ends the open cases above.
