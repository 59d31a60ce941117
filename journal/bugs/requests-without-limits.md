# Invitations and unknown credentials had no limits

**Found by:** an independent tester (a model), and a review of the documents (by a model).

**How it showed:** One crew committed 2,000 invitations a second. By the code, each invented bearer string got its own
share of the memory budget through `/metrics`, and cost a round of heartbeats.

**Cause:** The rate limiter skipped invitations, the budget was keyed before authentication, and each unknown credential
took its own linearizable read.

**Fix:** Invitations have their own limit for each session. All requests without a valid token have one share of the
budget. Unknown tokens and invitations share one read every 20 ms.

**Cost:** The first use of a new credential on a lagging replica may wait 20 ms more.

**Tests:** `invitations_have_their_own_rate_limit`, `invalid_tokens_share_the_limit_of_one_token`,
`callers_share_reads_that_start_after_their_calls`.
Each fails when its guard is removed.
