# Timestamps stepped back when `/v1/publish` replaced ingest

**Found by:** An independent tester (a model). The step was 220 ms.

**Cause:** Ingest can be ahead of the session clock, and the default timestamp had no lower bound.

**Fix:** It follows the stream's newest timestamp if that is up to 3 s ahead.

**Test:** `default_timestamps_follow_those_of_an_encoder_that_was_ahead`.
