# Binary data in MPEG-TS made a skipped voice air

**Found by:** A model, by reading the code.

**Showed:** Data in `private_stream_1` counts as audio, so `audio=&audio=voice` selected the first of two voices.

**Cause:** FFmpeg writes PCM and data with the same headers.

**Fix:** A query that selects a stream after such a one must list all audio streams, which shows that it counts that one too.

**Test:** `a_stream_that_may_be_data_shifts_no_other_unless_the_query_lists_all`.
