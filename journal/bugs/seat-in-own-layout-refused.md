# A seat could not be the source of a slot outside `[layouts]`

**Found by** an independent tester (a model). `source = "@guest/camera"` was refused as an unknown track.

**Cause.** Only shared layouts resolved seats.

**Fix.** All layouts do.

**Test.** `a_seat_is_a_source_in_a_layout_that_is_not_shared`.
