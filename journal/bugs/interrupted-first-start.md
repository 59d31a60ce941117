# An interrupted first start blocked every later one

**Found by** an independent tester (a model). After a full disk or SIGKILL at its first start, a replica always exited with "magic number mismatch".

**Cause.** redb sizes a new file before it writes the header.

**Fix.** A database is created under a temporary name and then renamed. It costs a few syncs at the first start.

**Test.** `an_interrupted_first_start_can_be_repeated`.
