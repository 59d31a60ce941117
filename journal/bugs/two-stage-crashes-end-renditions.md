# Two crashes of the stage ended the renditions of a track

**Found by:** An independent tester (a model). With open GOPs, a small slot got the full source from then on.

**Cause:** Only an IDR picture reset the count of failures.

**Fix:** So does a recovery point that the stage has decoded.

**Test:** `renditions_return_after_each_crash_of_a_stage_that_gets_only_recovery_points`.
