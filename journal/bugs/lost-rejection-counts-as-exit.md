# A replaced process counted as stopped although its rejection was lost

**Found by** an independent tester (a model). The link of a replaced publisher returned for its `Hello`, and failed before the reply.
A later `blank` was `accepted` while a subscriber in its partition aired 74 frames in 3 s.

**Cause.** The replica committed the exit before it sent the rejection.

**Fix.** Only the process's answer counts: its exit report, which the replica now also reads after a rejected `Hello`, or its next
join, which carries the checkpoint of the ended incarnation.

**Cost.** If that answer is lost, the fence stays until its receivers or the crew confirm it. A superseded process makes one more
connection before it exits.

**Tests.** `a_replaced_process_counts_as_stopped_only_once_it_has_received_its_rejection`,
`a_host_reports_its_exit_after_the_rejection_of_its_hello`.
