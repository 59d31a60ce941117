# A host that resumes without directors gets no track of a peer that restarted meanwhile (open)

**Found by:** An independent tester (a model), also in release 0.2.1. A host is paused, a peer restarts gracefully, the directors fail, and the host resumes. It gets none of that peer's tracks until they return.

**Cause (by reading):** Dormant nodes end with the publisher's incarnation, so its new routes have none for the paused host. No fix was tried.

**Test:** the scenario `peer-restarts-during-pause-1` in `web/tests/known-issues`.
