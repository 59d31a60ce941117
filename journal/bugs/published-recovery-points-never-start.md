# Intra refresh on `/v1/publish` never started

**Found by:** An independent tester (a model). An encoder that connected after its only IDR picture got 0 of 705 pictures on air.

**Cause:** Only ingest marked recovery points.

**Fix:** The host also finds them in the frames of other sources, if they have an SPS and a PPS.

**Test:** `published_video_starts_at_a_recovery_point`.
