# The older of two processes of a host made the newer one exit

**Found by** the fault campaign. In seeds 2008293 and 9102859 a host stopped applying versions: two processes had started during a
director outage, and the replacement exited.

**Cause.** A process that was fenced in its first 2 minutes joined once more. With two such processes, the one whose first join
came last also joined last.

**Fix.** A process that knows the session time states its start in its join, and the directors refuse it if the joined process
stated a later one. A young process joins again until it is refused. Stating the process's age in the first join was rejected: a
delayed `Hello` of a dead process would look newest and lock out the live one.

**Cost and limits.** The older process makes one more attempt before it exits.

**Tests.** `a_process_that_joins_again_does_not_replace_one_that_started_later`, stored schedule `late-join-of-older-process`.
