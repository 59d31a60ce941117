# Of two monitors that started together, one exited

**Found by** an independent tester (a model). Both removed the same crashed monitor, and the second change got 422.

**Cause.** The removals came from an earlier read.

**Fix.** A removal that is refused is dropped, and the change is sent again.

**Test.** `monitors_that_start_together_all_remove_one_that_has_crashed`.
