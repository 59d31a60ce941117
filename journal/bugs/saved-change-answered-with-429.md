# A saved change was answered with 429

**Found by** an independent tester (a model). Its token held 60 MB of unfinished uploads. A change with `?report=true` was saved, and got `too_much_in_flight`.

**Cause.** The memory budget meters a response after its handler has committed, and assumed that the results of writes are small. A report contains the plan, and an edit can name 250 hosts.

**Fix.** A handler attaches the short form of a saved result, which replaces a body that the budget refuses. A change then lacks its report, as when that takes too long.

**Test.** `unread_responses_count_against_their_token` takes a scene at the limit.
