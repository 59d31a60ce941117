# Health did not name a publisher that had left

- **Found by** an independent tester (a model). After a SIGTERM, the session's row named only the viewers, and nobody after their freeze had ended.
- **Cause.** A host that has left was never a problem.
- **Fix.** It is a warning while a host that is up subscribes to one of its tracks.
- **Test:** `health_names_a_publisher_that_has_left_its_subscribers`.
