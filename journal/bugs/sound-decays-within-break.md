# The end of a sound was played up to 350 ms into a break

**Found by** `web/tests/console/recordings.test.js`, in one CI run and in 6 of 14 runs under injected stalls. One frame of a recording, 157 to 354 ms into a break, had the tone.

**Cause.** That frame was the first silent packet, in which a decoder plays the last 5 ms of its predecessor. No frame from the break was recorded. The ingest had moved the encoder's timestamps back, so the file had a surplus of samples, and silence began at the position of the samples instead of the end of the last frame.

**Fix.** The first silent frame directly follows the sound. The later ones take up the surplus.

**Test.** `the_decay_of_a_sound_directly_follows_it_despite_a_surplus_of_samples`.

A surplus in sound that never pauses remains until the next pause. It was up to 292 ms in these runs.
