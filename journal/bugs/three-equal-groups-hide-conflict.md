# A third group of equal size hid a conflict

**Found by** an independent tester (a model). Of three groups, the middle one in alphabetical order set `private = true`, and the host became public without an error.

**Cause.** The check compared a forward and a reversed merge, and so only the first value with the last.

**Fix.** Each field and entry selects its most specific values, which must all be equal.

**Test.** `equally_large_groups_that_disagree_are_an_error_in_any_order_unless_the_host_overrides_them`.
