# The history omitted the changes that survived a restore

**Found by** an independent tester (a model). `GET S/history` and `manifest history` listed only the entry of the epoch.

**Cause.** The default start was the version minus the limit, which assumes consecutive versions.

**Fix.** It counts entries. The event feed no longer counts versions either.

**Tests.** `the_latest_changes_include_those_before_an_epoch`, `a_change_that_skips_versions_is_reported_as_a_change`.
