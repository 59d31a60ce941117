# A loss of 16 packets set no `gap`

**Found by:** An independent tester (a model). The output had corrupt pictures after a burst of lost datagrams.

**Cause:** Only the 4-bit continuity counter was checked.

**Fix:** A jump of H.264's `frame_num` is a loss too. This also covers pictures that a `fifo` muxer drops.

**Rejected:** taking a loss on the audio PID as one of video too, which would freeze the picture for each lost audio datagram.
**Not covered:** a multiple of 16 packets within one picture whose PES packet declares no length. What arrives is then a valid transport stream, with valid
NAL and slice headers, so only a decoder could tell, and unedited video must not wait for one. A declared length shows the loss, so the manual sets it for UDP.
Neither `frame_num` nor `first_mb_in_slice` helps: the first is equal before and after the loss, and the second says where a slice starts but not where it ends.
With 7 packets in each datagram, the case needs a loss of exactly 16 datagrams in a row, or a multiple, all inside one picture.
The first test of this had a declared length, and failed only on the name of the cause.

**Tried:** decoding as the check. FFmpeg's decoder, set to stop at errors, refused 200 of 200 intra pictures of 1080p and 45 kB that lacked 16 packets at a random offset, and none of the intact ones.
It took 12 ms of CPU for each. So a fix is possible, but only if each such picture waits for a decoder. The host's is the stage, which runs below normal priority and may be behind, absent or
unable to decode a valid stream. Unedited video would freeze in all those cases to avoid a rare loss that one muxer option shows, so this was not built.

**On loopback,** the only possible loss is a full socket, and Linux counts those (`SO_RXQ_OVFL`). Each now counts as a loss on every stream of the listener.
From another machine the case stays forced, and the manual says to use TCP. Refusing UDP there was rejected: many hardware encoders send nothing else.

**Why it is forced.** A macroblock has valid encodings of many lengths. So two valid CAVLC pictures can differ only in 2,944 bytes that the longer has in its middle, and the longer
without those 16 packets is the shorter, with the same continuity counters. No receiver that accepts plain MPEG-TS over UDP can tell them apart. In all other cases a decoder can, and the stage now decodes
each live source: it reports the damage, and ends its renditions until the next IDR picture. Only viewers of the source see the damaged pictures.

**Test:** `pictures_that_are_missing_without_a_packet_loss_end_their_group`, `a_declared_length_shows_a_loss_of_16_packets_within_a_picture`,
`a_socket_that_counts_its_drops_shows_a_loss_of_16_packets_within_any_picture`, `the_first_datagram_after_an_overflow_has_the_number_of_drops`.
