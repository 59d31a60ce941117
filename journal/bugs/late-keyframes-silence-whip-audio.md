# Late WHIP keyframes silenced punctual audio

**Found by:** An independent tester (a model). After 16 s, 0 of 700 audio frames arrived.

**Cause:** A late first picture made the audio lag. During each stall of the video it did not, so afterwards it counted
as stalled, and its delay expired.

**Fix:** A stream is stalled only if its own transit has risen.

**Test:** `late_keyframes_from_the_start_keep_the_punctual_stream_on_air`.
