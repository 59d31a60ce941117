# A change with many removals blocked all sessions

**Found by:** an independent tester (a model).

**How it showed:** A crew repeated a refused change of 215 `remove_host` beside 97,000 scene entries with long names.
Another session's blanks got 503 in 11 of 12 attempts on a loaded development build.

**Cause:** Each removal scanned all layouts and scenes.

**Fix:** The removals of a change share one scan. Every change has the same result as before. All 38 blanks of the same
run then succeeded, the slowest in 0.4 s.

**Failed attempt:** One prefix comparison per entry in place of the set lookup still delayed a blank by 5.3 s.

**Still open:** The scan is repeated whenever a removal is followed by the addition of the same name, a change to the role
`relay`, or a scene that fits only thanks to the removal. A change that alternates these takes as long as before
(`known_issue_each_replaced_host_scans_all_scenes`).

**Tests:** `the_removals_of_a_change_share_one_scan`. `pending_removals_are_invisible_to_later_operations` and
`a_removal_frees_scene_entries_for_the_same_change` guard the results.
