# A gain turned the output's audio into silence

**Found by:** A review of the documents (by a model). A recording lost the audio for as long as the edit applied.

**Cause:** The output could only pass a frame or withhold it.

**Fix:** For AAC, it changes each channel's `global_gain`, in steps of 1.5 dB and without decoding. Opus has no such field, and is
decoded and encoded again.

**Cost:** two codec libraries parse peers' audio in the host process, for an open output under a `gain` only. About 600,000
damaged frames caused no panic. Opus is 256 kbps and 2.5 ms later meanwhile. HE-AAC, and AAC with a CRC, still became
silence. The CRC is now removed, and HE-AAC's high band, which does not follow `global_gain`, is marked as padding.

**Test:** `a_gain_changes_the_level_of_he_aac_and_of_aac_with_a_crc`, `a_gain_changes_the_level_of_the_output`, `damaged_audio_under_a_gain_never_panics`. Two tests that expected silence
under a `gain` now use `mute`.
