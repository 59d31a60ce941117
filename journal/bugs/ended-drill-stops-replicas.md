# A drill that had ended stopped healthy replicas

- **Found by** an independent tester (a model). A retired machine ran a trial restore, which was deleted. When it became a voter again, up to two replicas exited with `a restore has replaced this group`.
- **Cause.** A replica kept the restore time that an address had last stated, and compared it before it connected to the new voter.
- **Fix.** A replica asks that address again before it exits.
- **Test:** `an_ended_drill_stops_no_replica_when_its_machine_becomes_a_voter`.
