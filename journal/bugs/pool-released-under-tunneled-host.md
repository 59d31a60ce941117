# The pool dropped an idle tunneled host every 74 s

**Found by:** an independent tester (a model).

**How it showed:** A host without UDP and without subscriptions lost both machines, was down for 2 s, and got them again.

**Cause:** It was a need only while it was down, and its tunnels made it up.

**Fix:** A tunneled host is a need, like a private one.

**Test:** `a_private_host_that_is_down_or_a_tunneled_one_keeps_the_machines`.
