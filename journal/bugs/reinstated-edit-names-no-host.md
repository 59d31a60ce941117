# A reinstated indeterminate edit named no exposed host

**Found by** an independent tester (a model). After a restore, a `blank` had no `exposed_hosts` while a partitioned host aired the picture.

**Cause.** Reinstatement stored an empty list.

**Fix.** It takes the names from the fences, as a verdict does.

**Cost.** The answers of the witnesses are lost, so the list can be longer than before the restore.

**Test.** `a_reinstated_indeterminate_edit_names_the_hosts_that_may_lack_it`.
