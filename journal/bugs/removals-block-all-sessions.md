# A change with many removals blocked all sessions

**Found by:** an independent tester (a model).

**How it showed:** A crew repeated a refused change of 215 `remove_host` beside 97,000 scene entries with long names.
Another session's blanks got 503 in 11 of 12 attempts on a loaded development build.

**Cause:** Each removal scanned all layouts and scenes.

**Fix:** The removals of a change share one scan. Every change has the same result as before. All 38 blanks of the same
run then succeeded, the slowest in 0.4 s.

**Failed attempt:** One prefix comparison per entry in place of the set lookup still delayed a blank by 5.3 s.

**Second fix:** The scan was repeated whenever a removal was followed by the addition of the same name, a change to the role
`relay`, or a scene that fit only thanks to the removal. Each removal and each stored scene or layout now has a sequence number, so one
scan at the end tells old references from new ones. Near the limit on entries, an index keeps their count, at the cost of one more scan.

**Tests:** `the_removals_of_a_change_share_one_scan_even_if_their_names_are_added_again` and
`scenes_that_fit_only_after_removals_are_counted_exactly_with_two_scans` count scans; their predecessors compared durations. `pending_removals_are_invisible_to_later_operations` and
`a_removal_frees_scene_entries_for_the_same_change` guard the results.
