# A slot stayed frozen while the encoder of its rendition was refused

**Found by:** An independent tester (a model). That encoder fell 600 ms behind, and the slot got no picture for 33 s.

**Cause:** Refused frames counted as a live encoder.

**Fix:** They do not while the source is usable, so the stage takes over after 2 s. It keeps the stream until a keyframe passes the checks.

**Test:** `the_stage_replaces_the_refused_encoder_of_a_rendition_until_its_next_usable_keyframe`.
