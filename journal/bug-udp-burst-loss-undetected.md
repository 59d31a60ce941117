# A loss of 16 packets set no `gap`

**Found by:** An independent tester (a model). The output had corrupt pictures after a burst of lost datagrams.

**Cause:** Only the 4-bit continuity counter was checked.

**Fix:** A jump of H.264's `frame_num` is a loss too. This also covers pictures that a `fifo` muxer drops.

**Rejected:** taking a loss on the audio PID as one of video too, which would freeze the picture for each lost audio datagram.
**Not covered:** exactly 16 packets within one picture; only a decoder could tell.

**Test:** `pictures_that_are_missing_without_a_packet_loss_end_their_group`.
