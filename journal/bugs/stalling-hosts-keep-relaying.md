# Stalling hosts kept relaying, and froze pictures of healthy ones

- **Found by** an independent tester (a model). With 10 of 40 hosts stalled for half of the time, pictures froze for 5 to 8 s.
- **Cause.** The director did not know of stalls. It planned a stalling host's whole uplink, and left chains of such hosts, whose stalls add up.
  The host declined those copies itself, so they stayed leases at backups that often stalled too. After 3 s without a verdict, one more stall got it declared down and up.
- **Fix.** [A host reports that it stalls](../stalling-hosts.md). The planner prices that, and a verdict on it needs an outage of 300 ms.
- **Tests:** `a_host_reports_that_it_stalls_until_7_s_later`, `stalling_hosts_lose_their_video_relaying_and_no_subscription`, `only_a_longer_outage_takes_a_stalling_host_down`.
