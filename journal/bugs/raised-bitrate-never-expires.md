# One subscriber's stalls shed a track for everybody, without end

- **Found by** an independent tester (a model). One subscriber stalled for 8 s and requested keyframes from encoders that sent 102% of
  their bitrate. One of two tracks was shed for all subscribers, still 63 s later.
- **Causes.** Requested keyframes counted in the mean. A raise needed 110%, but any mean above 100% was rounded up to 112.5% and renewed it.
  A raise also expired only at a later frame, and the stage encodes none for a shed rendition.
- **Fix.** Requested keyframes do not count. Only a mean that would cause the raise renews it, and it ends 12 s after that mean, also without frames.
- **Cost.** An encoder whose peaks are 12 to 30 s apart is now raised at each of them. Until then, its excess frames use only idle uplink.
- **Tests:** `only_the_keyframes_that_nobody_requested_raise_the_planned_bitrate`, `neither_a_tolerated_overshoot_nor_a_lack_of_frames_keeps_a_raised_bitrate`.
