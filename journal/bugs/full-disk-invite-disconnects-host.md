# `session invite --output-file` on a full disk ended the live host

**Found by** an independent tester (a model). The invitation was replaced, and the new one could not be stored.

**Cause.** The check of the path created an empty file, which needs no block.

**Fix.** It writes and syncs 32 KiB. A disk that fills during the request still gets the error that says to issue another.

**Test.** `no_secret_is_issued_if_its_file_can_be_created_but_not_written`.
