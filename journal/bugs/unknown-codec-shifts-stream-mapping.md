# A stream in an unknown codec shifted the mapping

**Found by:** An independent tester (a model). With Motion JPEG or PCM as the first of three streams, the third aired although the URL skipped it.

**Cause:** Only the streams that the PMT identifies got an index in its order. Other video was appended at its first packet, and other audio was never counted.

**Fix:** The demuxer holds the input until the first packet of each such stream has shown its kind, unless the PMT declares it as data or no known stream follows it. Discarding the input instead would lose the first keyframe.

**Cost:** Input is refused if such a stream stays silent for 8 s, and a kind has several known streams.

**Test:** `a_stream_in_an_unknown_codec_keeps_its_position_whenever_it_starts`, `a_silent_stream_of_an_unknown_kind_is_refused_and_one_of_data_is_skipped`.
