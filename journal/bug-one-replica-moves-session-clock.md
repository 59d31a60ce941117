# One replica's wrong clock moved the session clock for good

**Found by** a review of the documents (by a model). A replica that ran briefly with its system clock ahead made every scheduled
edit apply early by that lead.

**Cause.** Each replica followed its own system clock, and all followed the most advanced replica.

**Fix.** Replicas exchange their system clocks, and follow the latest time that a majority of the voters has reached. A starting
replica serves nothing until it has the session time of a running one, or that of the majority.

**Cost and limits.** A group of one still follows its only clock.

**Tests.** `a_minority_of_wrong_system_clocks_does_not_move_the_session_clock`.
