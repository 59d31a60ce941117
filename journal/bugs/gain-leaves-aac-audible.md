# A gain of -60 dB lowered some AAC by only 10 dB

**Found by:** An independent tester (a model). Opus packets over 60 ms also became silent.

**Cause:** `global_gain` was limited to at least 64, although other bands may be far louder than that base. The Opus
encoder takes at most 60 ms.

**Fix:** The limit is the range of the actual scale factors, and a frame that cannot take the whole gain is silenced.
Long Opus packets are encoded as frames of 20 ms.

**Test:** `a_gain_lowers_aac_whose_global_gain_is_low`, `a_gain_changes_the_level_of_opus_packets_over_60_ms`.
