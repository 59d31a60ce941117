# A host's restart ended its shedding in the incident log

- **Found by** an independent tester (a model). 15 s after the restart the status still listed the subscription as shed, and the log had no open incident.
- **Cause.** A new incarnation ended all records of its host, and only a change of the shed subscriptions opened one.
- **Fix.** From rules version 7, only the plan or a removal ends a `shed` record.
- **Test:** `shedding_outlasts_a_restart_of_the_subscriber_but_not_its_removal`.
