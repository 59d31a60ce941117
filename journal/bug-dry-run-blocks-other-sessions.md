# Two long dry runs blocked those of every session

**Found by:** an independent tester (a model).

**How it showed:** After two dry runs of a show with 245 hosts, all others got 503 for minutes, also after both commands
had exited.

**Cause:** Two workers served all sessions, and a run was never canceled.

**Fix:** A session has one run at a time. After 500 ms a run moves to one of two permits for long runs, or fails. The
planner stops when the request's connection closes.

**Cost:** A third concurrent long run gets 503. Planning that show still takes minutes
(`known_issue_a_dry_run_for_220_mostly_private_hosts_takes_minutes`).

**Tests:** `a_long_dry_run_blocks_no_other_session_and_ends_with_its_request`.
