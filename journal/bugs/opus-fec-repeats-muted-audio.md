# The first Opus packet after a `clear` held muted audio

**Found by:** An independent tester (a model). Decoding with error correction returned the muted tone.

**Cause:** In-band error correction copies the previous packet, and the publisher passed every packet without an edit.

**Fix:** The publisher skips that packet if its LBRR flag is set. Almost any bytes parse as Opus, so it first requires 8
varying packets of one duration.

**Other option:** Sending silence would change a frame to which no edit applies.

**Cost:** One packet for each `clear`, with `gap`.

**Not changed:** By the format, the transform window of the last AAC frame before a `mute` overlaps the first muted
frame. That was not measured. A mute of the next frame is decided after that frame has left.

**Test:** `an_opus_packet_with_a_copy_of_muted_audio_is_withheld`.
