# All talkback of a host with a layout was recorded

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The file held all 6 s.

**Cause:** Any slot counted as proof that the host broadcasts its voice, although guests have a layout to see the show.

**Fix:** `is_talkback` ignores layouts. A voice that only its own host airs is therefore not recorded while another performer monitors it.

**Test:** `random_changes_and_faults_air_nothing_that_was_hidden`, whose publisher has a layout.
