# The incident log blamed three publishers for a subscriber's short cut

- **Found by** an independent tester (a model). A subscriber was cut off for 0.9 s while the directors were down.
- **Cause.** A cut of under 1 s is no fault of its own, so each unreachable supplier was taken for the cause.
- **Fix.** A subscriber that loses several suppliers at once, which no other host lost and which had no fault, is itself the cause.
- **Limit.** With one supplier, the log cannot tell which end failed, and names the supplier.
- **Test:** `a_subscriber_that_alone_loses_several_suppliers_is_the_cause`.
