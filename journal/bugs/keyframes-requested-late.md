# A lost frame froze a picture for 400 to 467 ms

- **Found by** an independent tester (a model), in simulations of `regional-outage`. A design review (a model) added that one lossy subscriber makes its
  whole tree carry a keyframe every 500 ms.
- **Cause.** A subscriber asked only once the frame could no longer arrive, at 370 ms, and then at most every 500 ms, however often it had asked before.
  The publisher also answered a request that its latest keyframe already satisfied.
- **Fix.** [An early request at 200 ms, requests that name their frame, and a rate limit with a burst](../keyframe-requests.md).
- **Tests:** `a_lost_picture_freezes_a_rendition_for_under_300_ms`, `a_second_loss_does_not_wait_for_the_interval_after_the_first_request`,
  `a_subscriber_that_keeps_losing_pictures_causes_one_keyframe_a_second`, `a_late_source_picture_causes_a_request_to_the_encoder_but_no_picture_of_the_stage`.
