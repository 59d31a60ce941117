# A rollback of all disks issued versions and edit IDs twice

**Found by** an independent tester (a model). Two changes were saved as version 2. A new `blank` got the ID of a lost mask, so
clearing the mask ended the blank.

**Cause.** Only a host could reveal a rollback. Changes waited 1 s for one, and only if the old state knew a joined host; edits
did not wait.

**Fix.** Replicas tell each other whether they kept running. If none did, the leader first commits `StartGroup`, after which every
counter continues above the bound for the session's age. The current version and all incarnations stay, so hosts resume and
`expected_version` still matches. Each checkpoint names the start under which its revision was committed, which reveals a rollback
without comparing clocks. An epoch at every such start would interrupt all media; a jump whenever a majority restarts would also
follow the quick restart of a leader.

**Cost and limits.** The first change after a restart of all replicas skips versions, so the checkers allow one gap there. Until
that change or a host's return, a read after a rollback shows the older version with its own content. Snapshots that include the
replicas' memory cause no start, so only a host reveals them.

**Why clocks that are behind can still repeat versions.** Let a group start from some disks at the clock reading T and save changes. Return the disks, set
the clocks to T again, and let no host connect. The second start has exactly the inputs of the first, so nothing in it can choose versions above those that
the first chose. A random jump would make equal versions unlikely, but they would go backward as often as forward, and the bound from the session's age
would no longer cover them when the clocks are right.

**Tests.** `counters_continue_after_a_rollback_that_no_host_reveals`,
`a_host_reveals_a_rollback_whose_new_history_has_earlier_timestamps`,
`a_host_resumes_after_a_restart_of_the_group_and_receives_the_next_change`, partition step `rollBackDisksWithoutHosts`.
