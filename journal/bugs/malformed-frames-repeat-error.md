# Malformed frames of varying size got one error each

**Found by:** An independent tester (a model). A run of equal causes on `/v1/publish` should get one reply.

**Cause:** Runs were compared by their detail, which quotes the message's size.

**Fix:** The details of `invalid_frame` are compared without their digits.

**Test:** `malformed_frames_of_varying_size_get_one_error`.
