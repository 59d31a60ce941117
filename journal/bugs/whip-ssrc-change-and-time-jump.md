# A WHIP stream changes its SSRC, or its time jumps forward

**Found by:** An independent tester (a model), with a modified sender. No documented encoder is known to do either.

**Cause:** str0m drops packets whose SSRC is not in the offer and that carry no MID, before the host sees them. A stream whose time jumps forward by under 2 s
looks as if the others had started to buffer, which delays them for 10 s.

**Fix:** An unknown SSRC replaces that of the only stream with its payload type, once that has been silent for 200 ms. The host declares the media again, because str0m
otherwise keeps the old sequence numbers. If several streams have the type, it warns, or closes a connection that has no other media. A new SSRC, also one with a MID, restarts the stream's time at its arrival.

A stream that gains over 300 ms on real time in one frame, and is then that much earlier than any frame before, gets a mapping of its own. Frames that only catch up
meet neither condition.

**Cost:** 200 ms of media at a change of SSRC. After a jump, streams are aligned by arrival until sender reports have moved the others too.

**Test:** "media with SSRCs that the offer lacks is published, also after they change" in `web/tests/encoders/whip-obs.test.js`, and
`a_forward_jump_of_one_whip_stream_delays_no_other`.
