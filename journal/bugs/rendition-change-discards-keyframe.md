# A change of rendition discarded the keyframe that it had requested

**Found by:** An independent tester (a model). With an encoder for each rendition, every upgrade froze the picture for 1.1 s.

**Cause:** The old rendition's encoder delivered frame N first, so the subscriber discarded the new rendition's keyframe N as a duplicate.
Its own request then waited for the publisher's limit of one a second.

**Fix:** The publisher notes such a keyframe. Once the new rendition has reached the last frame that the subscribers got from the old one, it asks for another at once.

**Other option:** Holding the old rendition's frames until the new one has caught up needs no second keyframe, but delays every other subscriber.

**Cost:** Such a change takes two keyframes.

**Test:** `a_change_to_an_encoder_that_lags_and_answers_keyframe_requests_costs_no_picture`.
