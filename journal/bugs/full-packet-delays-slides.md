# A slide that filled its last packet delayed the next ten

**Found by:** An independent tester (a model). One of about 180 pictures from ffmpeg ends without stuffing. It aired with its successor, and the following slides 1.9 s late.

**Cause:** Only stuffing shows the end of a PES packet without a length. The timeline took the host's own hold for buffering in the encoder.

**Fix:** On a byte stream, the next PES packet of any stream ends a picture from ffmpeg. A picture that is still held for over 300 ms gets a timestamp just before its successor's. A hold that recurs beside other streams still counts as buffering, for lip sync.

**Not changed:** Without another stream, that one slide waits for the next. A timeout cannot tell its end from a stall. `-omit_video_pes_length 0` avoids the wait.

**Test:** `a_slide_that_fills_its_last_packet_delays_no_other`, `the_next_audio_packet_of_ffmpeg_releases_a_picture_that_fills_its_last_packet`.
