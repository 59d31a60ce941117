# `talk start` did not warn that the speaker's own broadcast airs the talkback

**Found by** an independent tester (a model). That host's program mix played all 2.6 s of it.

**Cause.** The warning considered only subscriptions, but a host mixes its own audio.

**Fix.** It also names a publisher that has a layout, as the console does.

**Test.** `talk_warns_of_the_speakers_own_broadcast_and_can_be_repeated_after_another_change`.
