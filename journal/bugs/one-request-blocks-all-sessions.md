# One request blocked all sessions

**Found by:** an independent tester (a model).

**How it showed:** A name of 8 MB of U+FDFA, or one valid change of 990 `take_scene` operations in a session of 16,000
tracks, stopped every session's changes and blanks for 2 to 33 s, and again at each restart.

**Cause:** The state machine normalized names before it checked their length, and normalized every name of the session
again for each request. NFKC expands U+FDFA to 18 characters. `take_scene`, `set_scene`, `add_track` and `remove_host`
scanned parts of the manifest that the cost did not count.

**Fix:** The replica that receives a request bounds each text and list, the normalized size of its names, and its cost
before the log. These checks read no state, so every attempt gets the same result without a stored key. The draft
indexes subscriptions and counts scene entries once per change, and a session folds each name once. Old entries give the
same results.

**Rejected:** Counting the scans of `take_scene` in the cost would have refused valid shows. Folding only the hosts and
one host's tracks for each edit still took 80 ms with hostile names, and `blank` has no rate limit.

**Cost:** A spelling has at most 512 bytes. The cost now counts the scans of entries that the same change adds. The
slowest changes found still take about a second on a loaded development build, such as 249 `remove_host` beside 96,000
scenes. Snapshots hold a digest of each name that folding expands: without it, the first change after a restart took 5 s
beside 96,000 scenes named with U+FDFA (`a_name_that_folding_expands_is_not_folded_again_after_a_snapshot`).

**Tests:** `oversized_requests_are_refused_before_the_log`,
`the_duration_of_a_change_does_not_grow_with_entries_that_its_cost_omits`,
`resolving_a_spelling_does_not_fold_the_names_of_the_session_again`;
`oversized_commands_of_rules_version_1_keep_their_results` and its twin for version 2 guard the replay.
