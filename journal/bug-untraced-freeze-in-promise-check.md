# Subscriptions froze for up to 44 s in one run of the promise check

**Found by** repeating `web/tests/promises/promises.test.js` on `057fad5`, beside other tests. **Open, and not traced.**

`checkFreezes` had 58 violations and `checkLossRecovery` had one: 32,822 frames were missed, 18,894 of them in the steps with datagram loss. The clients had no stall.
The twelve printed freezes are all of `host-03`. Its audio and video from three publishers stopped within 35 ms of each other. Two of those publishers'
tracks came and went, and the third's stayed frozen for 43.6 s. The run's record was not kept; set `PROMISES_OUTPUT_DIRECTORY` to keep one.

That pattern would fit a downlink or uplink estimate that is far too low, but this is a guess. Whether the changes for jitter in `19834ce` and after cause it is unknown.
It did not recur in the next 12 runs.
