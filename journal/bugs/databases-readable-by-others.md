# Other users could read a replica's databases

**Found by** a review of the code. In a data directory that the operator had created with mode 0755, both files had mode 0644. They hold the key
that signs checkpoints, and the addresses of private hosts.

**Cause.** Only a directory that the replica created itself was private.

**Fix.** The files are created with mode 0600, and existing ones get it at each start.

**Cost.** A tool that copies them as another user needs that permission now.

**Test.** `only_the_owner_can_read_the_databases`.
