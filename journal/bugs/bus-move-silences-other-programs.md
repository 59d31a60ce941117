# One listener's move to the program silenced an unverified voice everywhere

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A host whose subscription had not changed was silent until `confirm-input`.

**Cause:** The publisher refused the frame for all subscribers.

**Fix:** The frame is sent, and is on the monitor bus only for those from whom it was hidden. The encoder still gets the error, so `status` shows it.

**Test:** `a_return_from_the_monitor_bus_withholds_an_unverified_voice_from_no_other_audience`.
