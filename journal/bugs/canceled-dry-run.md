# Closing the connection during a dry run aborted the replica

**Found by:** an independent tester (a model).

**How it showed:** After 11 to 25 abandoned dry runs of a take, the replica exited with a panic in the planner's `retry.rs`.

**Cause:** A canceled attempt returned no delta, which also means "no change". The comparison of attempts then looked up the committed plan's degradations in a manifest that no longer had them.

**Fix:** A canceled run unwinds, so no partial result exists. Any other panic of a dry run is [that request's error](../panic-containment.md).

**Test:** `a_canceled_preview_returns_the_complete_plan_or_none`.
