# One pause of 350 ms shed a track without end

- **Found by** an independent tester (a model). A host paused across a keyframe while its encoder sent 103% of the declared bitrate.
  The track was planned at 112.5%, no longer fit its uplink, and was still shed 49 s later.
- **Cause.** A mean bitrate runs from the arrival of one keyframe to that of another. The late keyframe started the next mean late, so 4 s of
  frames counted in 3.65 s. Timestamps do not help, because the host assigns them on arrival if the encoder states none.
- **Fix.** A pause only moves time from one mean to the previous one. So a mean counts only if it exceeds the tolerance by itself and also together with its predecessor.
- **Cost.** An encoder that jumps from far below its bitrate to above it is raised one mean later, which is 3 to 6 s.
- **Test:** `no_pause_raises_the_planned_bitrate`, for pauses of 0.35 to 7 s at each of 100 frames.
