# An overshoot that caused loss hid itself

**Found by** an independent tester (a model), in the first version of the [expiry of restrictions](../restriction-expiry.md). Encoders at 140% with a large keyframe each second froze their pictures for 14 to 22 s before the bitrate was raised.

**Cause.** No keyframe counted while a subscriber waited for one. The overshoot lost frames, so one always waited, and the encoder's periodic keyframes left the mean.

**Fix.** A keyframe is left out only if it also ends its group of pictures early. Groups are counted in frames, which no pause changes.

**Test.** `only_the_keyframes_that_a_request_brings_forward_raise_no_planned_bitrate`.
