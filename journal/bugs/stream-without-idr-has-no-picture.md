# A stream without a further IDR picture had no picture

**Found by:** An independent tester (a model). With intra refresh or open GOPs, a later page or media stage showed nothing. Since 0.2.0 discards
a pipe's input until the join, nobody got video from such a pipe.

**Cause:** The publisher's gate, the stage and the page each waited for an IDR picture.

**Fix:** The gate opens at a recovery point if no edit has touched the stream since its last IDR picture, none has ended for 10 s, and the subscribers do
not get the stage's pictures. OpenH264 and Chromium refuse to start there, so the stage and the page first decode a made-up IDR picture, and skipped
pictures up to the recovery point's `frame_num`. They show nothing until the next recovery point, because the pictures before it are incomplete and may
have differences from hidden ones.

**B-pyramids:** the real references are not the latest `frame_num` values, and both decoders fail on the marking that follows. After such a failure the stage and the page read only
the slice headers, which show the references at the next recovery point, and start there with made-up pictures that leave exactly those. That costs one more interval.
OpenH264's error concealment was rejected from its source: it marks every picture that descends from a concealed one as damaged.

**Test:** `web/tests/encoders/recovery-points.test.js`, `decoding_can_start_at_a_recovery_point`,
`a_stream_without_an_idr_picture_starts_at_a_recovery_point_that_no_edit_precedes`, `decoding_can_start_at_a_recovery_point_of_a_b_pyramid`.
