# A policed downlink with a token bucket loses its video, and little is shed

- **Found by** an independent tester (a model). A host received four videos of 1 Mbps through a policer of 2 Mbps with a bucket of 75 kB. From 10 to 30 s later,
  the running videos delivered 0 to 16% of their frames, and audio 89 to 100%. The estimate was absent or 4.6 to 5.7 Mbps. With a bucket of 5 kB, video was shed within 5 s. **Open.**
- **Cause.** A probe lasts 120 ms, so the bucket carries it, and the estimate rises above the demand. The loss that follows then often fails to lower it.
- **Test:** `known_issue_a_token_bucket_passes_the_probes_of_a_policed_downlink`.
