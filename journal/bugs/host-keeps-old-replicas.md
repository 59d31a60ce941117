# A host used only the replicas of its invitation

**Found by** an independent tester (a model). Once those had all been replaced, the host reached no director until it was restarted with `--director`.

**Cause.** The control protocol carried no addresses.

**Fix.** A replica sends its committed voters after the first updates and on each change. The host adds them to those of its invitation, also for address
discovery, and stores them beside its key file for that invitation. With `--director` it uses only the given URLs, which may be tunnels.
The list is signed, so that it also [reveals an earlier membership](rollback-before-growth.md) or [group](old-group-survives-restore.md).

**Cost.** One more message in each direction for each connection, and a new version of the control protocol. An address of the invitation that no
longer answers still costs an attempt of 1 s. `host check` reads no key file, so it still needs `--director`.

**Tests.** `a_host_finds_the_replicas_that_replaced_those_of_its_invitation`.
