# After a suspend, a host delivered old frames

- **Found by** an independent tester (a model). After an emulated suspend of 10 s, a subscriber delivered the five frames in its socket with a `delay_us` under 135 ms.
- **Cause.** Linux's monotonic clock omits a suspend, so the frames did not age.
- **Fix.** The host's clock adds the time by which `CLOCK_BOOTTIME` has gained, so a suspend is a pause like any other. Discarding the socket's backlog instead
  would have left the frames in the host's own queues.
- **Limit.** Other systems keep their `Instant`.
- **Test:** `a_suspend_advances_the_clock_and_its_timers`.
