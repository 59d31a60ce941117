# Talkback played on the program after two hosts returned during an outage

**Found by:** An independent tester (a model), on real processes.

**Symptom:** All 169 frames of a monitor subscription that both ends had missed were on the program bus.

**Cause:** A renewal carried the route without its bus, and both ends defaulted to the program.

**Fix:** A renewal carries its host's part of [the record](../off-air-record.md), which outranks an older manifest.

**Test:** `a_renewal_tells_a_publisher_the_bus_of_a_subscriber_that_was_cut_off_too`.
