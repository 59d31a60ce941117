# A new PMT put a removed camera on the track `screen`

**Found by:** An independent tester (a model). The crew removed a track, and the running encoder later added a stream.

**Cause:** Each list of streams was mapped again against the current manifest. The demuxer also gave a stream that changed its
codec the first vacant index, not its own.

**Fix:** A connection keeps each stream's target, from the WHIP offer or the first PMT on. A PID keeps its index.

**Test:** `a_later_list_of_streams_moves_no_running_stream` and `a_stream_that_changes_its_codec_takes_no_other_vacant_index`.
