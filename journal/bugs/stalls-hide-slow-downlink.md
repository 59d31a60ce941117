# A host that stalled once a second never detected its slow downlink

- **Found by** an independent tester (a model), as a regression of [the rule for stalls](stalls-read-as-slow-downlink.md). All pictures froze for 30 s, and nothing was shed.
- **Cause.** Each stall excused every symptom for 1 s, until a queue had lasted 1.5 s. A shallow queue never lasts that long.
- **Fix.** A stall excuses only a queue of over 100 ms. Excusing only one stall in 2.5 s also worked, but shed falsely on 9 instead of 3 of 40 seeds.
- **Test:** `a_shallow_bottleneck_is_measured_between_stalls_of_the_host`.
