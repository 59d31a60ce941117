# A WHIP stream changes its SSRC, or its time jumps forward (open)

**Found by:** An independent tester (a model), with a modified sender. No documented encoder is known to do either.

**Cause:** str0m drops packets whose SSRC is not in the offer and that carry no MID, before the host sees them. A stream whose time jumps forward by under 2 s
looks as if the others had started to buffer, which delays them for 10 s.

No fix has been tried.

**Test:** "WHIP media with an SSRC that the offer lacks is published or reported" in `web/tests/known-issues/media.test.js`, and
`known_issue_a_forward_jump_of_one_whip_stream_delays_the_others`.
