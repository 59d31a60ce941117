# A LAN transfer of 2 s shed a track for up to 30 s

- **Found by** an independent tester (a model). The estimate halved for traffic on another interface, and a host with quiet encoders then waited for its next idle probe.
- **Cause.** The interface counters lowered the estimate and the highest known rate, so the estimate did not count as fallen. The end of the other traffic started nothing.
- **Fix.** A probe starts once the other traffic has fallen by a fifth of the estimate, and no probe interval exceeds 14 s.
  A first version compared the smoothed rate, which a fast transfer never raises, so the script still froze for up to 10 s.
- **Open.** The track is still shed during the transfer, because the counters do not say which interface leads to the uplink.
- **Tests:** `estimate_returns_within_4_s_after_each_lan_transfer`, `estimate_recovers_after_a_short_lan_transfer`.
