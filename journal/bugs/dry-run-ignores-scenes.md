# A dry run said that a show fitted when none of its scenes did

**Found by:** an independent tester (a model).

**How it showed:** `manifest apply --dry-run` of the festival example passed with any uplink.

**Cause:** It planned only the live subscriptions, and the example has all of its subscriptions in scenes.

**Fix:** The command also previews a take of each scene, up to 100, and says so if it has left some out.

**Test:** `a_dry_run_covers_hosts_that_are_not_up`.
