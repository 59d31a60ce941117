# The checker rejected frames that an indeterminate verdict had announced

- **Found by:** the fault campaign, seeds 53703094 and 53703117, as violations of P4.
- **How it showed:** during a director outage, a replaced publisher kept sending. An edit with a past target became `indeterminate`, and its
  `exposed_hosts` named the subscriber, which had delivered the old process's frames 0.6 to 1 s before that verdict.
- **Cause:** P4 allows exactly this. The checker exempted a named host only if the host itself had failed or been replaced.
- **Fix:** it also exempts a frame if the verdict is `indeterminate` and names the host, only a superseded process of the publisher has the
  frame's timestamp, and the delivery precedes the verdict.
- **Test:** `only_a_named_host_may_deliver_a_superseded_publishers_frame_before_an_indeterminate_verdict` violates each of these four conditions in turn.
