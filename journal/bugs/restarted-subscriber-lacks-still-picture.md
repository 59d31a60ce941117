# A subscriber that restarted after a crash never got the current still picture

**Found by:** An independent tester (a model). Release 0.3.0 has it too. The slot stayed empty until the picture changed, although the encoder answered requests.

**Cause:** The publisher requests a keyframe only for a host that its previous route lacked, and a crashed host stays in the route. The new process asked only after a first frame.

**Fix:** At its second idle segment, a subscriber asks unless it has received the stream's last frame.
Unlike the announcement of a still picture, that needs no link to the publisher.

**Test:** `a_restarted_subscriber_that_stayed_in_the_route_gets_the_still_picture`.
