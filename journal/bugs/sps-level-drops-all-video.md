# An SPS with too low a level gave no video

**Found by:** An independent tester (a model). x264 writes such streams on request, and ffmpeg decodes them. A second tester
found that a mask stopped a stream of level 6.2.

**Cause:** The parser enforces level limits and trailing bits, and OpenH264 knows no level above 5.2.

**Fix:** One function parses every SPS without its level and trailing bytes, and the stage declares level 5.2 to its decoder.

**Test:** `streams_from_ffmpeg_arrive_intact`, `bytes_after_the_stop_bit_of_an_sps_are_ignored` and
`each_kind_of_stream_keeps_its_pictures_and_their_order`.
