# `edit show`, `subscribe` and the header limit differed from the manual

**Found by:** an independent tester (a model).

**How it showed:** `edit show` exited with 0 for a refused edit. `subscribe --standby` reset the priority to 0. Headers
of 66,000 bytes got 200.

**Cause:** `edit show` returned before the verdict was mapped. `--priority` had a default. hyper compares `max_buf_size`
only after an incomplete read.

**Fix:** All edit commands share one exit path, an omitted priority stays, and the server sets `max_header_size`.

**Cost:** `subscribe` reads the manifest first.

**Tests:** `edit_show_exits_with_the_status_of_the_verdict`, `subscribe_keeps_the_priority_unless_it_is_given`,
`headers_just_over_64_kib_are_refused`.
