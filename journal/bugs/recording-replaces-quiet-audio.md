# A recording replaced quiet audio with repeated packets

**Found by:** An independent tester (a model). With ambience at -51 dBFS, 878 of 1,001 packets were absent.

**Cause:** The silence gate omitted frames before local readers got them.

**Fix:** It omits them only from the network.

**Test:** `the_own_readers_of_a_host_get_the_frames_that_the_network_does_not`.
