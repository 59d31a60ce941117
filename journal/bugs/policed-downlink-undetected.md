# A policed downlink with a token bucket lost its video, and little was shed

- **Found by** an independent tester (a model). A host received four videos of 1 Mbps through a policer of 2 Mbps with a bucket of 75 kB. From 10 to 30 s later,
  the running videos delivered 0 to 16% of their frames, and audio 89 to 100%. The estimate was absent or 4.6 to 5.7 Mbps. With a bucket of 5 kB, video was shed within 5 s.
- **Causes.** A probe lasts 120 ms, so the bucket carries it, and the estimate rises above the demand. The overload that follows loses 70 to 80% of the packets.
  A probe for loss adds little to that, and a trace showed most of them displacing too little to count. A decrease after more than 5 s does not double the time to the next increase.
- **Partial fix.** Within 5 s of an increase, 400 ms with half of the packets lost, at a constant rate within 3% of the last decrease, are an overload without a probe.
  The tester's script passed 3 of 3 runs, one with nftables.
- **Cost.** Failed increases now reliably double the time before the next probe, so video returns up to 64 s after such a policer ends.
  In the test's model, a bottleneck with 50% of random loss kept video shed for 5.2 instead of 4.3 s after its end.
- **Open.** The bucket still passes the probes, so each increase costs about a second of video. The first detection can take over 5 s. A milder overload, with under half of
  the packets lost, still depends on probes for loss, and in the model can last for 20 s or more.
- **Tests:** `increase_that_a_token_bucket_caused_is_reverted_without_a_probe`, `known_issue_a_token_bucket_passes_the_probes_of_a_policed_downlink`, in which 15 of 80 seeds fail.

| Failed attempt | Result |
|---|---|
| The same rule for 15% more loss than before the increase, at any rate within 10% of the last decrease | Random loss of 20 to 50% that began just after a recovery caused 10 to 20 false decreases in 40 seeds. The kept rule causes none |
| One probe for loss suffices if it agrees with the last decrease | It shortened the model's mild overloads, but the tester's script failed 3 of 3 runs |
