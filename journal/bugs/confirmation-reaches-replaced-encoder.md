# A confirmation of a live camera erased the lateness of another encoder

**Found by:** An independent tester (a model). An encoder that was 6 s late kept its voice and lost its camera to a live one. After `confirm_input` for the camera, 2.9 s of muted speech aired.

**Cause:** A confirmation reached each connection that had ever named the track or one of its renditions, and then all timelines of that connection.

**Fix:** It reaches only the stream that now publishes the target, and only the timeline of that stream.

**Cost:** The separate encoder of a rendition, and a stream with unrelated times, need their own confirmation.

**Test:** `a_confirmation_does_not_reach_a_replaced_encoder`, `a_confirmation_covers_only_the_streams_with_related_times`.
