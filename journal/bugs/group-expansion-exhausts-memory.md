# A small show file took gigabytes instead of being refused

**Found by** an independent tester (a model). Files of 13 kB to 1 MB aborted `manifest apply` under a limit of 2 GiB.

**Cause.** The limit was 20 times that of a session, counted no bytes, and omitted the slots of layouts that are not shared.

**Fix.** The expanded file is charged host by host against 250,000 entries and 64 MiB of text, just above what a session admits. Texts that a grid copies are checked first. The earlier limit remains for values that others override.

**Test.** `a_small_file_that_expands_beyond_the_limits_is_refused`. An older test expected the message of the looser limit.
