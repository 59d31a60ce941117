# WHIP refused two H.264 profiles with one payload type

**Found by:** An independent tester (a model). GStreamer sends that by default, and got `unsupported_codec`.

**Cause:** Only the first format of each payload type was registered.

**Fix:** A further one is registered under an unused type, and the answer restores the offered type.

**Cost:** That stream has no RTX.

**Test:** `media_lines_may_give_one_payload_type_different_h264_profiles`.
