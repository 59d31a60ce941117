# A pending edit withheld a track without a time limit

**Found by:** An independent tester (a model). A publisher was cut off with a pending edit, and returned during a director outage.
A review of the documents (by a model) found that a restarted publisher also waited for any silent host.

**Cause:** Only a director could tell the publisher of its next incarnation and the verdict. The leader waited for every host that
was up.

**Fix:** The publisher's peers keep its renewal, sealed, and hand it over on request. The leader waits 5 s for a host, and then
names it in `exposed_hosts`.

**Failed attempts:** With that alone, `cutWithEditBeforeOutage` failed, because the directors died in the 400 ms between the
renewal and the verdict. That wait is now one round trip. Committing both together would need answers that precede the fence.

**Cost and limits:** The publisher still waits for a director if the outage began between the renewal and the verdict, if one of
its tracks was removed meanwhile, or if its edits exceed 63 KiB.

**Test:** The stored schedule `edit-in-cut-before-director-outage-1`;
`edit_of_a_restarted_publisher_settles_without_a_silent_host_and_names_it`; `cutWithEditBeforeOutage` in `web/tests/partitions`.

**The window between renewal and verdict stays open.** A right verdict needs answers that follow the fence, so two commits. If the directors
fail between them, the publisher can neither apply the edit, which may be refused, nor omit it, which may be in force. One commit from earlier
answers would let a connected subscriber deliver frames without an edit in force, which trades a wait for a wrong answer.
A promise of each subscriber to deliver no such frame, collected before one commit, only moves the wait: if the directors then fail, the subscriber cannot tell whether
the edit is in force, or whether the returned publisher has refused it. This is the blocking window of two-phase commit, and only a majority of some group closes it. No fix was built.
