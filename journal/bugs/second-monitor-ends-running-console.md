# Starting a monitor ended a colleague's running console

**Found by** an independent tester (a model). One producer's network dropped for 4 s, during which another ran `trackmesh monitor`. The first process then exited.

**Cause.** A new monitor removes those that are down, but that state only means suspect, and a removal was fatal.

**Fix.** A monitor that another one has removed adds itself again, behind the same link. It reads the history to tell that from the crew's `remove_host`, which still ends it. A longer grace period was rejected, because a laptop can sleep for any time.

**Test.** `a_monitor_returns_if_another_has_removed_it_but_not_if_the_crew_has`.
