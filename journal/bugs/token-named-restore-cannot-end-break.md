# After a restore, the `end_break` of a token named `restore` was undone

**Found by** an independent tester (a model). The first host that rejoined started the break again.

**Cause.** The directors recognized their own reinstatements by the author's name alone.

**Fix.** Such a change must also begin with the start of a session-wide break, the only reinstatement that contains an `end_break`. Reserving the name was rejected, because tokens may have it already.

**Test.** `a_token_with_the_name_restore_can_end_a_lost_break`.
