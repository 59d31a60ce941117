# After two similar dips, a track stayed shed for minutes

- **Found by** an independent tester (a model). An uplink of 8 Mbps dipped twice to 6.7 Mbps, and the estimate stayed at 6.3 Mbps for over 200 s.
- **Cause.** Two overloads at one capacity read as a token bucket. Every later probe then ran at 1.3 times that capacity, which the link did not have, and a failed probe raises nothing.
- **Fix.** Such probes alternate with one at 1.1 times the capacity, which lasts three times as long and so empties the same bucket. Traffic that no bucket could have admitted ends the suspicion. See [estimate-expiry.md](../estimate-expiry.md).
- **Tests:** `estimate_recovers_after_two_slight_dips`, `equal_dips_of_an_uplink_are_no_token_bucket`.
