# Each recurring burst of an encoder froze pictures that fit

**Found by** an independent tester (a model), in the first version of the [expiry of restrictions](../restriction-expiry.md). Encoders sent 160% for 7 s in every 24 s, and pictures froze for 1 to 2 s at each burst.

**Cause.** A raise had lasted 30 s, and now lasted 12. So each burst met the declared bitrate again.

**Fix.** A raise that returns within 48 s doubles its hold, up to 48 s. A single overshoot still ends within 20 s. The price is that the second burst also freezes, and at longer periods the third. So the tester's script still fails, with 3 freezes in the second burst and none in the third. A raise that lasts while it displaces nothing would end that; it was not tried.

**Test.** `a_raise_outlasts_the_gaps_between_recurring_bursts_and_then_expires`.
