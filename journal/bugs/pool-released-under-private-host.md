# The pool was released under a private host that was down

**Found by:** an independent tester (a model).

**How it showed:** After 100 s without a network, the host could not resume during a director outage, because both machines had left.

**Cause:** Only reporting hosts were a need.

**Fix:** Every joined private host is a need while any performer reports. One that crashes and never leaves therefore holds two machines.

**Test:** `a_private_host_that_is_down_or_a_tunneled_one_keeps_the_machines`.
