# A second restore aired a blanked track that the first backup lacked

**Found by** an independent tester (a model). The track aired when a newer backup or the crew brought it back.

**Cause.** After the first restore only the directors had the blank. A second restore lost their copy, and any second epoch overwrote it.

**Fix.** The host retains a lost track's edits until one of its manifests has that track. The directors merge what a host retains.

**Cost.** Those edits count toward the 128 that a host retains.

**Tests.** `a_host_retains_the_edits_of_a_lost_track_until_a_manifest_has_that_track`,
`a_second_epoch_keeps_the_retained_blank_of_a_lost_track`.
