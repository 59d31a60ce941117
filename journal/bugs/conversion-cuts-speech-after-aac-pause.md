# The documented conversion cut 100 ms from continuous sound

**Found by:** An independent tester (a model). A passage of 90 s after digital silence lost 100 ms at once.

**Cause:** The timestamps slew back by 0.2% after such a pause, and `aresample=async=1` corrects only by cutting.

**Fix:** The manual's command uses `async=200`, which resamples by up to 0.4%. The passage is then shorter by as much as its video is, 160 ms in that run.

**Test:** None in the project. A tone of 90 s whose timestamps were 0.2% short had a step of 0.13 with `async=1`, and none over 0.0001 with `async=200`.
