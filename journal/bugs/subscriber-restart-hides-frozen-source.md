# A subscriber's restart hid a source that was frozen on air

**Found by** an independent tester (a model). An encoder had stopped. Once its only subscriber restarted, health fell from `critical` to `warning`.

**Cause.** A wait for the first frame counted only if a stopped encoder was its first cause, and the restart ranks higher.

**Fix.** It counts if a stopped encoder is any of its causes.

**Test.** `a_stopped_encoder_freezes_a_subscriber_that_has_a_fault_of_its_own`.
