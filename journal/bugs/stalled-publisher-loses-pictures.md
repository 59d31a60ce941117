# A stalling publisher lost far more video than audio

- **Found by** a developer (a model), on machines with injected stalls. A publisher delivered 60 to 75% of its audio, but 25% of its video.
- **Causes.** A job that was in flight during a stall of the host looked like a backlog of the stage, so the whole following burst was only decoded.
  And the stage encoded pictures that could no longer be on time. The first of them expired, which made the later ones undecodable until a requested keyframe.
- **Fix.** The time in which the host gets neither a due frame nor a result does not count as backlog. A picture that would leave the stage
  over 300 ms after its capture is only decoded, so the first one that can be on time is the keyframe.
- **Result.** In the simulator, one stall of 450 ms loses 8 or 9 pictures instead of 17. See [the other figures](../restriction-expiry.md#a-stalling-publisher).
- **Tests:** `after_a_stall_of_the_machine_the_stage_encodes_the_pictures_that_can_be_on_time`, `the_stage_encodes_for_an_encoder_whose_frames_are_always_late`.
