# Keyframe requests never reached an idle encoder

**Found by:** An independent tester (a model). A new subscriber of a still slide got no picture.

**Cause:** Subscriber and publisher both waited for the track's next frame.

**Fix:** After 500 ms without a frame, a timer sends the request. It has its own signal, which only an idle encoder
gets, so a failed path causes no extra keyframes.

**Test:** `an_idle_encoder_gets_the_keyframe_requests_of_new_routes_and_of_readers`.
