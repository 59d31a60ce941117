# A drop of 16 published pictures revealed a blanked one

**Found by:** An independent tester (a model). A client of `/v1/publish` dropped them under a `blank`. After the `clear`, 99 pictures showed what only blanked ones had shown.

**Cause:** `frame_num` wrapped, and only ingest looked for intervals that are long enough for that.

**Fix:** The host marks such intervals for other sources too, by their timestamps or else their arrivals.

**Cost:** A source that has paused under an edit returns from the `clear` at its next keyframe, which the host requests.

**Test:** `a_drop_of_published_pictures_that_wraps_frame_num_names_the_stale_references`.
