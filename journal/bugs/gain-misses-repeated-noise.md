# Repeated noise kept an old gain for 2 s

**Found by:** An independent tester (a model). After the `clear` of a `gain` of 20 dB, a silent track's output alternated between two levels.

**Cause:** The loop held frames after the gain, and replaced one every 200 ms.

**Fix:** It holds source frames, and each repetition gets the current gain.

**Other option:** Emptying the loop at each edit leaves one frame to repeat, which Opus decodes at a wrong level.

**Test:** `repeated_noise_has_the_current_gain`.
