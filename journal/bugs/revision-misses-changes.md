# A session's `revision` missed changes

**Found by:** An independent tester (a model). It stayed equal when a host went down or an edit was refused at once.

**Cause:** It counted only updates for hosts.

**Fix:** Those changes, and a plan without new routes, log an update that no host receives.

**Test:** `the_revision_advances_with_a_refused_edit_a_host_status_and_a_plan_without_routes`.
