# A keyframe just under the size limit was lost

- **Found by** an independent tester (a model). The host accepted the frame, sent it for 390 ms, and no subscriber got it.
- **Cause.** The limit counted the whole uplink as payload and the whole deadline as sending time.
- **Fix.** It leaves out signaling, headers, the frames that pass a large one, and the path to the nearest direct receiver. A frame
  that only a distant receiver would miss is still sent, because the others can use it.
  At most 100 ms of that path count, because local readers share the limit.
- **Failed attempt.** With only the headers subtracted, frames over 91% of the limit were still lost.
- **Cost.** At 25 Mbps the limit falls from 1.2 MB to about 1 MB. Other traffic on the uplink can still make such a frame late.
- **Test:** `a_keyframe_at_the_uplink_size_limit_is_delivered`.
