# A stalling publisher sent more than its stalls left time for

- **Found by** a model, in a trace of 20 hosts with slots, of which 3 stalled for 60% of the time. Frames left such a publisher 300 ms old.
- **Cause.** The pacer makes up for 26 ms of a stall, so the rest is lost capacity. Relayed copies yielded to that, but the stage's bitrates only followed
  the queue, whose delay is computed at the full rate.
- **Fix.** The stage's bitrates leave [1.5 times the lost share](../stalling-hosts.md) of the uplink free.
- **Test:** `a_stalling_publisher_lowers_its_bitrate_instead_of_freezing_pictures`.
