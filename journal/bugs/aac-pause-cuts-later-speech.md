# 200 ms were cut from the speech after each pause of an AAC encoder

**Found by:** An independent tester (a model). About 10 s into each passage that followed digital silence, the mix skipped 160 to 210 ms.

**Cause:** ffmpeg batches 13 silent frames whatever its options. The timeline delayed all streams for that burst, and stepped back 10 s later, within speech.

**Fix:** A delay of up to 400 ms ends by slewing while there is sound, and by a step only in silence. The delay of an encoder's start still ends by a step.

**Other option:** Ignoring batches of silent frames adds no delay, but delivers them 280 ms old, which costs losses and the latency of adaptive buffers.

**Cost:** Under continuous sound, a delay of 200 ms takes 100 s to end.

**Test:** `the_delay_of_batched_silence_ends_without_cutting_the_next_speech`.
