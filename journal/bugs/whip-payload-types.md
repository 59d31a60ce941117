# A WHIP stream with its own payload type was lost

**Found by:** An independent tester (a model). GStreamer offered the types 96, 97, 111 and 112, and two streams got no frame.

**Cause:** Each format was registered under its first payload type only, and str0m answers equal formats with one type.

**Fix:** Every offered type is registered, and the answer is renumbered for each media line. One type for both audio and video is
refused with the remedy. A stream without frames is reported.

**Test:** `each_media_line_is_answered_with_its_own_payload_type`.
