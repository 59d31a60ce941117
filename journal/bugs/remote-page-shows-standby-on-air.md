# A page on a second computer said STANDBY while its host's broadcast aired it

**Found by** an independent tester (a model). It tried the [fix for a guest's tally](guest-layout-counts-as-broadcast.md).

**Cause.** That fix took every page outside localhost for a guest's, whose own layout nobody airs.

**Fix.** It is undone, because a false STANDBY is worse than a false ON AIR. The host would have to tell a broadcast's compositor from a preview.

**Test.** "a shed subscription is no broadcast, and the own layout is one on any computer".
